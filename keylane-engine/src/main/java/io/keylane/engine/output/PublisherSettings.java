package io.keylane.engine.output;

import java.time.Duration;

/**
 * The budgets of a worker's publisher.
 *
 * @param maxTransactionBytes the output of one transaction; a single record may exceed it
 * @param maxUnpublishedBytes the output in memory, above which the worker's tasks pause
 * @param prepareTimeoutNanos how long a prepared transaction waits for its checkpoint before it is aborted
 */
public record PublisherSettings(long maxTransactionBytes, long maxUnpublishedBytes, long prepareTimeoutNanos) {
    public static final PublisherSettings DEFAULT = new PublisherSettings(8 << 20, 64 << 20);

    /** Uses the default timeout. */
    public PublisherSettings(long maxTransactionBytes, long maxUnpublishedBytes) {
        this(maxTransactionBytes, maxUnpublishedBytes, Duration.ofMillis(500).toNanos());
    }
}
