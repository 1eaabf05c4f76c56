package io.keylane.engine.task;

import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.List;

/**
 * One task's part of a checkpoint.
 *
 * @param expiryWatermark storage may delete the entries that are expired at it
 * @param segments one for each shard of the task
 * @param outbox the epoch's output, repeated: length (variable-width), then the bytes that a sink encoded
 */
public record TaskCheckpoint(
        long epoch,

        List<SourcePosition> positions,
        long watermark,
        long expiryWatermark,
        List<Segment> segments,
        byte[] outbox,
        EpochSummary summary) {
    public TaskCheckpoint {
        segments.forEach(Segment::checkSize);
    }

    public TaskCheckpoint withoutSegments() {
        return new TaskCheckpoint(epoch, positions, watermark, expiryWatermark, List.of(), outbox, summary);
    }

    public static EpochSummary combineSummaries(List<TaskCheckpoint> checkpoints) {
        return EpochSummary.combineSummaries(
                checkpoints.stream().map(TaskCheckpoint::summary).toList());
    }
}
