package io.keylane.engine.output;

import java.util.List;

/**
 * The budgets of a worker's publisher.
 *
 * @param maxTransactionBytes the output of one transaction; a single record may exceed it
 * @param maxUnpublishedBytes the output in memory, above which the worker's tasks pause
 * @param repeatedInstanceIds the other instances of the job whose output it may publish again
 */
public record PublisherSettings(long maxTransactionBytes, long maxUnpublishedBytes, List<String> repeatedInstanceIds) {
    public static final PublisherSettings DEFAULT = new PublisherSettings(8 << 20, 64 << 20, List.of());
}
