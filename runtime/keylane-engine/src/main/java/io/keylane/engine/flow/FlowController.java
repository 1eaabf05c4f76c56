package io.keylane.engine.flow;

/**
 * Computes how many unfinished bytes one flow may have at one task. The limit is the lowest of:
 *
 * <ul>
 *   <li>the memory for pending records;
 *   <li>the input whose writes, output and large reads fill one epoch's budget;
 *   <li>the input that each queue (the thread, reads, a slow key, external calls) finishes in the drain time at its recent rate;
 *   <li>the growth limit, which doubles per round trip while it is used, and shrinks in epochs that do not use it. An
 *       emitted record cannot be taken back, so the task admits only a multiple of what it has recently measured.
 * </ul>
 *
 * The latency of storage is no queue: more reads in flight overcome it.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class FlowController {

    /** Unless the heap is small, each sending worker starts with at least this window at each task. */
    static final long MIN_WINDOW_BYTES = 2L * PendingBytes.TYPICAL_RECORD_BYTES;

    /** The thread's queue never lowers the limit below this, and other queues not below its half. */
    private static final long MIN_QUEUE_BYTES = 4 * MIN_WINDOW_BYTES;

    /** Measurements decay over this many drain times. That dilutes a collection pause, and soon forgets a cold JVM. */
    private static final double MEASUREMENT_DRAIN_TIME_COUNT = 6;

    private static final int GROWTH_DECAY_EPOCH_COUNT = 32;
    private static final int MIN_USAGE_DIVISOR = 4;
    private static final int SLOW_GROWTH_DIVISOR = 4;
    private static final long MAX_SLOW_GROWTH_BYTES = 128L * PendingBytes.TYPICAL_RECORD_BYTES;

    private final long maxBytes;
    private final long epochBytes;
    private final DrainBudget drainBudget;
    private final long drainTimeNanos;
    private final long initialBytes;
    private long limitBytes;
    private long boundBytes = Long.MAX_VALUE;
    private boolean mayHaveSlowKey;
    private long provisionalRecordCount = Long.MAX_VALUE;
    private long growthLimitBytes;
    private long peakUnfinishedBytes;

    private long lastRoundNanos;
    private double recentRoundNanos;
    private double recentFinishedBytes;
    private double recentFinishedCount;
    private double recentShareBytes;
    private double recentBlockedCount;
    private double effectBytesPerInputByte;

    /**
     * What one round of the task has done.
     *
     * @param durationNanos includes the wait for the thread, behind the rounds of other tasks
     * @param effectBytes the writes and output that the round has added, and its large reads
     * @param shareBytes the part of the finished bytes of all flows that this flow could have claimed
     * @param blockedCount the finished records that had waited behind another of their key
     */
    public record Round(
            long durationNanos,
            long finishedCount,
            long finishedBytes,
            long effectBytes,
            long shareBytes,
            long blockedCount) {}

    /** See {@link #computeInitialBytes} for {@code initialBytes}. */
    public FlowController(long maxBytes, long epochBytes, DrainBudget drainBudget, long initialBytes, long nowNanos) {
        this.maxBytes = maxBytes;
        this.epochBytes = epochBytes;
        this.drainBudget = drainBudget;
        drainTimeNanos = drainBudget.getTargetNanos();
        this.initialBytes = initialBytes;
        growthLimitBytes = initialBytes;
        limitBytes = Math.min(maxBytes, initialBytes);
        lastRoundNanos = nowNanos;
    }

    /** Returns the limit before any record is measured. {@code maxRecordCount} lowers it on a small heap, and after a rollback. */
    public static long computeInitialBytes(int workerCount, long maxRecordCount) {
        if (maxRecordCount < MIN_QUEUE_BYTES / PendingBytes.TYPICAL_RECORD_BYTES) {
            return Math.max(workerCount, maxRecordCount) * PendingBytes.RECORD_OVERHEAD_BYTES;
        }
        return Math.max(MIN_QUEUE_BYTES, workerCount * MIN_WINDOW_BYTES);
    }

    /** Continues from the limit of the same flow in the previous attempt; see {@link RetainedLimits}. */
    void inheritLimit(FlowController previous) {
        growthLimitBytes = Math.max(initialBytes, previous.limitBytes);
        effectBytesPerInputByte = previous.effectBytesPerInputByte;
    }

    /** Returns the limit apart from its growth. */
    long getBoundBytes() {
        return boundBytes;
    }

    long getEpochBytes() {
        return epochBytes;
    }

    long getInitialBytes() {
        return initialBytes;
    }

    /** Returns a positive number, so that a task without unfinished records admits one. */
    public long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the limit in records of the recent mean size. */
    public long getLimitRecordCount() {
        return (long) Math.ceil(limitBytes / getMeanRecordBytes());
    }

    /** If true, a low limit grows slowly, because fast records would double it several times before a slow key is detected. */
    public void setMayHaveSlowKey(boolean isPossible) {
        mayHaveSlowKey = isPossible;
    }

    /** Sets a bound that rests on no measurement. It leaves the growth limit, so that the limit returns when it ends. */
    public void setProvisionalLimit(long recordCount) {
        provisionalRecordCount = recordCount;
    }

    public void recordRound(Round round, long nowNanos) {
        // Otherwise a task without keys would reach the lowest limit, and throttle all senders.
        if (round.finishedCount() == 0) {
            return;
        }
        double weight = Math.exp((lastRoundNanos - nowNanos) / (MEASUREMENT_DRAIN_TIME_COUNT * drainTimeNanos));
        lastRoundNanos = nowNanos;
        recentRoundNanos = weight * recentRoundNanos + round.durationNanos();
        recentFinishedBytes = weight * recentFinishedBytes + round.finishedBytes();
        recentShareBytes = weight * recentShareBytes + round.shareBytes();
        recentBlockedCount = weight * recentBlockedCount + round.blockedCount();
        recentFinishedCount = weight * recentFinishedCount + round.finishedCount();
        // Large values take effect at once, and are forgotten over one limit's worth of input.
        double roundRatio = (double) round.effectBytes() / round.finishedBytes();
        double roundWeight = Math.max(
                (double) round.effectBytes() / epochBytes,
                (double) round.finishedBytes() / (round.finishedBytes() + limitBytes));
        effectBytesPerInputByte += Math.min(1, roundWeight) * (roundRatio - effectBytesPerInputByte);
        // More input overcomes a long round trip, but only lengthens the queue of a key.
        long growthCount = round.finishedCount() - (drainBudget.isOverdue(nowNanos) ? round.blockedCount() : 0);
        long growthBytes = round.finishedBytes() * growthCount / round.finishedCount();
        if (mayHaveSlowKey && growthLimitBytes < MAX_SLOW_GROWTH_BYTES) {
            growthBytes /= SLOW_GROWTH_DIVISOR;
        }
        growthLimitBytes = Math.max(initialBytes, growthLimitBytes + growthBytes);
    }

    /** Lowers the growth limit to {@code recordCount} records, from which it then grows again. */
    public void limitGrowth(long recordCount) {
        growthLimitBytes = Math.min(growthLimitBytes, (long) (recordCount * getMeanRecordBytes()));
    }

    /** {@code queueRecordCount} is the input that keeps the queues of reads, slow keys and external calls within their bounds. */
    public void updateLimit(long unfinishedBytes, long queueRecordCount) {
        peakUnfinishedBytes = Math.max(peakUnfinishedBytes, unfinishedBytes);

        double queueBytes = computeQueueBytes(queueRecordCount);
        if (recentRoundNanos > drainTimeNanos) {
            queueBytes = Math.min(
                    queueBytes,
                    Math.max((double) MIN_QUEUE_BYTES, recentShareBytes * computeBudgetNanos() / recentRoundNanos));
        }
        double memoryBytes = Math.min((double) maxBytes, epochBytes / effectBytesPerInputByte);
        boundBytes = (long) Math.max(1, Math.min(memoryBytes, queueBytes));
        growthLimitBytes = Math.min(growthLimitBytes, Math.max(initialBytes, 2 * boundBytes));
        boundBytes = Math.min(boundBytes, (long) computeQueueBytes(provisionalRecordCount));
        limitBytes = Math.min(boundBytes, growthLimitBytes);
    }

    /** Returns the input that may queue up during a stall: at most {@code recordCount} records, whose effects fit one epoch. */
    public long computeBufferLimit(long recordCount) {
        return (long) Math.min(
                epochBytes / effectBytesPerInputByte,
                Math.min(recordCount, provisionalRecordCount) * getMeanRecordBytes());
    }

    private double computeQueueBytes(long recordCount) {
        return Math.max(MIN_QUEUE_BYTES / 2.0, recordCount * getMeanRecordBytes());
    }

    /**
     * Input arrives once per epoch at least, so usage is judged per epoch and not per unit of time. An idle flow shrinks to one
     * record, unless {@code isChained}, where the round trip that measures this record takes a whole epoch.
     */
    public void finishEpoch(boolean isChained) {
        long minBytes = isChained ? initialBytes : PendingBytes.RECORD_OVERHEAD_BYTES;
        if (peakUnfinishedBytes < growthLimitBytes / MIN_USAGE_DIVISOR) {
            growthLimitBytes = Math.max(minBytes, growthLimitBytes - growthLimitBytes / GROWTH_DECAY_EPOCH_COUNT);
        }
        peakUnfinishedBytes = 0;
    }

    /**
     * The records of a hot key wait for the slowest of their reads, not for the mean, and that key's thread limits the job.
     * So the budget rises once half of the records are blocked, up to its triple, which keeps the thread busy.
     */
    private double computeBudgetNanos() {
        double blockedShare = recentBlockedCount / recentFinishedCount;
        return drainBudget.getBudgetNanos() * Math.max(1, 4 * blockedShare - 1);
    }

    private double getMeanRecordBytes() {
        return recentFinishedCount == 0 ? PendingBytes.TYPICAL_RECORD_BYTES : recentFinishedBytes / recentFinishedCount;
    }
}
