package io.keylane.engine.exchange;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.WorkerEpoch;
import io.keylane.protocol.format.LaneSections;
import java.util.List;

/**
 * The remote records that a lane has admitted by the barrier of one epoch, and those that it has sent in it.
 *
 * @param cursorLags see {@link WorkerEpoch}
 * @param sections see {@link LaneSections}; empty if the lane has no exchange log
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record ClosedEpoch(EpochKind kind, int[] cursorLags, List<byte[]> sections) {
    static final ClosedEpoch ALIGNED = new ClosedEpoch(EpochKind.JOB_WIDE, new int[0]);

    ClosedEpoch(EpochKind kind, int[] cursorLags) {
        this(kind, cursorLags, List.of());
    }

    ClosedEpoch withSections(List<byte[]> newSections) {
        return new ClosedEpoch(kind, cursorLags, newSections);
    }
}
