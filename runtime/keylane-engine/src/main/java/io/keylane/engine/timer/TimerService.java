package io.keylane.engine.timer;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.stateclient.StateClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders the timers that are not yet due, and moves the cursor over them.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The cursor never passes a shard's bound, so it passes no timer that is only in storage.
 *   <li>An epoch's changes stay until its checkpoint has completed and no scan with a lower floor is outstanding. So a
 *       page, overlaid with the retained changes, is current.
 *   <li>A change that its shard does not have yet is after the input watermark, so the cursor cannot reach it.
 * </ul>
 */
public final class TimerService {
    private static final int MAX_PAGE_ENTRY_COUNT = 4096;
    private static final int TYPICAL_TIMER_BYTES = 48;

    /** Bounds the bytes that are copied to insert one timer. */
    private static final int MAX_SHARD_BUDGET_BYTES = 256 << 10;

    private static final int MAX_BATCH_BYTES = 64 << 10;
    private static final int BATCH_BUDGET_DIVISOR = 16;

    /** Receives the timers that the cursor passes, in order. */
    public interface DueTimerHandler {
        /** Returns the latest time that the cursor may pass. Accepting a timer never lowers it below that timer's time. */
        long getHorizonMillis();

        /** Is told that the cursor has stopped at the horizon. */
        void handleHorizon();

        /** Returns whether accepted timers belong to no epoch yet. The horizon is then at most their time. */
        boolean hasDeferredTimers();

        boolean canAcceptTimer();

        void acceptTimer(int shard, byte[] timerKey);
    }

    private final StateClient client;
    private final Runnable onPageLoaded;
    private final List<ShardTimers> ownedShards = new ArrayList<>();
    private final @Nullable ShardTimers[] shardsByKeyGroup;
    private final ShardOrder shardsByHead;
    private final ArrayDeque<TimerChanges> retainedChanges = new ArrayDeque<>();
    private final long shardBudgetBytes;
    private final long maxBatchBytes;
    /** Changes, each as shard, 1 if set, and key. A shard that got them one at a time would never be in the processor's cache. */
    private final ByteWriter changeBatch = new ByteWriter();

    private long earliestBatchMillis = Long.MAX_VALUE;
    private CheckpointId completed;
    private TimerCursor cursor;
    private byte[] targetBound = StorageKeys.getTimerUpperBound(Long.MIN_VALUE);
    private long inputWatermark = Long.MIN_VALUE;
    private long loadedBytes;

    /** The result of {@link #countDueTimers}, or negative if the shards must be counted again. */
    private long dueTimerCount = -1;

    /** All timers of a shard at or below its watermark in {@code keyGroupWatermarks} have fired. */
    public TimerService(
            StateClient client,
            int[] shards,
            long[] keyGroupWatermarks,
            CheckpointId parent,
            long budgetBytes,
            Runnable onPageLoaded) {
        this.client = client;
        this.onPageLoaded = onPageLoaded;
        completed = parent;
        shardBudgetBytes = Math.min(MAX_SHARD_BUDGET_BYTES, budgetBytes / shards.length);
        maxBatchBytes = Math.min(MAX_BATCH_BYTES, budgetBytes / BATCH_BUDGET_DIVISOR);
        shardsByKeyGroup = new ShardTimers[keyGroupWatermarks.length];
        for (int shard : shards) {
            ShardTimers timers = new ShardTimers(
                    ownedShards.size(),
                    shard,
                    StorageKeys.getTimerUpperBound(keyGroupWatermarks[shard]),
                    shardBudgetBytes);
            shardsByKeyGroup[shard] = timers;
            ownedShards.add(timers);
        }
        shardsByHead = new ShardOrder(ownedShards);
        cursor = TimerCursor.createAt(shardsByHead.getFirstShard().head);
    }

    public void startLoading() {
        ownedShards.forEach(this::scanIfLow);
    }

    /** Must be called for each epoch in order. */
    public TimerChanges openEpoch(long epoch) {
        TimerChanges changes = new TimerChanges(epoch);
        retainedChanges.addLast(changes);
        return changes;
    }

    public void completeCheckpoint(CheckpointId checkpoint) {
        completed = checkpoint;
        long releasableEpoch = checkpoint.epoch();
        for (ShardTimers timers : ownedShards) {
            releasableEpoch = Math.min(releasableEpoch, timers.scanFloorEpoch);
        }
        while (!retainedChanges.isEmpty() && retainedChanges.getFirst().epoch <= releasableEpoch) {
            retainedChanges.removeFirst();
        }
    }

    public void raiseInputWatermark(long watermark) {
        if (watermark > inputWatermark) {
            inputWatermark = watermark;
            dueTimerCount = -1;
            targetBound = StorageKeys.getTimerUpperBound(watermark);
            distributeChangesIfNeeded();
        }
    }

    public TimerCursor getCursor() {
        return cursor;
    }

    /** Returns the number of loaded timers between the cursor and the input watermark. */
    public long countDueTimers() {
        if (cursor.watermark() >= inputWatermark) {
            return 0;
        }
        if (dueTimerCount < 0) {
            dueTimerCount = 0;
            shardsByHead.forEachShardThrough(inputWatermark, timers -> {
                long oldByteCount = timers.getByteCount();
                if (timers.applyLogThrough(inputWatermark)) {
                    updateShard(timers, oldByteCount);
                }
                dueTimerCount += timers.countTimersBelow(targetBound);
            });
        }
        return dueTimerCount;
    }

    public long getLoadedBytes() {
        return loadedBytes + changeBatch.getSize();
    }

    /** Sets or deletes a timer that is not due. */
    public void changeTimer(TimerChanges changes, int shard, byte[] timerKey, boolean isSet) {
        changes.recordChange(shard, timerKey, isSet);
        changeBatch.writeVarLong(shard);
        changeBatch.writeByte(isSet ? 1 : 0);
        changeBatch.writeSizedBytes(timerKey, 0, timerKey.length);
        earliestBatchMillis = Math.min(earliestBatchMillis, StorageKeys.getTimerTime(timerKey));
        distributeChangesIfNeeded();
    }

    /** Moves the cursor toward the input watermark, as far as timers are loaded and {@code handler} accepts them. */
    public void advanceCursor(DueTimerHandler handler) {
        if (cursor.watermark() >= inputWatermark) {
            return;
        }
        byte[] bound = findBound(handler);
        byte[] lastTimerKey = null;
        while (Arrays.compareUnsigned(shardsByHead.getFirstShard().head, bound) < 0) {
            ShardTimers timers = shardsByHead.getFirstShard();
            byte[] head = timers.head;
            long oldByteCount = timers.getByteCount();
            if (timers.applyLogThrough(StorageKeys.getTimerTime(head))) {
                updateShard(timers, oldByteCount);
            } else if (timers.hasSortedTimers() && handler.canAcceptTimer()) {
                timers.removeFirstTimer();
                dueTimerCount--;
                updateShard(timers, oldByteCount);
                handler.acceptTimer(timers.shard, head);
                lastTimerKey = head;
                bound = findBound(handler);
            } else {
                raiseCursor(head);
                return;
            }
        }
        if (handler.hasDeferredTimers()) {
            // The watermark stays below their time. Appending a zero byte gives the next possible key.
            if (lastTimerKey != null) {
                raiseCursor(Arrays.copyOf(lastTimerKey, lastTimerKey.length + 1));
            }
            return;
        }
        raiseCursor(bound);
        if (cursor.watermark() < inputWatermark) {
            handler.handleHorizon();
        }
    }

    private void distributeChangesIfNeeded() {
        if (earliestBatchMillis > inputWatermark && changeBatch.getSize() <= maxBatchBytes) {
            return;
        }
        for (var batch = new ByteReader(changeBatch.getArray(), 0, changeBatch.getSize());
                batch.getRemainingBytes() > 0; ) {
            ShardTimers timers = Objects.requireNonNull(shardsByKeyGroup[batch.readVarInt()]);
            boolean isSet = batch.readByte() == 1;
            long oldByteCount = timers.getByteCount();
            if (timers.changeTimer(batch.readSizedBytes(), isSet)) {
                updateShard(timers, oldByteCount);
            } else {
                loadedBytes += timers.getByteCount() - oldByteCount;
            }
        }
        if (earliestBatchMillis <= inputWatermark) {
            dueTimerCount = -1;
        }
        changeBatch.truncate(0);
        earliestBatchMillis = Long.MAX_VALUE;
    }

    private byte[] findBound(DueTimerHandler handler) {
        long horizonMillis = handler.getHorizonMillis();
        return horizonMillis >= inputWatermark ? targetBound : StorageKeys.getTimerUpperBound(horizonMillis);
    }

    private void raiseCursor(byte[] bound) {
        if (Arrays.compareUnsigned(bound, cursor.bound()) > 0) {
            cursor = TimerCursor.createAt(bound);
        }
    }

    private void updateShard(ShardTimers timers, long oldByteCount) {
        loadedBytes += timers.getByteCount() - oldByteCount;
        byte[] head = timers.computeHead();
        if (!Arrays.equals(head, timers.head)) {
            timers.head = head;
            shardsByHead.updateShard(timers);
        }
        scanIfLow(timers);
    }

    private void scanIfLow(ShardTimers timers) {
        if (timers.scanFloorEpoch != ShardTimers.NO_SCAN || !timers.isLow()) {
            return;
        }
        byte[] fromKey = timers.getBound();
        timers.scanFloorEpoch = completed.epoch();
        int entryCount = (int) Math.max(1, Math.min(MAX_PAGE_ENTRY_COUNT, shardBudgetBytes / 2 / TYPICAL_TIMER_BYTES));
        client.scanEntries(timers.shard, completed, fromKey, TimerCursor.END_BOUND, entryCount, (entries, isLast) -> {
            long oldByteCount = timers.getByteCount();
            timers.scanFloorEpoch = ShardTimers.NO_SCAN;
            timers.addPage(fromKey, entries, isLast, retainedChanges);
            dueTimerCount = -1;
            updateShard(timers, oldByteCount);
            onPageLoaded.run();
        });
    }
}
