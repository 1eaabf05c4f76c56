package io.keylane.engine.timer;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.cache.EntryConsumer;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.KeyGroups;
import java.util.Arrays;

/**
 * The timers that one epoch set or deleted, in the order of the changes. They are not sorted, because a sorted structure
 * that is touched rarely is never in the processor's cache. A change replaces a recent one of the same timer, so a key
 * that sets its timer with each record causes one write.
 */
public final class TimerChanges {
    /** What the entry of a change adds to its key in a segment: the length of the key, and an empty cell. */
    public static final int MAX_ENTRY_OVERHEAD_BYTES = 4;

    private static final int RECENT_SLOT_COUNT = 1024;
    private static final int INITIAL_SLOT_COUNT = 64;
    private static final int INITIAL_CAPACITY = 16;
    private static final int CHANGE_OVERHEAD_BYTES = 2 * Integer.BYTES;

    /** Receives one change. */
    interface ChangeConsumer {
        void acceptChange(byte[] timerKey, boolean isSet);
    }

    final long epoch;

    /** Change i is the entry from {@code entryOffsets[i]} to {@code entryOffsets[i + 1]}. Its last byte is its cell. */
    private final ByteWriter entries = new ByteWriter();

    private int[] entryOffsets = new int[INITIAL_CAPACITY + 1];
    private int[] shards = new int[INITIAL_CAPACITY];

    /** For each hash slot, the index of the latest change with that slot, plus 1. */
    private int[] recentChanges = {};

    private int changeCount;

    TimerChanges(long epoch) {
        this.epoch = epoch;
    }

    public void recordChange(int shard, byte[] timerKey, boolean isSet) {
        if (changeCount == 0) {
            recentChanges = new int[INITIAL_SLOT_COUNT];
        } else if (changeCount == INITIAL_SLOT_COUNT / 2 && recentChanges.length < RECENT_SLOT_COUNT) {
            recentChanges = new int[RECENT_SLOT_COUNT];
        }
        int slot = KeyGroups.hashKey(timerKey, 0, timerKey.length) & (recentChanges.length - 1);
        int index = recentChanges[slot] - 1;
        if (index < 0 || shards[index] != shard || compareKey(index, timerKey) != 0) {
            index = appendChange(shard, timerKey);
            recentChanges[slot] = index + 1;
        }
        entries.getArray()[getCellOffset(index)] = encodeCell(isSet);
    }

    public long getByteCount() {
        return entries.getSize() + (long) changeCount * CHANGE_OVERHEAD_BYTES;
    }

    public int getChangeCount() {
        return changeCount;
    }

    public void forEachEntry(EntryConsumer consumer) {
        for (int index = 0; index < changeCount; index++) {
            consumer.acceptEntries(
                    shards[index],
                    entries.getArray(),
                    entryOffsets[index],
                    entryOffsets[index + 1] - entryOffsets[index]);
        }
    }

    /** Passes on the changes of {@code shard} in {@code [fromKey, toKey)}, in order. */
    void forEachChange(int shard, byte[] fromKey, byte[] toKey, ChangeConsumer consumer) {
        for (int index = 0; index < changeCount; index++) {
            if (shards[index] == shard && compareKey(index, fromKey) >= 0 && compareKey(index, toKey) < 0) {
                consumer.acceptChange(
                        Arrays.copyOfRange(entries.getArray(), getKeyOffset(index), getCellOffset(index)),
                        entries.getArray()[getCellOffset(index)] == encodeCell(true));
            }
        }
    }

    static void writeEntry(ByteWriter writer, byte[] bytes, int keyOffset, int keyLength, boolean isSet) {
        Entries.writeKey(writer, bytes, keyOffset, keyLength);
        writer.writeByte(encodeCell(isSet));
    }

    private static byte encodeCell(boolean isSet) {
        return isSet ? Entries.EMPTY_CELL : Entries.ABSENT_CELL;
    }

    private int getKeyOffset(int index) {
        return Entries.getKeyOffset(entries.getArray(), entryOffsets[index]);
    }

    private int getCellOffset(int index) {
        return entryOffsets[index + 1] - 1;
    }

    private int appendChange(int shard, byte[] timerKey) {
        if (changeCount == shards.length) {
            shards = Arrays.copyOf(shards, 2 * changeCount);
            entryOffsets = Arrays.copyOf(entryOffsets, 2 * changeCount + 1);
        }
        writeEntry(entries, timerKey, 0, timerKey.length, false);
        shards[changeCount] = shard;
        entryOffsets[changeCount + 1] = entries.getSize();
        return changeCount++;
    }

    private int compareKey(int index, byte[] key) {
        return Arrays.compareUnsigned(
                entries.getArray(), getKeyOffset(index), getCellOffset(index), key, 0, key.length);
    }
}
