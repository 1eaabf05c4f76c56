package io.keylane.storage.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The timeouts and budgets of a storage node.
 *
 * @param diskRetryNanos the delay before a failed log write is repeated or a failed store is reopened
 * @param copiesRuns whether the replicas of a shard share its flushes and merges
 */
public record StorageSettings(
        long reportIntervalNanos,
        long diskRetryNanos,
        Log log,
        Staging staging,
        Reads reads,
        Repair repair,
        Scrub scrub,
        Lookups lookups,
        boolean copiesRuns) {
    public static final StorageSettings DEFAULT = new StorageSettings(
            MILLISECONDS.toNanos(100),
            SECONDS.toNanos(1),
            new Log(64L << 20, 1536L << 20, 1L << 30),
            new Staging(128L << 20, 64L << 20, 256L << 20, SECONDS.toNanos(1)),
            new Reads(MILLISECONDS.toNanos(2), MILLISECONDS.toNanos(50), 16, 64L << 20, 1 << 20),
            new Repair(MILLISECONDS.toNanos(100), MILLISECONDS.toNanos(500), SECONDS.toNanos(1), 4 << 20, 128L << 20),
            new Scrub(SECONDS.toNanos(3600), 8L << 20),
            new Lookups(200_000, 4),
            true);

    /**
     * Sizes of each job's log. They count a fixed overhead per segment, which bounds the replay time of an idle job.
     *
     * @param fileBytes the size at which a new file starts
     * @param flushBytes the size of the files that wait for the store at which it is asked to flush
     * @param retainedBytes the size below which the log is not trimmed, so that peers can catch up from it
     */
    public record Log(long fileBytes, long flushBytes, long retainedBytes) {}

    /**
     * @param memoryBytes for unapplied segments of all jobs; beyond it, they are read back from the log
     * @param orphanBytes per job, for segments whose parent is missing; one epoch may exceed it
     * @param backlogBytes per job, of unwritten or committed but unapplied segments; beyond it, staging waits
     * @param pinWaitNanos how long apply waits for the directive that says whether a checkpoint is pinned
     */
    public record Staging(long memoryBytes, long orphanBytes, long backlogBytes, long pinWaitNanos) {}

    /**
     * @param tickNanos the interval at which waiting requests are retried and further readers start
     * @param floorWaitNanos how long a read waits for committed segments to be applied
     * @param queuedBytes per job, for requests and results that have not been sent; beyond it, reads are refused
     * @param responseBytes the size at which a read response, scan page or outbox page ends
     */
    public record Reads(long tickNanos, long floorWaitNanos, int maxReaderCount, long queuedBytes, int responseBytes) {}

    /**
     * @param delayNanos how long a shard waits for a missing segment before it asks a peer
     * @param lagNanos how long a shard may lack a committed segment before it is reported as lagging; also the time
     *     without a commit after which the job counts as stalled
     * @param timeoutNanos for a peer's response; it doubles with each consecutive timeout
     * @param bytesPerSecond the rate of repairs to this node, and of those from it
     */
    public record Repair(long delayNanos, long lagNanos, long timeoutNanos, int pageBytes, long bytesPerSecond) {}

    /**
     * @param intervalNanos the shortest time between the starts of two passes
     * @param bytesPerSecond the rate at which this node reads for the scrub
     */
    public record Scrub(long intervalNanos, long bytesPerSecond) {}

    /** @param readsPerSecond the quota of all lookups on this node */
    public record Lookups(int readsPerSecond, int maxReaderCount) {}

    public StorageSettings withLookups(Lookups newLookups) {
        return new StorageSettings(
                reportIntervalNanos, diskRetryNanos, log, staging, reads, repair, scrub, newLookups, copiesRuns);
    }

    public StorageSettings withScrub(Scrub newScrub) {
        return new StorageSettings(
                reportIntervalNanos, diskRetryNanos, log, staging, reads, repair, newScrub, lookups, copiesRuns);
    }

    public StorageSettings withLog(Log newLog) {
        return new StorageSettings(
                reportIntervalNanos, diskRetryNanos, newLog, staging, reads, repair, scrub, lookups, copiesRuns);
    }

    public StorageSettings withStaging(Staging newStaging) {
        return new StorageSettings(
                reportIntervalNanos, diskRetryNanos, log, newStaging, reads, repair, scrub, lookups, copiesRuns);
    }

    public StorageSettings withReads(Reads newReads) {
        return new StorageSettings(
                reportIntervalNanos, diskRetryNanos, log, staging, newReads, repair, scrub, lookups, copiesRuns);
    }

    public StorageSettings withRepair(Repair newRepair) {
        return new StorageSettings(
                reportIntervalNanos, diskRetryNanos, log, staging, reads, newRepair, scrub, lookups, copiesRuns);
    }

    public StorageSettings withRunCopies(boolean isEnabled) {
        return new StorageSettings(
                reportIntervalNanos, diskRetryNanos, log, staging, reads, repair, scrub, lookups, isEnabled);
    }
}
