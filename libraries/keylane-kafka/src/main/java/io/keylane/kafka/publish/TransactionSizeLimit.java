package io.keylane.kafka.publish;

/**
 * Keeps a stream's transactions small enough to commit within {@code transaction.timeout.ms} under a quota or on a slow link.
 * One thread at a time records outcomes, and any thread may read the limit.
 */
final class TransactionSizeLimit {
    private static final long MIN_BYTES = 16 << 10;

    /** A broker accepts a burst of any size, and then delays all requests in proportion to it. So the limit grows only with use. */
    private static final long INITIAL_BYTES = 256 << 10;

    private final long timeoutMillis;
    private volatile long maxBytes = INITIAL_BYTES;

    TransactionSizeLimit(long timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    /** The former writer's rate is unknown, and the same transaction might time out again. */
    void recordAbort() {
        maxBytes = MIN_BYTES;
    }

    /** {@code byteCount} is the size of the records as the engine stores them. */
    void recordCommit(long byteCount, long elapsedMillis) {
        if (elapsedMillis > timeoutMillis / 2) {
            maxBytes = Math.max(MIN_BYTES, Math.min(maxBytes, byteCount) / 2);
        } else if (elapsedMillis <= timeoutMillis / 4) {
            maxBytes = Math.max(maxBytes, 2 * byteCount);
        }
    }
}
