package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.collection.CollectionId;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.timer.TimerChanges;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;

/**
 * Applies the write set of a finished invocation to the cache, the timers and the invocation's epoch.
 *
 * <p>Thread ownership: the task's loop.
 */
final class EffectApplier {
    /** Queues a timer that an invocation set at or below the cursor. */
    interface DueTimerQueue {
        void enqueueTimer(Invocation cause, byte[] timerKey, Epoch epoch, long watermark);
    }

    private final StateCache cache;
    private final CollectionCache collections;
    private final TimerService timers;
    private final DueTimerQueue dueTimers;
    private final DeferredTimers deferredTimers;

    private final EntryCursor entry = new EntryCursor();
    private long finishedRecordCount;
    private long firedTimerCount;
    private long timersSetByRecords;
    private long dueTimersSet;

    EffectApplier(
            StateCache cache,
            CollectionCache collections,
            TimerService timers,
            DueTimerQueue dueTimers,
            DeferredTimers deferredTimers) {
        this.deferredTimers = deferredTimers;
        this.cache = cache;
        this.collections = collections;
        this.timers = timers;
        this.dueTimers = dueTimers;
    }

    void applyEffects(KeyQueue queue, Invocation invocation, WriteSet writeSet) {
        Epoch epoch = invocation.epoch;
        int shard = queue.key.shard;
        if (invocation.isProcessingTimer) {
            firedTimerCount += invocation.isCancelled ? 0 : 1;
        } else if (invocation.timerKey == null) {
            finishedRecordCount++;
        } else if (!invocation.isCancelled) {
            firedTimerCount++;
            epoch.getTimerChanges().recordChange(shard, invocation.timerKey, false);
        }
        for (int index = 0; index < writeSet.storedDeletes.size(); index++) {
            applyDeletes(epoch, shard, writeSet.storedDeletes.get(index));
        }
        for (int index = 0; index < writeSet.entryChunks.size(); index++) {
            applyEntries(epoch, shard, writeSet.entryChunks.get(index));
        }
        epoch.getOutbox().writeBytes(writeSet.output.getArray(), 0, writeSet.output.getSize());
        for (int index = 0; index < writeSet.timerChanges.size(); index++) {
            WriteSet.TimerChange change = writeSet.timerChanges.get(index);
            applyTimerChange(queue, invocation, change.timerKey(), change.isSet());
        }
    }

    long getFinishedRecordCount() {
        return finishedRecordCount;
    }

    long getFiredTimerCount() {
        return firedTimerCount;
    }

    /** Returns the number of timers that other timers have set below the cursor. */
    long getDueTimersSet() {
        return dueTimersSet;
    }

    long getTimersSetByRecords() {
        return timersSetByRecords;
    }

    /** In the caches, a delete would take about ten times its size. So a large collection is deleted there by its prefix. */
    private void applyDeletes(Epoch epoch, int shard, StoredDeletes deletes) {
        if (deletes.byteCount > cache.getMaxCachedDeleteBytes()) {
            cache.deletePrefix(epoch.getDirtyEntries(), shard, deletes.prefix, deletes.chunks);
            collections.recordClear(new CollectionId(shard, deletes.prefix), epoch.getNumber());
        } else {
            deletes.chunks.forEach(chunk -> applyEntries(epoch, shard, chunk));
        }
    }

    private void applyEntries(Epoch epoch, int shard, ByteWriter entries) {
        ByteReader entryReader = new ByteReader(entries.getArray(), 0, entries.getSize());
        while (entryReader.getRemainingBytes() > 0) {
            int entryOffset = entryReader.getPosition();
            entry.readEntry(entryReader);
            cache.writeEntry(epoch.getDirtyEntries(), shard, entryReader.getArray(), entryOffset, entry);
            collections.recordWrite(shard, epoch.getNumber(), entryReader.getArray(), entry);
        }
    }

    private void applyTimerChange(KeyQueue queue, Invocation cause, byte[] timerKey, boolean isSet) {
        TimerChanges changes = cause.epoch.getTimerChanges();
        if (!queue.key.operator.getCursor(queue.key.shard, timers.getCursor()).isDue(timerKey)) {
            timersSetByRecords += isSet && cause.timerKey == null ? 1 : 0;
            timers.changeTimer(changes, queue.key.shard, timerKey, isSet);
            return;
        }
        changes.recordChange(queue.key.shard, timerKey, isSet);
        byte[] firstDeferredKey = deferredTimers.findFirstTimer(queue);
        if (firstDeferredKey != null && Arrays.compareUnsigned(timerKey, firstDeferredKey) >= 0) {
            if (isSet) {
                deferredTimers.addTimer(queue, timerKey);
            } else {
                deferredTimers.removeTimer(queue, timerKey);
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
            dueTimers.enqueueTimer(cause, timerKey, epoch, isLate ? cause.watermark : timeMillis - 1);
        }
    }
}
