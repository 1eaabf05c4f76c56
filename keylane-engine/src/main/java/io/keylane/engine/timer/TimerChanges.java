package io.keylane.engine.timer;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.format.Entries;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** The timers that one epoch set (true) or deleted (false), by shard. */
public final class TimerChanges {
    final long epoch;
    final Map<Integer, TreeMap<byte[], Boolean>> changesByShard = new HashMap<>();
    private long byteCount;
    private int changeCount;

    TimerChanges(long epoch) {
        this.epoch = epoch;
    }

    public void recordChange(int shard, byte[] timerKey, boolean isSet) {
        if (changesByShard
                        .computeIfAbsent(shard, unused -> new TreeMap<>(Arrays::compareUnsigned))
                        .put(timerKey, isSet)
                == null) {
            changeCount++;
            byteCount += ShardTimers.getByteCount(timerKey);
        }
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Appends each change as an entry to the writer of its shard. Returns their number. */
    public int writeEntries(IntFunction<ByteWriter> shardWriters) {
        changesByShard.forEach((shard, changes) -> {
            ByteWriter writer = shardWriters.apply(shard);
            changes.forEach((timerKey, isSet) -> {
                Entries.writeKey(writer, timerKey, 0, timerKey.length);
                if (isSet) {
                    Entries.writeCell(writer, timerKey, 0, 0, State.NO_EXPIRY);
                } else {
                    Entries.writeAbsentCell(writer);
                }
            });
        });
        return changeCount;
    }
}
