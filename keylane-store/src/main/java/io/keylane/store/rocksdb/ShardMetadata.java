package io.keylane.store.rocksdb;

import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.ShardPosition;
import java.nio.ByteBuffer;

/** What is written atomically with a shard's entries. A stored initial position marks an unfinished import. */
record ShardMetadata(ShardPosition position, long minExpiry) {
    static final ShardMetadata INITIAL = new ShardMetadata(ShardPosition.INITIAL, State.NO_EXPIRY);

    static ShardMetadata decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        CheckpointId checkpoint = new CheckpointId(buffer.getInt(), buffer.getLong());
        return new ShardMetadata(new ShardPosition(checkpoint, buffer.getLong()), buffer.getLong());
    }

    byte[] encode() {
        return ByteBuffer.allocate(Integer.BYTES + 3 * Long.BYTES)
                .putInt(position.checkpoint().attempt())
                .putLong(position.checkpoint().epoch())
                .putLong(position.watermark())
                .putLong(minExpiry)
                .array();
    }

    boolean hasExpiredEntries() {
        return minExpiry != State.NO_EXPIRY && minExpiry <= position.watermark();
    }
}
