package io.keylane.engine.source;

import io.keylane.api.connector.SourceReader;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The highest watermark that may pass one idle partition. The exchange proposes the watermark that ignores idle partitions. The limit
 * rises to a proposal once the task has read the partition up to an end offset that it requested after the proposal had arrived.
 *
 * <p>Invariant: the task has emitted each record that the partition had when the records behind {@code limit} were read, by any task. No
 * clock is involved, so pauses and outages only delay the watermark.
 *
 * <p>Thread ownership: the task's loop.
 */
final class IdleLimit {
    private long limit = Long.MIN_VALUE;

    /** The proposal that awaits its confirmation, or {@code limit}. */
    private long pendingWatermark = Long.MIN_VALUE;

    /** The lowest answer since {@code pendingWatermark} arrived. */
    private long endOffset;

    private @Nullable LongSupplier request;

    long getLimit() {
        return limit;
    }

    /** The task has emitted the records of {@code partition} below {@code offset}. */
    void advanceLimit(SourceReader<?> reader, int partition, long offset, long proposedWatermark) {
        readAnswer(reader, partition, offset);
        if (pendingWatermark == limit && proposedWatermark > limit) {
            pendingWatermark = proposedWatermark;
            endOffset = Long.MAX_VALUE;
        }
        // An answer that is not reached yet is requested again, because the source may truncate records that were never
        // readable.
        if (pendingWatermark > limit && request == null) {
            request = reader.requestEndOffset(partition);
            readAnswer(reader, partition, offset);
        }
    }

    private void readAnswer(SourceReader<?> reader, int partition, long offset) {
        long answer = request == null ? Long.MAX_VALUE : request.getAsLong();
        if (answer != Long.MAX_VALUE) {
            request = null;
            endOffset = Math.min(endOffset, answer);
        }
        if (pendingWatermark > limit && endOffset <= offset && !reader.hasUnreadInput(partition)) {
            limit = pendingWatermark;
            request = null;
        }
    }
}
