package io.keylane.engine.flow;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The limit of one flow of one fragment after a rollback, at each task of a worker. A burst may continue in other partitions
 * than the marked ones, or in timers, which have no offsets. So until the burst is over, cheap records raise the limit slowly.
 *
 * <p>Thread ownership: guarded by the lock of {@link ReplayMarks}.
 */
final class ReplayLimit {
    /** This many cheap records per task raise the limit by one record. An expensive record takes that back. */
    private static final int RECORDS_PER_INCREMENT = 32;

    /** The burst is over when the limit has risen by this many records. */
    private static final int MAX_INCREMENT_COUNT = 8192;

    /** It is also over after this many epochs without an expensive record. */
    private static final int MAX_IDLE_EPOCH_COUNT = 300;

    /** A limit that cheap records use doubles in this time, even if long epochs admit too few for the increments to do so. */
    private static final double DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final long minRecordLimit;
    private final int taskIndex;
    private long remainingReplayCount;
    private int localTaskCount = 1;
    private long cheapRecordCount;
    private long activeEpoch;

    /** The limit that the time since the last expensive record has earned. It does not count toward the expiry. */
    private double timeBasedLimit;

    private long intervalStartNanos;

    /** The value of {@code cheapRecordCount} at {@code intervalStartNanos}, or -1 if the interval must not raise the limit. */
    private long intervalStartRecordCount = -1;

    /** The limit stays at {@code minRecordLimit} until task {@code taskIndex} has started {@code replayCount} records. */
    ReplayLimit(long minRecordLimit, int taskIndex, long replayCount) {
        this.minRecordLimit = minRecordLimit;
        this.taskIndex = taskIndex;
        remainingReplayCount = replayCount;
    }

    void startAttempt(long parentEpoch, int[] localTasks) {
        activeEpoch = parentEpoch;
        localTaskCount = localTasks.length;
        cheapRecordCount = 0;
        resetTimeBasedLimit();
        if (Arrays.stream(localTasks).noneMatch(task -> task == taskIndex)) {
            remainingReplayCount = 0;
        }
    }

    void observeRecord(int observingTaskIndex, long epoch) {
        if (remainingReplayCount == 0) {
            cheapRecordCount++;
        } else if (observingTaskIndex == taskIndex) {
            remainingReplayCount--;
            activeEpoch = epoch;
        }
    }

    void observeExpensiveRecord(long epoch) {
        cheapRecordCount = Math.max(0, cheapRecordCount - (long) RECORDS_PER_INCREMENT * localTaskCount);
        activeEpoch = epoch;
        resetTimeBasedLimit();
    }

    /** Raises the limit, at most twofold, if cheap records have used half of it since the previous checkpoint. */
    void completeCheckpoint(long nowNanos) {
        if (intervalStartRecordCount >= 0) {
            double startLimit =
                    Math.max(timeBasedLimit, (double) minRecordLimit + countIncrements(intervalStartRecordCount));
            if (cheapRecordCount - intervalStartRecordCount >= startLimit / 2) {
                double factor = Math.pow(2, Math.min(1, (nowNanos - intervalStartNanos) / DOUBLING_NANOS));
                timeBasedLimit = Math.min(startLimit * factor, (double) minRecordLimit + MAX_INCREMENT_COUNT);
            }
        }
        intervalStartNanos = nowNanos;
        intervalStartRecordCount = cheapRecordCount;
    }

    /** Returns whether the flow is still within the records that the failed attempt had run. */
    boolean isReplaying() {
        return remainingReplayCount > 0;
    }

    long getMinRecordLimit() {
        return minRecordLimit;
    }

    long getRecordLimit() {
        return Math.max(minRecordLimit + countIncrements(cheapRecordCount), (long) timeBasedLimit);
    }

    boolean isExpired(long epoch) {
        return countIncrements(cheapRecordCount) >= MAX_INCREMENT_COUNT || epoch - activeEpoch > MAX_IDLE_EPOCH_COUNT;
    }

    private void resetTimeBasedLimit() {
        timeBasedLimit = 0;
        intervalStartRecordCount = -1;
    }

    private long countIncrements(long recordCount) {
        return recordCount / RECORDS_PER_INCREMENT / localTaskCount;
    }
}
