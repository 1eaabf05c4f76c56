package io.keylane.engine.keyed;

import io.keylane.api.function.TimeDomain;
import io.keylane.protocol.format.StorageKeys;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the due timers of one time domain that wait in the queue of one key. They run one after another, and a checkpoint
 * waits for all of them. Further ones are {@link DeferredTimers deferred}. The bound of a key doubles when it proves fast.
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
    private static final int MAX_BOUND_COUNT = 4096;

    private final KeyMonitor monitor;
    private final TimeDomain domain;

    /** The bounds above the initial one, the least recently raised first. They outlast a key's queue, which may run empty. */
    private final Map<OperatorKey, Double> boundsByKey = new LinkedHashMap<>();

    private final Set<OperatorKey> deferredKeys = new HashSet<>();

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
                && (timerCount >= getBound(queue)
                        || timerCount >= monitor.computeDrainableCount(queue, MAX_DRAIN_NANOS));
    }

    void recordDeferral(KeyQueue queue) {
        wasFullInEpoch = true;
        if (boundsByKey.containsKey(queue.key)) {
            deferredKeys.add(queue.key);
        }
    }

    /** The bound that one burst has earned must not admit a much later one. */
    void finishEpoch() {
        boundsByKey.replaceAll((key, bound) -> deferredKeys.contains(key) ? bound : bound - bound / DECAY_DIVISOR);
        boundsByKey.values().removeIf(bound -> bound <= INITIAL_TIMER_COUNT);
        deferredKeys.clear();
        if (!wasFullInEpoch) {
            slowKeyTimerCount -= slowKeyTimerCount / DECAY_DIVISOR;
            lastSlowKey = null;
        }
        wasFullInEpoch = false;
    }

    /** Follows a callback of {@code queue}, which has {@code deferredTimers}. */
    void raiseBound(KeyQueue queue, SortedSet<byte[]> deferredTimers) {
        if (queue.fastTimerCount >= getBound(queue) / 2) {
            queue.fastTimerCount = 0;
            doubleBound(queue);
        }
        if (!queue.hasDependentWait) {
            return;
        }
        double drainableCount = monitor.computeDrainableCount(queue, MAX_DRAIN_NANOS);
        if (Double.isFinite(drainableCount) && drainableCount > FAST_DRAIN_DIVISOR * getBound(queue)) {
            doubleBound(queue);
        }
        if (domain == TimeDomain.EVENT_TIME && (lastSlowKey == null || followsLastSlowKey(queue))) {
            if (lastSlowKey != null) {
                slowKeyTimerCount = 2 * Math.max(INITIAL_TIMER_COUNT, slowKeyTimerCount);
            }
            lastSlowKey = queue.key;
            lastSlowKeyMillis = StorageKeys.getTimerTime(deferredTimers.first());
        }
    }

    private double getBound(KeyQueue queue) {
        return boundsByKey.getOrDefault(queue.key, (double) INITIAL_TIMER_COUNT);
    }

    private void doubleBound(KeyQueue queue) {
        double bound = 2 * getBound(queue);
        boundsByKey.remove(queue.key);
        boundsByKey.put(queue.key, bound);
        deferredKeys.add(queue.key);
        if (boundsByKey.size() > MAX_BOUND_COUNT) {
            OperatorKey oldestKey = boundsByKey.keySet().iterator().next();
            boundsByKey.remove(oldestKey);
            deferredKeys.remove(oldestKey);
        }
    }

    /** Keys whose timers have equal or interleaved times run concurrently at any bound. */
    private boolean followsLastSlowKey(KeyQueue queue) {
        return queue.firstTimerMillis > lastSlowKeyMillis && !queue.key.equals(lastSlowKey);
    }
}
