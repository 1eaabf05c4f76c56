package io.keylane.transfer.editor;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** The storage keys that an {@link ErasureSearch} has found for one erased key. Not thread-safe. */
final class FoundEntries {
    /** The first round finds nearly all, and each once: shard, key length, key. */
    private final ByteWriter firstRoundKeys = new ByteWriter(32);

    private final Map<ByteBuffer, Integer> shardsByLaterKey = new LinkedHashMap<>();

    void addKey(int shard, byte[] storageKey, boolean isFirstRound) {
        if (isFirstRound) {
            firstRoundKeys.writeVarLong(shard);
            firstRoundKeys.writeSizedBytes(storageKey, 0, storageKey.length);
        } else {
            shardsByLaterKey.put(ByteBuffer.wrap(storageKey), shard);
        }
    }

    int estimateBytes() {
        return firstRoundKeys.getSize();
    }

    void clearKeys() {
        firstRoundKeys.truncate(0);
    }

    /** Passes each distinct storage key with its shard to {@code consumer}. */
    void forEachKey(ObjIntConsumer<byte[]> consumer) {
        for (var reader = new ByteReader(firstRoundKeys.getArray(), 0, firstRoundKeys.getSize());
                reader.getRemainingBytes() > 0; ) {
            int shard = reader.readVarInt();
            byte[] storageKey = reader.readSizedBytes();
            if (!shardsByLaterKey.isEmpty()) {
                shardsByLaterKey.remove(ByteBuffer.wrap(storageKey));
            }
            consumer.accept(storageKey, shard);
        }
        shardsByLaterKey.forEach((key, shard) -> {
            byte[] storageKey = new byte[key.remaining()];
            key.get(0, storageKey);
            consumer.accept(storageKey, shard);
        });
    }
}
