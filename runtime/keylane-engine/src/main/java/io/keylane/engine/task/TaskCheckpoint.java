package io.keylane.engine.task;

import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.SourcePosition;
import java.util.List;

/**
 * One task's part of a checkpoint.
 *
 * @param outbox the epoch's output, repeated: length (variable-width), then the bytes that a sink encoded
 */
public record TaskCheckpoint(
        long epoch,
        int placementVersion,
        List<SourcePosition> positions,
        long watermark,
        byte[] outbox,
        EpochSummary summary) {
    public static EpochSummary combineSummaries(List<TaskCheckpoint> checkpoints) {
        return EpochSummary.combineSummaries(
                checkpoints.stream().map(TaskCheckpoint::summary).toList());
    }
}
