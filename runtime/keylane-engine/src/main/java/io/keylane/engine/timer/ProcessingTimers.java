package io.keylane.engine.timer;

import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.collection.StoredQueue;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes the processing-time timers that are due to the executor. Each joins its key's queue like a record of the open
 * epoch, and fires only if its entry still exists when it owns the key. The entry is removed with the timer's other
 * effects, so a checkpoint holds either the timer or those effects.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ProcessingTimers {
    /** Bounds the effect of a change of the wall clock. */
    private static final long MAX_SLEEP_MILLIS = 1000;

    private record ShardQueue(int shard, StoredQueue timers) {}

    private final EventLoop loop;
    private final int[] shards;
    private final CollectionCache collections;
    private final TaskClock clock;
    private final TimerService eventTimers;
    private final TimerExecutor executor;
    private final TimerAdmission admission;
    private final Runnable onDue;
    private final ArrayDeque<ShardQueue> queues = new ArrayDeque<>();

    /** The earliest timer when the queues were last examined. */
    private long nextTimeMillis = Long.MAX_VALUE;

    private boolean hasChanged;
    private boolean isInputEnded;
    private boolean isFiringEarly;
    private boolean isFinished;
    private long wakeUpTimeMillis = Long.MAX_VALUE;
    private EventLoop.@Nullable ScheduledAction wakeUp;

    public ProcessingTimers(
            EventLoop loop,
            int[] shards,
            CollectionCache collections,
            TaskClock clock,
            TimerService eventTimers,
            TimerExecutor executor,
            TimerAdmission admission,
            Runnable onDue) {
        this.loop = loop;
        this.shards = shards;
        this.collections = collections;
        this.clock = clock;
        this.eventTimers = eventTimers;
        this.executor = executor;
        this.admission = admission;
        this.onDue = onDue;
    }

    public void startLoading(long budgetBytes) {
        for (int shard : shards) {
            queues.add(new ShardQueue(
                    shard,
                    new StoredQueue(
                            collections,
                            shard,
                            StorageKeys.getProcessingTimerPrefix(),
                            budgetBytes / shards.length,
                            () -> {
                                hasChanged = true;
                                onDue.run();
                            })));
        }
    }

    /** Returns whether {@link #admitDueTimers} has yet to see a change. */
    public boolean hasChanged() {
        return hasChanged;
    }

    /**
     * Raises the input watermark of the event-time timers. After the end of bounded input, it stays 1 ms lower until all
     * processing-time timers have fired, because the final watermark tells the coordinators that the task has finished.
     */
    public void raiseInputWatermark(long watermark) {
        if (watermark >= Timer.END_OF_INPUT_MILLIS) {
            isInputEnded = true;
            admission.getQuota().removeLimit();
        }
        eventTimers.raiseInputWatermark(Math.min(watermark, TaskClock.FINAL_WATERMARK));
    }

    /**
     * Starts to fire the pending timers early, and later passes on the final watermark. Returns true once for each step. Both
     * wait for the executor to drain, because unfinished work may set a timer that precedes the stored ones.
     */
    public boolean finishInput() {
        if (isFinished || !hasReachedEndOfInput() || !executor.isDrained()) {
            return false;
        }
        if (!isFiringEarly) {
            isFiringEarly = true;
            return true;
        }
        if (!queues.stream().allMatch(queue -> queue.timers().isExhausted())) {
            return false;
        }
        isFinished = true;
        eventTimers.raiseInputWatermark(Timer.END_OF_INPUT_MILLIS);
        return true;
    }

    public void admitDueTimers() {
        if (!hasChanged && nextTimeMillis == Long.MAX_VALUE && !isFiringEarly) {
            return;
        }
        long nowMillis = isFiringEarly ? Long.MAX_VALUE : clock.getProcessingTime();
        if (hasChanged || nextTimeMillis <= nowMillis) {
            hasChanged = false;
            nextTimeMillis = Long.MAX_VALUE;
            // Rotating shares the quota among the shards.
            queues.addLast(queues.removeFirst());
            for (ShardQueue queue : queues) {
                nextTimeMillis = Math.min(nextTimeMillis, admitDueTimers(queue, nowMillis));
            }
        }
        if (nextTimeMillis <= nowMillis) {
            admission.getQuota().reportUncountedTimers();
        } else if (nextTimeMillis < wakeUpTimeMillis) {
            scheduleWakeUp(nowMillis);
        }
    }

    /** A restored task may have the final watermark before its sources report their end again. */
    private boolean hasReachedEndOfInput() {
        return isInputEnded && eventTimers.getCursor().watermark() >= TaskClock.FINAL_WATERMARK;
    }

    /** Returns the time of the first loaded timer that remains. */
    private long admitDueTimers(ShardQueue queue, long nowMillis) {
        for (byte[] key = queue.timers().peekKey();
                key != null;
                key = queue.timers().peekKey()) {
            byte[] timerKey = StorageKeys.concatenate(StorageKeys.getProcessingTimerPrefix(), key);
            long timeMillis = StorageKeys.decodeKey(timerKey).timeMillis();
            if (timeMillis > nowMillis || !admission.canAcceptTimer(TimeDomain.PROCESSING_TIME)) {
                return timeMillis;
            }
            queue.timers().takeKey(key);
            admission.acceptTimer(queue.shard(), timerKey);
        }
        return Long.MAX_VALUE;
    }

    private void scheduleWakeUp(long nowMillis) {
        if (wakeUp != null) {
            wakeUp.cancel();
        }
        wakeUpTimeMillis = nextTimeMillis;
        long delayMillis = Math.min(nextTimeMillis, nowMillis + MAX_SLEEP_MILLIS) - nowMillis;
        wakeUp = loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), () -> {
            wakeUpTimeMillis = Long.MAX_VALUE;
            onDue.run();
        });
    }
}
