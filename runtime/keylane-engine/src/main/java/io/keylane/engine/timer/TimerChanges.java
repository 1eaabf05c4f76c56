package io.keylane.engine.timer;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.KeyGroups;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The timers that one epoch set or deleted, in the order of the changes. They are not sorted, because a sorted structure
 * that is touched rarely is never in the processor's cache. A change replaces a recent one of the same timer, so a key
 * that sets its timer with each record causes one write.
 */
public final class TimerChanges {
    /** What the entry of a change adds to its key in a segment: the length of the key, and an empty cell. */
    public static final int MAX_ENTRY_OVERHEAD_BYTES = 4;

    private static final int RECENT_SLOT_COUNT = 1024;
    private static final int INITIAL_CAPACITY = 16;
    private static final int CHANGE_OVERHEAD_BYTES = 2 * Integer.BYTES + 1;

    /** Receives one change. */
    interface ChangeConsumer {
        void acceptChange(byte[] timerKey, boolean isSet);
    }

    final long epoch;

    /** The key of change i is the range from {@code keyOffsets[i]} to {@code keyOffsets[i + 1]}. */
    private final ByteWriter keys = new ByteWriter();

    private final BitSet setFlags = new BitSet();
    private int[] keyOffsets = new int[INITIAL_CAPACITY + 1];
    private int[] shards = new int[INITIAL_CAPACITY];

    /** For each hash slot, the index of the latest change with that slot, plus 1. */
    private int[] recentChanges = {};

    private int changeCount;

    TimerChanges(long epoch) {
        this.epoch = epoch;
    }

    public void recordChange(int shard, byte[] timerKey, boolean isSet) {
        if (changeCount == 0) {
            recentChanges = new int[RECENT_SLOT_COUNT];
        }
        int slot = KeyGroups.hashKey(timerKey, 0, timerKey.length) % RECENT_SLOT_COUNT;
        int index = recentChanges[slot] - 1;
        if (index < 0 || shards[index] != shard || compareKey(index, timerKey) != 0) {
            index = appendChange(shard, timerKey);
            recentChanges[slot] = index + 1;
        }
        setFlags.set(index, isSet);
    }

    public long getByteCount() {
        return keys.getSize() + (long) changeCount * CHANGE_OVERHEAD_BYTES;
    }

    /** Adds the bytes that {@link #writeEntries} would append to {@code bytesByShard}. */
    public void countEntryBytes(Map<Integer, Long> bytesByShard) {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < changeCount; index++) {
            writer.truncate(0);
            writeEntry(writer, keys.getArray(), keyOffsets[index], keyOffsets[index + 1] - keyOffsets[index], false);
            bytesByShard.merge(shards[index], (long) writer.getSize(), Long::sum);
        }
    }

    /** Appends each change as an entry to the writer of its shard. Returns their number. */
    public int writeEntries(IntFunction<ByteWriter> shardWriters) {
        for (int index = 0; index < changeCount; index++) {
            int offset = keyOffsets[index];
            writeEntry(
                    shardWriters.apply(shards[index]),
                    keys.getArray(),
                    offset,
                    keyOffsets[index + 1] - offset,
                    setFlags.get(index));
        }
        return changeCount;
    }

    /** Passes on the changes of {@code shard} in {@code [fromKey, toKey)}, in order. */
    void forEachChange(int shard, byte[] fromKey, byte[] toKey, ChangeConsumer consumer) {
        for (int index = 0; index < changeCount; index++) {
            if (shards[index] == shard && compareKey(index, fromKey) >= 0 && compareKey(index, toKey) < 0) {
                consumer.acceptChange(
                        Arrays.copyOfRange(keys.getArray(), keyOffsets[index], keyOffsets[index + 1]),
                        setFlags.get(index));
            }
        }
    }

    static void writeEntry(ByteWriter writer, byte[] bytes, int keyOffset, int keyLength, boolean isSet) {
        Entries.writeKey(writer, bytes, keyOffset, keyLength);
        if (isSet) {
            Entries.writeCell(writer, bytes, 0, 0, State.NO_EXPIRY);
        } else {
            Entries.writeAbsentCell(writer);
        }
    }

    private int appendChange(int shard, byte[] timerKey) {
        if (changeCount == shards.length) {
            shards = Arrays.copyOf(shards, 2 * changeCount);
            keyOffsets = Arrays.copyOf(keyOffsets, 2 * changeCount + 1);
        }
        keys.writeBytes(timerKey);
        shards[changeCount] = shard;
        keyOffsets[changeCount + 1] = keys.getSize();
        return changeCount++;
    }

    private int compareKey(int index, byte[] key) {
        return Arrays.compareUnsigned(keys.getArray(), keyOffsets[index], keyOffsets[index + 1], key, 0, key.length);
    }
}
