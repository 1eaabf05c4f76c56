package io.keylane.engine.keyed;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The due timers of one time domain whose key is at its {@link TimerQueueLimit}. They belong to no epoch and are still in
 * storage, so no checkpoint waits for them, and the timers of other keys can pass them.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariant: a queue with deferred timers is ready, or has timers that have not started.
 */
final class DeferredTimers {
    /** The heap size of a tree node and an array header. */
    private static final int TIMER_OVERHEAD_BYTES = 64;

    private final TimerQueueLimit limit;
    private final long maxBytes;
    private final Map<KeyQueue, SortedSet<byte[]>> timersByQueue = new HashMap<>();
    private final Set<KeyQueue> readyQueues = new LinkedHashSet<>();
    private long timerCount;
    private long byteCount;

    DeferredTimers(TimerQueueLimit limit, long maxBytes) {
        this.limit = limit;
        this.maxBytes = maxBytes;
    }

    long getTimerCount() {
        return timerCount;
    }

    boolean isFull() {
        return byteCount > maxBytes;
    }

    /** Returns the storage key of the first deferred timer of {@code queue}, or null. */
    byte @Nullable [] findFirstTimer(KeyQueue queue) {
        SortedSet<byte[]> timers = findTimers(queue);
        return timers == null ? null : timers.first();
    }

    /** Returns whether a due timer of {@code queue} must be deferred. */
    boolean mustDefer(KeyQueue queue) {
        return findTimers(queue) != null || limit.isAtBound(queue);
    }

    void addTimer(KeyQueue queue, byte[] timerKey) {
        limit.recordDeferral(queue);
        if (timersByQueue
                .computeIfAbsent(queue, unused -> new TreeSet<>(Arrays::compareUnsigned))
                .add(timerKey)) {
            timerCount++;
            queue.deferredTimerCount++;
            byteCount += TIMER_OVERHEAD_BYTES + timerKey.length;
        }
    }

    void removeTimer(KeyQueue queue, byte[] timerKey) {
        SortedSet<byte[]> timers = Objects.requireNonNull(findTimers(queue));
        if (timers.remove(timerKey)) {
            timerCount--;
            queue.deferredTimerCount--;
            byteCount -= TIMER_OVERHEAD_BYTES + timerKey.length;
        }
        if (timers.isEmpty()) {
            timersByQueue.remove(queue);
            readyQueues.remove(queue);
        }
    }

    /** Must follow each callback of {@code queue}. */
    void handleCallbackEnd(KeyQueue queue) {
        SortedSet<byte[]> timers = findTimers(queue);
        if (timers != null) {
            limit.raiseBound(queue, timers);
            readyQueues.add(queue);
        }
    }

    /** Returns the next queue that has a deferred timer and is below its bound, or null. The queues take turns. */
    @Nullable
    KeyQueue findReadyQueue() {
        while (!readyQueues.isEmpty()) {
            KeyQueue queue = readyQueues.iterator().next();
            if (!limit.isAtBound(queue)) {
                return queue;
            }
            readyQueues.remove(queue);
        }
        return null;
    }

    /** Removes and returns the first timer of the result of {@link #findReadyQueue}. */
    byte[] takeFirstTimer(KeyQueue queue) {
        byte[] timerKey = Objects.requireNonNull(findFirstTimer(queue));
        readyQueues.remove(queue);
        readyQueues.add(queue);
        removeTimer(queue, timerKey);
        return timerKey;
    }

    void finishEpoch() {
        limit.finishEpoch();
        timersByQueue.keySet().forEach(limit::recordDeferral);
    }

    private @Nullable SortedSet<byte[]> findTimers(KeyQueue queue) {
        return queue.deferredTimerCount == 0 ? null : timersByQueue.get(queue);
    }
}
