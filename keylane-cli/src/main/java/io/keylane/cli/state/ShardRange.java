package io.keylane.cli.state;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;

/** The storage keys {@code [fromKey, toKey)} of one shard. An empty {@code toKey} means no upper bound. */
record ShardRange(int shard, byte[] fromKey, byte[] toKey) {
    private static final byte[] EMPTY = {};

    static ShardRange ofShard(int shard) {
        return new ShardRange(shard, EMPTY, EMPTY);
    }

    static ShardRange ofTimers(int shard) {
        return new ShardRange(shard, EMPTY, StorageKeys.getTimerUpperBound(Long.MAX_VALUE));
    }

    /** Returns the range of all entries of one state of {@code key}. */
    static ShardRange ofState(int shard, int stateId, byte[] key) {
        ByteWriter writer = new ByteWriter();
        StorageKeys.writeStatePrefix(writer, stateId, key);
        byte[] prefix = writer.toByteArray();
        // The last byte of the variable-width state id is below 0xff.
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xff) {
            length--;
        }
        byte[] upperBound = Arrays.copyOf(prefix, length);
        upperBound[length - 1]++;
        return new ShardRange(shard, prefix, upperBound);
    }

    /** Returns the part of this range above {@code lastKey}. */
    ShardRange continueAfter(byte[] lastKey) {
        return new ShardRange(shard, Arrays.copyOf(lastKey, lastKey.length + 1), toKey);
    }
}
