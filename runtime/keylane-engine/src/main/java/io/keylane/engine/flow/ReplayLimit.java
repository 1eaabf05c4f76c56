package io.keylane.engine.flow;

import java.util.Arrays;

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

    private final long minRecordLimit;
    private final int taskIndex;
    private long remainingReplayCount;
    private int localTaskCount = 1;
    private long cheapRecordCount;
    private long activeEpoch;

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
    }

    /** Returns whether the flow is still within the records that the failed attempt had run. */
    boolean isReplaying() {
        return remainingReplayCount > 0;
    }

    long getMinRecordLimit() {
        return minRecordLimit;
    }

    long getRecordLimit() {
        return minRecordLimit + countIncrements();
    }

    boolean isExpired(long epoch) {
        return countIncrements() >= MAX_INCREMENT_COUNT || epoch - activeEpoch > MAX_IDLE_EPOCH_COUNT;
    }

    private long countIncrements() {
        return cheapRecordCount / RECORDS_PER_INCREMENT / localTaskCount;
    }
}
