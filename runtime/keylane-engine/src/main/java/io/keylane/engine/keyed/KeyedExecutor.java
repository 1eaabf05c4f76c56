package io.keylane.engine.keyed;

import io.keylane.api.function.TimeDomain;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.TimerChanges;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.engine.timer.TimerExecutor;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.stateclient.StateClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The in-flight tracker: it runs the records and timers of each key in order, and different keys independently.
 *
 * <p>Thread ownership: the task's loop. User callbacks run only within {@link #submitRecords} and {@link #runReadyKeys}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A record carries its operator's cursor of the moment when it joined its key's queue. Timers below that cursor run
 *       before it, even those that an earlier record sets afterwards.
 *   <li>All deferred event-time timers have one time, and the cursor's watermark is 1 ms below it. For their key, the cursor
 *       is at the first of them.
 *   <li>The epochs of a key's invocations never decrease.
 *   <li>An invocation counts as pending in its epoch until all its reads have returned.
 * </ul>
 */
public final class KeyedExecutor implements TimerExecutor {

    /** The records whose cache entries are prefetched together, and the callbacks of a key before the next has its turn. */
    private static final int BATCH_SIZE = 48;

    /** A longer chain of timers that each wait for a request delays a checkpoint like the queue of a slow key. */
    private static final int MAX_SLOW_CHAIN_LENGTH = 4;

    /** The buffers of a write set never shrink. */
    private static final int MAX_REUSED_WRITE_SET_BYTES = 4 << 20;

    /** Is told of progress. */
    public interface Listener {
        /** A read has returned or a key has become ready, so more work may be able to run. */
        void handleProgress();

        /** A record has arrived, or a timer has become due. */
        default void handleStartedRecord(Invocation invocation) {}

        /** {@code invocation} waits for a request of one of its callbacks, and a queue waits for its key. */
        default void handleSlowRecord(Invocation invocation) {}

        /** A callback of {@code invocation} has returned. */
        default void handleCallbackEnd(Invocation invocation) {}

        /**
         * {@code invocation} has read or written {@code valueBytes}, at least {@link EffectBudget#LARGE_EFFECT_BYTES}.
         *
         * @param fetchedBytes the cells and pages that all unfinished invocations hold
         */
        default void handleLargeValue(Invocation invocation, long valueBytes, long fetchedBytes) {}

        /** With {@code invocation}, its epoch has written too much to one key group, or emitted too much. The attempt ends next. */
        default void handleOversizedSegment(Invocation invocation) {}
    }

    private record LargeRead(Invocation invocation, long byteCount) {}

    private final EpochQueue epochs;
    private final StateCache cache;

    private final TimerService timers;
    private final OperatorWatermarks watermarks;
    private final CollectionCache collections;
    private final KeyMonitor monitor;
    private final InputFlows flows;
    private final Listener listener;
    private final StateLoader loader;
    private final FunctionRunner runner;
    private final RunAhead runAhead;
    private final EffectApplier effects;
    private final PointReadLimit readLimit;
    private final DeferredTimers deferredEventTimers;
    private final DeferredTimers deferredProcessingTimers;

    private final WatermarkEpochs watermarkEpochs = new WatermarkEpochs();
    private final ArrayDeque<KeyQueue> readyQueues = new ArrayDeque<>();
    private final List<Invocation> readyBatch = new ArrayList<>();

    /** Queued timers whose reads have not been looked up. Nothing runs while there are any. */
    private final List<Invocation> admittedTimers = new ArrayList<>();

    /** Reported in the next round, because the storage client's callbacks must not throw. */
    private final List<LargeRead> largeReads = new ArrayList<>();

    private Map<OperatorKey, KeyQueue> queues = new HashMap<>();

    private List<Invocation> heldRecords = new ArrayList<>();
    private WriteSet spareWriteSet = new WriteSet();
    private long pendingCount;
    private long blockedCount;
    private long pendingInputBytes;
    private long slowChainTimerCount;
    private long deferredTimerMillis;

    public KeyedExecutor(
            EpochQueue epochs,
            StateCache cache,
            TimerService timers,
            StateClient client,
            FunctionServices services,
            OutboxTarget outboxTarget,
            KeyMonitor monitor,
            InputFlows flows,
            long maxDeferredBytes,
            Listener listener) {
        this.flows = flows;
        this.monitor = monitor;
        this.epochs = epochs;
        this.cache = cache;
        this.timers = timers;
        this.watermarks = services.watermarks;
        this.collections = services.collections;
        this.listener = listener;
        loader = new StateLoader(
                cache, client, this::handleReadsComplete, listener::handleProgress, (invocation, byteCount) -> {
                    largeReads.add(new LargeRead(invocation, byteCount));
                    listener.handleProgress();
                });
        runner = new FunctionRunner(loader, services, outboxTarget);
        deferredEventTimers = new DeferredTimers(new TimerQueueLimit(monitor, TimeDomain.EVENT_TIME), maxDeferredBytes);
        deferredProcessingTimers =
                new DeferredTimers(new TimerQueueLimit(monitor, TimeDomain.PROCESSING_TIME), maxDeferredBytes);
        readLimit = new PointReadLimit(services.budget.getTaskReadCount());
        runAhead = new RunAhead(loader, runner);
        effects = new EffectApplier(cache, services.collections, timers, this::enqueueDueTimer, deferredEventTimers);
    }

    /** Lets a record request state only once it owns its key. This exists to measure prefetch (journal/ablation.md). */
    public void disablePrefetch() {
        runner.isPrefetchEnabled = false;
    }

    /** Runs the body of a record or timer. Its reads start with {@link #startReads}. */
    public void startInvocation(Invocation invocation, Object key) {
        boolean isTimer = invocation.timerKey != null || invocation.isProcessingTimer;
        InputFlow flow = isTimer ? flows.getTimerFlow() : flows.findSourceFlow(invocation.partition);
        invocation.flowIndex = flow.getIndex();
        flow.startRecord(invocation.senderIndex, invocation.byteCount);
        listener.handleStartedRecord(invocation);
        invocation.epoch.addPendingWork();
        pendingCount++;
        pendingInputBytes += invocation.byteCount;
        runner.runBody(invocation, key);
    }

    public void startReads() {
        loader.lookUpRequests();
        admittedTimers.forEach(this::awaitTimerReads);
        admittedTimers.clear();
    }

    /** Queues started records in order, and runs those that can run. A record of a later epoch is held. */
    public void submitRecords(List<Invocation> records) {
        startReads();
        for (int start = 0; start < records.size(); start += BATCH_SIZE) {
            List<Invocation> batch = records.subList(start, Math.min(records.size(), start + BATCH_SIZE));
            loader.prefetchEntries(batch);
            for (int index = 0; index < batch.size(); index++) {
                submitRecord(batch.get(index));
            }
        }
    }

    /** Submits the held records again, after a barrier. */
    public void releaseHeldRecords() {
        List<Invocation> records = heldRecords;
        heldRecords = new ArrayList<>();
        deferredEventTimers.finishEpoch();
        deferredProcessingTimers.finishEpoch();

        // A table never shrinks, and one that a burst has enlarged is not in the processor's cache.
        queues = new HashMap<>(queues);
        submitRecords(records);
    }

    /** Runs about {@code maxCallbackCount} callbacks at most, and returns whether keys are still ready. */
    public boolean runReadyKeys(int maxCallbackCount) {
        largeReads.forEach(this::handleLargeCell);
        largeReads.clear();
        startReads();
        for (int callbackCount = 0; callbackCount < maxCallbackCount && refillReadyQueues(); ) {
            for (int queueCount = prefetchReadyQueues(); queueCount > 0; queueCount--) {
                callbackCount += runQueue(readyQueues.removeFirst());
            }
        }
        boolean hasReadyShadows = runAhead.runReadyShadows(maxCallbackCount);
        return refillReadyQueues() || hasReadyShadows;
    }

    public long getPendingCount() {
        return pendingCount + runAhead.getPendingCount();
    }

    @Override
    public long findOldestWatermark() {
        return watermarkEpochs.findOldestWatermark();
    }

    @Override
    public boolean isDrained() {
        return queues.isEmpty();
    }

    /** Returns the number of keys that wait for a read or are ready to run. */
    public long getActiveKeyCount() {
        return queues.size();
    }

    /** Returns the number of records that wait behind another invocation of their key. */
    public long getBlockedCount() {
        return blockedCount;
    }

    public long getPendingBytes() {
        return PendingBytes.countRecords(getPendingCount(), pendingInputBytes) + loader.getFetchBytes();
    }

    /** Estimates the part of the pending bytes that can finish without another barrier. */
    public long getRunnableBytes() {
        long count = getPendingCount();
        return count == 0 ? 0 : getPendingBytes() / count * (count - heldRecords.size());
    }

    public long getFinishedRecordCount() {
        return effects.getFinishedRecordCount();
    }

    /** Returns the number of entries that finished invocations have read from storage. */
    public long getFinishedReadCount() {
        return loader.getReleasedFetchCount();
    }

    public long getFiredTimerCount() {
        return effects.getFiredTimerCount();
    }

    @Override
    public long getDueTimersSet() {
        return effects.getDueTimersSet();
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
        queueTimer(queue.key, queue, timerKey, StorageKeys.decodeKey(timerKey));
    }

    public long getTimersSetByRecords() {
        return effects.getTimersSetByRecords();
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
        KeyQueue queue = queues.get(key);
        if (queue == null || !deferredTimers.mustDefer(queue)) {
            queueTimer(key, queue, timerKey, decoded);
            return true;
        }
        deferredTimers.addTimer(queue, timerKey);
        if (isEventTimer) {
            queue.hasDeferredEventTimer = true;
            deferredTimerMillis = decoded.timeMillis();
        }
        return false;
    }

    int getQueueLength(OperatorKey key) {
        KeyQueue queue = queues.get(key);
        return queue == null ? 0 : queue.getLength();
    }

    /** Returns whether any queue is ready. */
    private boolean refillReadyQueues() {
        readLimit.resumeQueues(readyQueues, BATCH_SIZE);
        return !readyQueues.isEmpty();
    }

    /** Prefetches for the first ready queues, and returns their number. */
    private int prefetchReadyQueues() {
        int queueCount = 0;
        for (Iterator<KeyQueue> iterator = readyQueues.iterator();
                iterator.hasNext() && readyBatch.size() < BATCH_SIZE;
                queueCount++) {
            iterator.next().collectInvocations(readyBatch, BATCH_SIZE);
        }
        loader.prefetchEntries(readyBatch);
        readyBatch.clear();
        return queueCount;
    }

    private DeferredTimers getDeferredTimers(TimeDomain domain) {
        return domain == TimeDomain.EVENT_TIME ? deferredEventTimers : deferredProcessingTimers;
    }

    private boolean hasDeferredTimers(KeyQueue queue) {
        return deferredEventTimers.findFirstTimer(queue) != null
                || deferredProcessingTimers.findFirstTimer(queue) != null;
    }

    /** A processing-time timer is ordered like a record. Any other sees the watermark just below its time. */
    private void queueTimer(
            OperatorKey key, @Nullable KeyQueue existingQueue, byte[] timerKey, StorageKeys.DecodedKey decoded) {
        Invocation timer = Invocation.createTimer(key, epochs.getOpenEpoch(), timerKey, decoded);
        if (timer.isProcessingTimer) {
            startTimer(timer);
            submitRecord(timer);
            return;
        }
        KeyQueue queue = existingQueue;
        if (queue == null) {
            queue = new KeyQueue(key);
            registerQueue(queue);
        }
        timer.setWatermark(decoded.timeMillis() - 1, watermarks.getExpiryLimit());
        enqueueTimer(queue, timer, watermarkEpochs.getEpoch(timer.watermark));
        admittedTimers.add(timer);
    }

    private InputFlow getFlow(Invocation invocation) {
        return flows.getFlow(invocation.flowIndex);
    }

    private void handleLargeCell(LargeRead read) {
        getFlow(read.invocation()).addFetchedBytes(read.byteCount());
        listener.handleLargeValue(read.invocation(), read.byteCount(), loader.getFetchedBytes());
    }

    /** Names the invocation whose writes make a segment too large, which staging could not do. */
    private void checkSegmentSize(Invocation invocation, long stateBytes, long clearedBytes) {
        long maxBytes = Segment.MAX_ENTRIES_BYTES
                + Math.min(EffectBudget.MAX_WRITE_BYTES, invocation.epoch.addClearedBytes(clearedBytes));
        int firedTimerBytes =
                invocation.timerKey == null ? 0 : invocation.timerKey.length + TimerChanges.MAX_ENTRY_OVERHEAD_BYTES;
        if (invocation.epoch.addSegmentBytes(stateBytes + firedTimerBytes) <= maxBytes) {
            return;
        }
        int shard = invocation.key.shard;
        long entryBytes = invocation.epoch.countSegmentBytes(cache).getOrDefault(shard, 0L);
        if (entryBytes > maxBytes) {
            listener.handleOversizedSegment(invocation);
            throw invocation.locateException(new IllegalArgumentException(
                    "The records of one checkpoint write entryBytes=%d to keyGroup=%d, above the limit of %d"
                            .formatted(entryBytes, shard, maxBytes)));
        }
    }

    /** Like {@link #checkSegmentSize}. The outbox is a part of the segment of the task's lowest key group. */
    private void checkOutboxSize(Invocation invocation) {
        int outboxBytes = invocation.epoch.getOutbox().getSize();
        long maxBytes = SizeLimits.MAX_OUTPUT_BYTES
                - Math.min(
                        Segment.MAX_ENTRIES_BYTES,
                        invocation.epoch.getDirtyEntries().getByteCount()
                                + invocation.epoch.getTimerChanges().getByteCount());
        if (outboxBytes > maxBytes) {
            listener.handleOversizedSegment(invocation);
            throw invocation.locateException(new IllegalArgumentException(
                    "The records of one task and checkpoint emit outputBytes=%d, above the limit of %d"
                            .formatted(outboxBytes, maxBytes)));
        }
    }

    private void registerQueue(KeyQueue queue) {
        queue.isRegistered = true;
        queues.put(queue.key, queue);
    }

    private void submitRecord(Invocation record) {
        if (record.epoch != epochs.getOpenEpoch()) {
            heldRecords.add(record);

            return;
        }
        TimerCursor cursor = record.key.operator.getCursor(record.key.shard, timers.getCursor());
        record.cursor = cursor;
        record.setWatermark(cursor.watermark(), watermarks.getExpiryLimit());
        loader.awaitReads(record);
        KeyQueue queue = queues.get(record.key);
        if (queue == null) {
            queue = new KeyQueue(record.key);
        }
        byte[] firstDeferredKey = deferredEventTimers.findFirstTimer(queue);
        if (firstDeferredKey != null) {
            record.cursor = new TimerCursor(firstDeferredKey, cursor.watermark());
        }
        monitor.countRecord(record);
        record.joinWatermarkEpoch(watermarkEpochs.getEpoch(timers.getCursor().watermark()));
        record.queue = queue;
        queue.addRecord(record);
        if (queue.isRegistered) {
            record.isBlocked = true;
            blockedCount++;
            if (queue.getLength() == SlowKeys.MIN_QUEUE_LENGTH && queue.awaitsCall()) {
                monitor.recordWait(queue, true);
            }
            scheduleIfNext(record);
            if (queue.isRunningAhead) {
                runAhead.startShadow(record);
            }
        } else {
            queue.isScheduled = true;
            runQueue(queue);
            if (queue.peekInvocation() != null) {
                registerQueue(queue);
            }
        }
    }

    private void enqueueDueTimer(Invocation cause, byte[] timerKey, Epoch epoch, long watermark) {
        Invocation timer = Invocation.createTimer(cause.key, epoch, timerKey, StorageKeys.decodeKey(timerKey));
        timer.setWatermark(watermark, watermarks.getExpiryLimit());
        timer.slowChainLength = cause.timerKey != null && cause.writeSet != null ? cause.slowChainLength + 1 : 0;
        slowChainTimerCount += timer.slowChainLength > MAX_SLOW_CHAIN_LENGTH ? 1 : 0;
        enqueueTimer(Objects.requireNonNull(cause.queue), timer, Objects.requireNonNull(cause.watermarkEpoch));
        awaitTimerReads(timer);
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
        startInvocation(timer, timer.key.operator.operation.keySerializer().fromBytes(timer.key.bytes));
    }

    private void awaitTimerReads(Invocation timer) {
        loader.awaitReads(timer);
        scheduleIfNext(timer);
    }

    private void handleReadsComplete(Invocation invocation) {
        if (invocation.isShadow) {
            runAhead.handleReadsComplete(invocation);
            listener.handleProgress();
        } else {
            scheduleIfNext(invocation);
        }
    }

    private void scheduleIfNext(Invocation invocation) {
        KeyQueue queue = invocation.queue;
        if (invocation.outstandingReadCount == 0
                && queue != null
                && !queue.isScheduled
                && queue.peekInvocation() == invocation) {
            queue.isScheduled = true;
            readyQueues.addLast(queue);
            listener.handleProgress();
        }
    }

    private int runQueue(KeyQueue queue) {
        for (int stepCount = 0; stepCount < BATCH_SIZE; stepCount++) {
            Invocation invocation = queue.peekInvocation();
            if (invocation == null || invocation.outstandingReadCount > 0) {
                queue.isScheduled = false;
                if (invocation == null && queue.isRegistered && !hasDeferredTimers(queue)) {
                    queues.remove(queue.key);
                }
                return stepCount;
            }
            if (readLimit.tryPauseQueue(queue, invocation)) {
                return stepCount;
            }
            queue.acquireKey(invocation);
            runStep(queue, invocation);
            deferredEventTimers.handleCallbackEnd(queue);
            deferredProcessingTimers.handleCallbackEnd(queue);
        }
        readyQueues.addLast(queue);
        return BATCH_SIZE;
    }

    private void handleDependentWait(KeyQueue queue, Invocation owner) {
        if (queue.awaitsCall()) {
            getFlow(owner).recordCall();
        }
        queue.hasDependentWait = true;
        queue.fastTimerCount = 0;
        if (queue.getLength() >= SlowKeys.MIN_QUEUE_LENGTH) {
            listener.handleSlowRecord(owner);
        }
        monitor.recordWait(queue, queue.awaitsCall());
        if (runner.isPrefetchEnabled && !queue.isRunningAhead && owner.hasRecentRead()) {
            queue.isRunningAhead = true;
            queue.forEachBlockedRecord(runAhead::startShadow);
        }
    }

    private void runStep(KeyQueue queue, Invocation invocation) {
        WriteSet writeSet = invocation.writeSet == null ? spareWriteSet : invocation.writeSet;
        if (!invocation.isCancelled && invocation.callback != null) {
            runner.runCallback(invocation, writeSet);
            listener.handleCallbackEnd(invocation);
            readLimit.chargeReads(invocation);
            loader.awaitReads(invocation);
            if (invocation.callback != null || invocation.outstandingReadCount > 0) {
                if (invocation.writeSet == null) {
                    invocation.writeSet = writeSet;
                    spareWriteSet = new WriteSet();
                }
                if (invocation.outstandingReadCount > 0) {
                    handleDependentWait(queue, invocation);
                }
                return;
            }
        }
        int oldEntryCount = invocation.epoch.getDirtyEntries().getEntryCount();
        effects.applyEffects(queue, invocation, writeSet);
        long overheadBytes =
                writeSet.computeOverheadBytes(invocation.epoch.getDirtyEntries().getEntryCount() - oldEntryCount);
        invocation.epoch.addOverheadBytes(overheadBytes);
        long stateBytes = writeSet.getStateBytes();
        long clearedBytes = writeSet.getStoredDeleteBytes();
        long effectBytes = stateBytes + overheadBytes + writeSet.output.getSize();
        if (effectBytes >= EffectBudget.LARGE_EFFECT_BYTES) {
            listener.handleLargeValue(invocation, effectBytes, loader.getFetchedBytes());
        }
        writeSet.clear();
        checkSegmentSize(invocation, stateBytes, clearedBytes);
        checkOutboxSize(invocation);
        if (spareWriteSet.getCapacity() > MAX_REUSED_WRITE_SET_BYTES) {
            spareWriteSet = new WriteSet();
        }
        invocation.writeSet = null;
        loader.releaseReads(invocation);
        readLimit.releaseReads(invocation);
        queue.releaseKey();
        invocation.epoch.finishPendingWork();
        Objects.requireNonNull(invocation.watermarkEpoch).unfinishedCount--;
        pendingCount--;
        blockedCount -= invocation.isBlocked ? 1 : 0;
        pendingInputBytes -= invocation.byteCount;
        // A higher limit for timers lengthens no key's queue, because that has its own bound.
        boolean isBlockedRecord = invocation.isBlocked && !invocation.isProcessingTimer;
        getFlow(invocation).finishRecord(invocation.senderIndex, invocation.byteCount, effectBytes, isBlockedRecord);
    }
}
