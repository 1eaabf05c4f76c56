package io.keylane.engine.task;

import io.keylane.engine.keyed.KeyedExecutor;

/**
 * Limits a task's unfinished records to those that it can finish within {@link TaskLimits#drainTimeNanos}, because a
 * barrier waits for all of them. The limit follows the CPU time per record and the queues of slow keys and of external
 * calls. It ignores the latency of storage, which more reads in flight overcome.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>A record that a source has emitted cannot be taken back, so the limit starts low and at most doubles per step.
 */
final class InputLimit {
    private static final long MIN_RECORD_COUNT = 8;
    private static final long INITIAL_RECORD_COUNT = 64;
    private static final int STEPS_PER_DRAIN_TIME = 4;

    /** The weight that earlier rounds keep at each step. It dilutes a collection pause, and soon forgets a cold JVM. */
    private static final double DECAY_FACTOR = 0.96;

    private final long drainTimeNanos;
    private final long maxRecordCount;
    private long recordCount;
    private long nextStepNanos;
    private double busyNanos;
    private double finishedCount;

    InputLimit(TaskLimits limits, long nowNanos) {
        drainTimeNanos = limits.drainTimeNanos();
        maxRecordCount = Math.max(1, limits.pendingRecordBytes() / KeyedExecutor.INVOCATION_OVERHEAD_BYTES);
        recordCount = Math.min(INITIAL_RECORD_COUNT, maxRecordCount);
        nextStepNanos = nowNanos;
    }

    long getRecordCount() {
        return recordCount;
    }

    /** Records a round that took {@code durationNanos} and finished {@code count} records and timers. */
    void recordRound(long durationNanos, long count) {
        // Otherwise a task without keys would reach the lowest limit, and its window would throttle all senders.
        if (count == 0) {
            return;
        }
        busyNanos += durationNanos;
        finishedCount += count;
    }

    /** {@code queueLimit} is the longest queue that the slowest key or external call can finish in time. */
    void updateLimit(long queueLimit, long nowNanos) {
        long limit = recordCount;
        if (nowNanos - nextStepNanos >= 0) {
            nextStepNanos = nowNanos + drainTimeNanos / STEPS_PER_DRAIN_TIME;
            limit *= 2;
            busyNanos *= DECAY_FACTOR;
            finishedCount *= DECAY_FACTOR;
        }
        if (busyNanos > drainTimeNanos) {
            limit = Math.min(limit, (long) (finishedCount * drainTimeNanos / busyNanos));
        }
        recordCount = Math.min(maxRecordCount, Math.max(MIN_RECORD_COUNT, Math.min(limit, queueLimit)));
    }
}
