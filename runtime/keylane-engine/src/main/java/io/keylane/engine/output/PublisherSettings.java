package io.keylane.engine.output;

/**
 * The budgets of a worker's publisher.
 *
 * @param maxTransactionBytes the output of one transaction; a single record may exceed it
 * @param maxUnpublishedBytes the output in memory, above which the worker's tasks pause
 */
public record PublisherSettings(long maxTransactionBytes, long maxUnpublishedBytes) {
    public static final PublisherSettings DEFAULT = new PublisherSettings(8 << 20, 64 << 20);
}
