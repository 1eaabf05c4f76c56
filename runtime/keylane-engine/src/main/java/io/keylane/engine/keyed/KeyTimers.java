package io.keylane.engine.keyed;

import io.keylane.api.function.TimeDomain;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.TimerChanges;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.engine.timer.TimerExecutor;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Puts due timers into the queues of their keys, or defers them, and orders records among them.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A record carries its operator's cursor of the moment when it joined its key's queue. Timers below that cursor run
 *       before it, even those that an earlier record sets afterwards.
 *   <li>All deferred event-time timers have one time, and the cursor's watermark is 1 ms below it. For their key, the cursor
 *       is at the first of them.
 * </ul>
 */
public final class KeyTimers implements TimerExecutor {
    /** A longer chain of timers that each wait for a request delays a checkpoint like the queue of a slow key. */
    private static final int MAX_SLOW_CHAIN_LENGTH = 4;

    private final KeyedExecutor executor;
    private final KeyScheduler scheduler;
    private final TimerService timers;
    private final OperatorWatermarks watermarks;
    private final CollectionCache collections;
    private final DeferredTimers deferredEventTimers;
    private final DeferredTimers deferredProcessingTimers;
    private final WatermarkEpochs watermarkEpochs = new WatermarkEpochs();
    /** Queued timers whose reads have not been looked up. Nothing runs while there are any. */
    private final List<Invocation> admittedTimers = new ArrayList<>();

    private long slowChainTimerCount;
    private long deferredTimerMillis;
    private long timersSetByRecords;
    private long dueTimersSet;

    KeyTimers(
            KeyedExecutor executor,
            KeyScheduler scheduler,
            TimerService timers,
            FunctionServices services,
            KeyMonitor monitor,
            long maxDeferredBytes) {
        this.executor = executor;
        this.scheduler = scheduler;
        this.timers = timers;
        watermarks = services.watermarks;
        collections = services.collections;
        deferredEventTimers = new DeferredTimers(new TimerQueueLimit(monitor, TimeDomain.EVENT_TIME), maxDeferredBytes);
        deferredProcessingTimers =
                new DeferredTimers(new TimerQueueLimit(monitor, TimeDomain.PROCESSING_TIME), maxDeferredBytes);
    }

    @Override
    public long findOldestWatermark() {
        return watermarkEpochs.findOldestWatermark();
    }

    @Override
    public boolean isDrained() {
        return scheduler.getQueueCount() == 0;
    }

    @Override
    public long getDueTimersSet() {
        return dueTimersSet;
    }

    @Override
    public long getSlowChainTimerCount() {
        return slowChainTimerCount;
    }

    @Override
    public boolean canQueueTimer(TimeDomain domain) {
        return !getDeferredTimers(domain).isFull();
    }

    @Override
    public long getDeferredTimerCount(TimeDomain domain) {
        return getDeferredTimers(domain).getTimerCount();
    }

    @Override
    public long getDeferredTimerMillis() {
        return deferredTimerMillis;
    }

    @Override
    public boolean hasReadyDeferredTimer(TimeDomain domain) {
        return getDeferredTimers(domain).findReadyQueue() != null;
    }

    @Override
    public void startDeferredTimer(TimeDomain domain) {
        DeferredTimers deferredTimers = getDeferredTimers(domain);
        KeyQueue queue = Objects.requireNonNull(deferredTimers.findReadyQueue());
        byte[] timerKey = deferredTimers.takeFirstTimer(queue);
        queueTimer(queue, timerKey, StorageKeys.decodeKey(timerKey));
    }

    public long getTimersSetByRecords() {
        return timersSetByRecords;
    }

    /**
     * Queues or defers a due timer, and returns whether it was queued. It is ignored if it was already due for its operator: a
     * scan has then loaded it while its key's queue had it.
     */
    boolean submitTimer(OperatorKey key, byte[] timerKey, StorageKeys.DecodedKey decoded) {
        boolean isEventTimer = !decoded.isProcessingTimer();
        if (isEventTimer
                && key.operator.getCursor(key.shard, timers.getCursor()).isDue(timerKey)) {
            return false;
        }
        DeferredTimers deferredTimers = isEventTimer ? deferredEventTimers : deferredProcessingTimers;
        KeyQueue queue = scheduler.getQueue(key);
        if (!queue.isRegistered || !deferredTimers.mustDefer(queue)) {
            queueTimer(queue, timerKey, decoded);
            return true;
        }
        deferredTimers.addTimer(queue, timerKey);
        if (isEventTimer) {
            queue.hasDeferredEventTimer = true;
            deferredTimerMillis = decoded.timeMillis();
        }
        return false;
    }

    /** Fixes the position of {@code record} among the timers of its key. */
    void orderRecord(KeyQueue queue, Invocation record) {
        TimerCursor cursor = record.key.operator.getCursor(record.key.shard, timers.getCursor());
        byte[] firstDeferredKey = deferredEventTimers.findFirstTimer(queue);
        record.cursor = firstDeferredKey == null ? cursor : new TimerCursor(firstDeferredKey, cursor.watermark());
        record.setWatermark(cursor.watermark(), watermarks.getExpiryLimit());
        record.joinWatermarkEpoch(watermarkEpochs.getEpoch(timers.getCursor().watermark()));
    }

    /** Must follow each callback of {@code queue}. */
    void handleCallbackEnd(KeyQueue queue) {
        deferredEventTimers.handleCallbackEnd(queue);
        deferredProcessingTimers.handleCallbackEnd(queue);
    }

    void awaitAdmittedTimers() {
        admittedTimers.forEach(executor::awaitReads);
        admittedTimers.clear();
    }

    void finishEpoch() {
        deferredEventTimers.finishEpoch();
        deferredProcessingTimers.finishEpoch();
    }

    void applyTimerChange(KeyQueue queue, Invocation cause, byte[] timerKey, boolean isSet) {
        TimerChanges changes = cause.epoch.getTimerChanges();
        if (!queue.key.operator.getCursor(queue.key.shard, timers.getCursor()).isDue(timerKey)) {
            timersSetByRecords += isSet && cause.timerKey == null ? 1 : 0;
            timers.changeTimer(changes, queue.key.shard, timerKey, isSet);
            return;
        }
        changes.recordChange(queue.key.shard, timerKey, isSet);
        byte[] firstDeferredKey = deferredEventTimers.findFirstTimer(queue);
        if (firstDeferredKey != null && Arrays.compareUnsigned(timerKey, firstDeferredKey) >= 0) {
            if (isSet) {
                deferredEventTimers.addTimer(queue, timerKey);
            } else {
                deferredEventTimers.removeTimer(queue, timerKey);
            }
            return;
        }
        Invocation dueTimer = queue.findTimer(timerKey);
        if (dueTimer != null) {
            dueTimer.isCancelled = !isSet;
        } else if (isSet) {
            long timeMillis = StorageKeys.getTimerTime(timerKey);
            boolean isLate = timeMillis <= cause.watermark;
            Epoch epoch = isLate ? cause.epoch : cause.epoch.findFiringEpoch(timerKey);
            if (!isLate && queue.hasDeferredEventTimer) {
                epoch = queue.findEpochForTimer(timerKey, epoch);
            }
            dueTimersSet += cause.timerKey == null ? 0 : 1;
            enqueueDueTimer(cause, timerKey, epoch, isLate ? cause.watermark : timeMillis - 1);
        }
    }

    private DeferredTimers getDeferredTimers(TimeDomain domain) {
        return domain == TimeDomain.EVENT_TIME ? deferredEventTimers : deferredProcessingTimers;
    }

    /** A processing-time timer is ordered like a record. Any other sees the watermark just below its time. */
    private void queueTimer(KeyQueue queue, byte[] timerKey, StorageKeys.DecodedKey decoded) {
        Invocation timer = Invocation.createTimer(queue.key, executor.getOpenEpoch(), timerKey, decoded);
        if (timer.isProcessingTimer) {
            startTimer(timer);
            executor.submitRecord(timer);
            return;
        }
        scheduler.registerQueue(queue);
        timer.setWatermark(decoded.timeMillis() - 1, watermarks.getExpiryLimit());
        enqueueTimer(queue, timer, watermarkEpochs.getEpoch(timer.watermark));
        admittedTimers.add(timer);
    }

    private void enqueueDueTimer(Invocation cause, byte[] timerKey, Epoch epoch, long watermark) {
        Invocation timer = Invocation.createTimer(cause.key, epoch, timerKey, StorageKeys.decodeKey(timerKey));
        timer.setWatermark(watermark, watermarks.getExpiryLimit());
        timer.slowChainLength = cause.timerKey != null && cause.writeSet != null ? cause.slowChainLength + 1 : 0;
        slowChainTimerCount += timer.slowChainLength > MAX_SLOW_CHAIN_LENGTH ? 1 : 0;
        enqueueTimer(Objects.requireNonNull(cause.queue), timer, Objects.requireNonNull(cause.watermarkEpoch));
        executor.awaitReads(timer);
    }

    private void enqueueTimer(KeyQueue queue, Invocation timer, WatermarkEpochs.WatermarkEpoch watermarkEpoch) {
        if (timer.expiryWatermark > watermarks.getExpiryLimit()) {
            collections.keepExpiredEntries();
        }
        timer.queue = queue;
        timer.joinWatermarkEpoch(watermarkEpoch);
        startTimer(timer);
        queue.addTimer(Objects.requireNonNull(timer.timerKey), timer);
    }

    private void startTimer(Invocation timer) {
        executor.startInvocation(
                timer, timer.key.operator.operation.keySerializer().fromBytes(timer.key.bytes));
    }
}
