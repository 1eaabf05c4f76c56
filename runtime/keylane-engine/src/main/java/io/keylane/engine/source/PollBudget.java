package io.keylane.engine.source;

import java.util.function.LongSupplier;

/**
 * Bounds the keyed records and output that one poll of one source produces. A reader that ignores {@link #isFull} gets
 * as many records as fitted in its previous poll.
 *
 * <p>Thread ownership: the task's loop.
 */
final class PollBudget {
    private static final long MAX_PRODUCED_BYTES = 1 << 20;

    private LongSupplier producedBytes = () -> 0;
    private long startBytes;
    private long recordLimit = Integer.MAX_VALUE;

    /** Returns the record count to request. {@code totalBytes} counts what the task's sources produce. */
    int startPoll(int maxRecordCount, LongSupplier totalBytes) {
        producedBytes = totalBytes;
        startBytes = totalBytes.getAsLong();
        return (int) Math.min(maxRecordCount, recordLimit);
    }

    boolean isFull() {
        return producedBytes.getAsLong() - startBytes > MAX_PRODUCED_BYTES;
    }

    void finishPoll(int recordCount) {
        if (recordCount > 0) {
            long byteCount = Math.max(1, producedBytes.getAsLong() - startBytes);
            recordLimit = Math.max(1, Math.min(2 * recordLimit, recordCount * MAX_PRODUCED_BYTES / byteCount));
        }
    }
}
