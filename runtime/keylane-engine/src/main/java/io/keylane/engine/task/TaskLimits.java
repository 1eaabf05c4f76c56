package io.keylane.engine.task;

/**
 * The budgets of one task. Each is enforced by pausing input, so work that was admitted always finishes.
 *
 * @param stateCacheBytes cached entries, their index and loaded timers
 * @param pendingRecordBytes records that have arrived and not finished
 * @param epochBytes the writes and output of one epoch, above which the task pauses and requests a checkpoint
 * @param outputCreditBytes chunk bytes that the exchange has not yet granted back
 * @param timersPerSecond the rate of a burst of timers that is too large to end within 700 ms
 * @param batchDelayNanos the shortest time between two reads of sources that had run empty
 * @param prefetchWindowNanos the longest time for which input is batched while its reads are in flight
 * @param drainTimeNanos the time in which the unfinished records should finish, apart from the latency of storage
 * @param isPrefetchEnabled whether a record requests state before it owns its key
 * @param mergedTaskCount the configured tasks per execution unit, at least 1. It multiplies the limits that a job declares per task
 */
public record TaskLimits(
        long stateCacheBytes,
        long pendingRecordBytes,
        long epochBytes,
        long outputCreditBytes,
        int timersPerSecond,
        long batchDelayNanos,
        long prefetchWindowNanos,
        long drainTimeNanos,
        boolean isPrefetchEnabled,
        double mergedTaskCount) {
    private static final long DEFAULT_DRAIN_TIME_NANOS = 70_000_000;

    /** Uses the default drain time, and prefetch. */
    public TaskLimits(
            long stateCacheBytes,
            long pendingRecordBytes,
            long epochBytes,
            long outputCreditBytes,
            int timersPerSecond,
            long batchDelayNanos,
            long prefetchWindowNanos) {
        this(
                stateCacheBytes,
                pendingRecordBytes,
                epochBytes,
                outputCreditBytes,
                timersPerSecond,
                batchDelayNanos,
                prefetchWindowNanos,
                DEFAULT_DRAIN_TIME_NANOS,
                true,
                1);
    }

    /** Returns the default limits for a cache budget. */
    public static TaskLimits createDefault(long stateCacheBytes) {
        return new TaskLimits(stateCacheBytes, 24 << 20, 16 << 20, 16 << 20, 25_000, 4_000_000, 64_000_000);
    }

    public TaskLimits withStateCacheBytes(long byteCount) {
        return new TaskLimits(
                byteCount,
                pendingRecordBytes,
                epochBytes,
                outputCreditBytes,
                timersPerSecond,
                batchDelayNanos,
                prefetchWindowNanos,
                drainTimeNanos,
                isPrefetchEnabled,
                mergedTaskCount);
    }
}
