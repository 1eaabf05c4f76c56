package io.keylane.store.rocksdb;

import java.nio.ByteBuffer;

/** An entry's key is its shard (8 bytes) and its storage key. A shard's metadata has the key (-1, shard). */
final class RocksDbKeys {
    static final long METADATA_SHARD = -1;

    private RocksDbKeys() {}

    static byte[] encodeKey(long shard, byte[] key, int offset, int length) {
        return ByteBuffer.allocate(Long.BYTES + length)
                .putLong(shard)
                .put(key, offset, length)
                .array();
    }

    static byte[] encodeShardStart(long shard) {
        return ByteBuffer.allocate(Long.BYTES).putLong(shard).array();
    }

    static byte[] encodeMetadataKey(long shard) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(METADATA_SHARD)
                .putLong(shard)
                .array();
    }
}
