package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The storage keys {@code [fromKey, toKey)} of one shard. An empty {@code toKey} means no upper bound. */
public record ShardRange(int shard, byte[] fromKey, byte[] toKey) {
    private static final byte[] EMPTY = {};

    public static ShardRange ofShard(int shard) {
        return new ShardRange(shard, EMPTY, EMPTY);
    }

    public static List<ShardRange> listShardRanges(int shardCount) {
        return IntStream.range(0, shardCount).mapToObj(ShardRange::ofShard).toList();
    }

    /** Returns the ranges of all timers of a shard. They are ordered by time, not by key. */
    public static List<ShardRange> listTimerRanges(int shard) {
        return List.of(
                new ShardRange(shard, EMPTY, StorageKeys.getTimerUpperBound(Long.MAX_VALUE)),
                ofPrefix(shard, StorageKeys.getProcessingTimerPrefix()));
    }

    /** Returns the range of all entries of one state of {@code key}. */
    public static ShardRange ofState(int shard, int stateId, byte[] key) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeStatePrefix(writer, stateId, key);
        return ofPrefix(shard, writer.toByteArray());
    }

    /** Returns the range of one state's entries of all keys. */
    static ShardRange ofAllKeys(int shard, int stateId) {
        byte[] prefixOfEmptyKey = ofState(shard, stateId, EMPTY).fromKey();
        return ofPrefix(shard, Arrays.copyOf(prefixOfEmptyKey, prefixOfEmptyKey.length - 1));
    }

    /** Returns the part of this range above the last entry of the non-empty {@code page}. */
    public ShardRange continueAfter(byte[] page) {
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(page); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
        }
        byte[] nextKey = new byte[cursor.getKeyLength() + 1];
        System.arraycopy(page, cursor.getKeyOffset(), nextKey, 0, cursor.getKeyLength());
        return new ShardRange(shard, nextKey, toKey);
    }

    private static ShardRange ofPrefix(int shard, byte[] prefix) {
        return new ShardRange(shard, prefix, StorageKeys.getPrefixEnd(prefix));
    }
}
