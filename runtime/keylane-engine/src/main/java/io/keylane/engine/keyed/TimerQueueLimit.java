package io.keylane.engine.keyed;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the due timers of one time domain that wait for one key. They run one after another, and a checkpoint waits for all
 * of them. Timers become due in order, so a key at the bound stops those of all keys. The bound therefore doubles when a key
 * proves fast, and when one slow key follows another, so that such keys run side by side.
 *
 * <p>Thread ownership: the task's loop.
 */
final class TimerQueueLimit {
    /** The timers that a key may get before any of them has run. */
    private static final int INITIAL_TIMER_COUNT = 16;

    /** A slow key gets the timers that it finishes in this time, or up to twice as many before its rate is measured. */
    private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A key that drains the bound in this fraction of that time is fast, despite its waits. */
    private static final int FAST_DRAIN_DIVISOR = 32;

    private static final int DECAY_DIVISOR = 8;

    private final KeyMonitor monitor;
    private double maxTimerCount = INITIAL_TIMER_COUNT;
    private @Nullable KeyQueue fullQueue;
    private @Nullable OperatorKey lastSlowKey;
    private boolean wasFullInEpoch;

    /** The timers that fast keys have started while they were at the bound, since that last doubled. */
    private double fastTimerCount;

    TimerQueueLimit(KeyMonitor monitor) {
        this.monitor = monitor;
    }

    /** Follows the addition of a due timer to {@code queue}. */
    void checkQueue(KeyQueue queue) {
        if (isAtBound(queue)) {
            fullQueue = queue;
            wasFullInEpoch = true;
        }
    }

    boolean canAcceptTimer() {
        if (fullQueue != null && !isAtBound(fullQueue)) {
            raiseBound(fullQueue);
            fullQueue = null;
        }
        return fullQueue == null;
    }

    /** The bound that one burst has earned must not admit a much later one. */
    void finishEpoch() {
        if (!wasFullInEpoch) {
            maxTimerCount = Math.max(INITIAL_TIMER_COUNT, maxTimerCount - maxTimerCount / DECAY_DIVISOR);
        }
        wasFullInEpoch = fullQueue != null && isAtBound(fullQueue);
    }

    private void raiseBound(KeyQueue queue) {
        if (!queue.hasDependentWait) {
            fastTimerCount += maxTimerCount - queue.getTimerCount();
            if (fastTimerCount >= maxTimerCount / 2) {
                fastTimerCount = 0;
                maxTimerCount *= 2;
            }
            return;
        }
        // A key with few timers above the bound leaves it for the last time before its rate is measured.
        double drainableCount = monitor.estimateDrainableCount(queue, MAX_DRAIN_NANOS);
        if (Double.isFinite(drainableCount)) {
            boolean followsOtherKey = lastSlowKey != null && !queue.key.equals(lastSlowKey);
            if (followsOtherKey || drainableCount > FAST_DRAIN_DIVISOR * maxTimerCount) {
                maxTimerCount = Math.max(INITIAL_TIMER_COUNT, Math.min(2 * maxTimerCount, drainableCount));
            }
            lastSlowKey = queue.key;
        }
    }

    private boolean isAtBound(KeyQueue queue) {
        int timerCount = queue.getTimerCount();
        return timerCount >= maxTimerCount
                || (timerCount > SlowKeys.MIN_QUEUE_LENGTH
                        && timerCount >= monitor.computeDrainableCount(queue, MAX_DRAIN_NANOS));
    }
}
