package io.keylane.engine.task;

import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.engine.keyed.SizeLimits;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.ArrayList;
import java.util.List;

/**
 * One task's part of a checkpoint.
 *
 * @param expiryWatermark storage may delete the entries that are expired at it
 * @param segments one for each shard of the task, or several chunks of a large one, ascending; they lack the outbox until {@link #withStoredOutbox}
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
        // Each fragment of a chained task checks only its own part, and a larger message would end the worker.
        long byteCount =
                (long) outbox.length + (segments.isEmpty() ? 0 : segments.get(0).entries().length);
        if (byteCount > SizeLimits.MAX_OUTPUT_BYTES) {
            throw new IllegalArgumentException(
                    "The output of one task and checkpoint, with the entries of its first key group, has %d bytes, above the limit of %d"
                            .formatted(byteCount, SizeLimits.MAX_OUTPUT_BYTES));
        }
    }

    /** Compresses the outbox into the segment of the lowest shard. Any thread may call it. */
    public TaskCheckpoint withStoredOutbox() {
        List<Segment> storedSegments = new ArrayList<>(segments);
        Segment first = segments.get(0);
        storedSegments.set(0, new Segment(first.shard(), first.entries(), OutboxCodec.encodeOutbox(outbox)));
        return withSegments(storedSegments);
    }

    public TaskCheckpoint withoutSegments() {
        return withSegments(List.of());
    }

    public static EpochSummary combineSummaries(List<TaskCheckpoint> checkpoints) {
        return EpochSummary.combineSummaries(
                checkpoints.stream().map(TaskCheckpoint::summary).toList());
    }

    private TaskCheckpoint withSegments(List<Segment> newSegments) {
        return new TaskCheckpoint(epoch, positions, watermark, expiryWatermark, newSegments, outbox, summary);
    }
}
