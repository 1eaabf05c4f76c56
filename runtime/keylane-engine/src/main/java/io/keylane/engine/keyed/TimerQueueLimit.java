package io.keylane.engine.keyed;

import io.keylane.api.function.TimeDomain;
import io.keylane.protocol.format.StorageKeys;
import java.util.SortedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the due timers of one time domain that wait in the queue of one key. They run one after another, and a checkpoint
 * waits for all of them. Further ones are {@link DeferredTimers deferred}. The bound doubles when a key proves fast.
 *
 * <p>A deferred event-time timer stops the watermark, and so the timers of all later times. The bound therefore also doubles
 * when a slow key has waited for another one in this way, so that such keys run concurrently.
 *
 * <p>Thread ownership: the task's loop.
 */
final class TimerQueueLimit {
    /** The timers that a key may get before any of them has run. */
    private static final int INITIAL_TIMER_COUNT = 16;

    /** A slow key gets the timers that it finishes in this time, unless {@code slowKeyTimerCount} is higher. */
    private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A key that drains the bound in this fraction of that time is fast, despite its waits. */
    private static final int FAST_DRAIN_DIVISOR = 32;

    private static final int DECAY_DIVISOR = 8;

    private final KeyMonitor monitor;
    private final TimeDomain domain;
    private double maxTimerCount = INITIAL_TIMER_COUNT;

    /** The timers that any key may get, however slow it is. */
    private double slowKeyTimerCount;

    private @Nullable OperatorKey lastSlowKey;

    /** The time at which {@code lastSlowKey} first stopped the watermark. */
    private long lastSlowKeyMillis;

    private boolean wasFullInEpoch;

    TimerQueueLimit(KeyMonitor monitor, TimeDomain domain) {
        this.monitor = monitor;
        this.domain = domain;
    }

    boolean isAtBound(KeyQueue queue) {
        int timerCount = queue.getTimerCount(domain);
        return timerCount > Math.max(SlowKeys.MIN_QUEUE_LENGTH, slowKeyTimerCount)
                && (timerCount >= maxTimerCount || timerCount >= monitor.computeDrainableCount(queue, MAX_DRAIN_NANOS));
    }

    void recordDeferral() {
        wasFullInEpoch = true;
    }

    /** The bound that one burst has earned must not admit a much later one. */
    void finishEpoch() {
        if (!wasFullInEpoch) {
            maxTimerCount = Math.max(INITIAL_TIMER_COUNT, maxTimerCount - maxTimerCount / DECAY_DIVISOR);
            slowKeyTimerCount -= slowKeyTimerCount / DECAY_DIVISOR;
            lastSlowKey = null;
        }
        wasFullInEpoch = false;
    }

    /** Follows a callback of {@code queue}, which has {@code deferredTimers}. */
    void raiseBound(KeyQueue queue, SortedSet<byte[]> deferredTimers) {
        if (queue.fastTimerCount >= maxTimerCount / 2) {
            queue.fastTimerCount = 0;
            maxTimerCount *= 2;
        }
        if (!queue.hasDependentWait) {
            return;
        }
        double drainableCount = monitor.computeDrainableCount(queue, MAX_DRAIN_NANOS);
        if (Double.isFinite(drainableCount) && drainableCount > FAST_DRAIN_DIVISOR * maxTimerCount) {
            maxTimerCount *= 2;
        }
        if (domain == TimeDomain.EVENT_TIME && (lastSlowKey == null || followsLastSlowKey(queue))) {
            if (lastSlowKey != null) {
                slowKeyTimerCount = 2 * Math.max(INITIAL_TIMER_COUNT, slowKeyTimerCount);
            }
            lastSlowKey = queue.key;
            lastSlowKeyMillis = StorageKeys.getTimerTime(deferredTimers.first());
        }
    }

    /** Keys whose timers have equal or interleaved times run concurrently at any bound. */
    private boolean followsLastSlowKey(KeyQueue queue) {
        return queue.firstTimerMillis > lastSlowKeyMillis && !queue.key.equals(lastSlowKey);
    }
}
