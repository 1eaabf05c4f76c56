package io.keylane.engine.timer;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.format.Entries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * The timers that one epoch set or deleted. Changes are appended one at a time and sorted in bulk, because a sorted
 * structure that is touched rarely is never in the processor's cache.
 */
public final class TimerChanges {
    /** Bounds the memory of changes that repeat each other. */
    private static final int MAX_UNSORTED_COUNT = 8192;

    private record Change(int shard, byte[] timerKey, boolean isSet) {}

    final long epoch;
    private final List<Change> unsortedChanges = new ArrayList<>();
    private final Map<Integer, TreeMap<byte[], Boolean>> changesByShard = new HashMap<>();
    private long byteCount;

    TimerChanges(long epoch) {
        this.epoch = epoch;
    }

    public void recordChange(int shard, byte[] timerKey, boolean isSet) {
        unsortedChanges.add(new Change(shard, timerKey, isSet));
        byteCount += ShardTimers.getByteCount(timerKey);
        if (unsortedChanges.size() == MAX_UNSORTED_COUNT) {
            sortChanges();
        }
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Appends the last change of each timer as an entry to the writer of its shard. Returns their number. */
    public int writeEntries(IntFunction<ByteWriter> shardWriters) {
        sortChanges();
        int entryCount = 0;
        for (Map.Entry<Integer, TreeMap<byte[], Boolean>> shard : changesByShard.entrySet()) {
            ByteWriter writer = shardWriters.apply(shard.getKey());
            shard.getValue().forEach((timerKey, isSet) -> writeEntry(writer, timerKey, isSet));
            entryCount += shard.getValue().size();
        }
        return entryCount;
    }

    /** Returns whether each changed timer of {@code shard} in {@code [fromKey, toKey)} is set. */
    Map<byte[], Boolean> getChanges(int shard, byte[] fromKey, byte[] toKey) {
        sortChanges();
        TreeMap<byte[], Boolean> changes = changesByShard.get(shard);
        return changes == null ? Map.of() : changes.subMap(fromKey, toKey);
    }

    static void writeEntry(ByteWriter writer, byte[] timerKey, boolean isSet) {
        Entries.writeKey(writer, timerKey, 0, timerKey.length);
        if (isSet) {
            Entries.writeCell(writer, timerKey, 0, 0, State.NO_EXPIRY);
        } else {
            Entries.writeAbsentCell(writer);
        }
    }

    private void sortChanges() {
        for (Change change : unsortedChanges) {
            TreeMap<byte[], Boolean> changes =
                    changesByShard.computeIfAbsent(change.shard(), unused -> new TreeMap<>(Arrays::compareUnsigned));
            if (changes.put(change.timerKey(), change.isSet()) != null) {
                byteCount -= ShardTimers.getByteCount(change.timerKey());
            }
        }
        unsortedChanges.clear();
    }
}
