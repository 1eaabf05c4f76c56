package io.keylane.engine.exchange;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.WorkerEpoch;

/**
 * The remote records that a lane has admitted by the barrier of one epoch.
 *
 * @param cursorLags see {@link WorkerEpoch}
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record ClosedEpoch(EpochKind kind, int[] cursorLags) {
    static final ClosedEpoch ALIGNED = new ClosedEpoch(EpochKind.JOB_WIDE, new int[0]);
}
