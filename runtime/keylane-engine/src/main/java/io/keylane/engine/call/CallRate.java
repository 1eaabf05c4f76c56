package io.keylane.engine.call;

import java.util.concurrent.TimeUnit;

/**
 * Measures the rate of one queue's calls while others wait, and finds a backlog that would stall checkpoints.
 *
 * <p>Thread ownership: the task's loop.
 */
final class CallRate {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A shorter backlog delays the output little more than a rollback does. */
    private static final long OVERLOAD_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A pause of the process or of the service slows only one interval, because an interval ends only with a call. */
    private static final int MIN_OVERLOADED_INTERVAL_COUNT = 2;

    private boolean isMeasuring;
    private long intervalStartNanos;
    private long endedCallCount;
    private boolean hasNewEndedCall;
    private int overloadedIntervalCount;

    void countEndedCall() {
        endedCallCount++;
        hasNewEndedCall = true;
    }

    /** Must be called while no call waits. */
    void stopMeasuring() {
        isMeasuring = false;
        overloadedIntervalCount = 0;
    }

    /** Returns the time that {@code backlogCallCount} calls need if it ends an interval of a lasting overload, and otherwise 0. */
    long measureOverloadNanos(double backlogCallCount, int maxConcurrency, long nowNanos) {
        long intervalNanos = nowNanos - intervalStartNanos;
        boolean isComplete = hasNewEndedCall && intervalNanos >= MIN_INTERVAL_NANOS && endedCallCount >= maxConcurrency;
        hasNewEndedCall = false;
        if (isMeasuring && !isComplete) {
            return 0;
        }
        long drainNanos = isMeasuring ? (long) (backlogCallCount * intervalNanos / endedCallCount) : 0;
        overloadedIntervalCount = drainNanos < OVERLOAD_DRAIN_NANOS ? 0 : overloadedIntervalCount + 1;
        isMeasuring = true;
        intervalStartNanos = nowNanos;
        endedCallCount = 0;
        return overloadedIntervalCount < MIN_OVERLOADED_INTERVAL_COUNT ? 0 : drainNanos;
    }
}
