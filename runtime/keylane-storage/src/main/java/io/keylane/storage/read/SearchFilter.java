package io.keylane.storage.read;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.StorageMessage.KeySearch;
import io.keylane.store.StateStore;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.run.BloomFilter;
import java.util.Arrays;
import java.util.BitSet;

/** Tests the key and the map key of each entry against the filter of a {@link KeySearch}. Not thread-safe. */
final class SearchFilter implements StateStore.KeyPredicate {
    private final BitSet keyStateIds = new BitSet();
    private final BitSet mapKeyStateIds = new BitSet();
    private final KeyHasher hasher;
    private final long[] filterWords;
    private final ByteReader reader = new ByteReader(new byte[0]);

    SearchFilter(KeySearch search) {
        Arrays.stream(search.keyStateIds()).forEach(keyStateIds::set);
        Arrays.stream(search.mapKeyStateIds()).forEach(mapKeyStateIds::set);
        hasher = new KeyHasher(search.hashSeed());
        filterWords = search.filterWords();
    }

    @Override
    public boolean testKey(byte[] bytes, int offset, int length) {
        int stateId = StorageKeys.readOwnerId(reader.reset(bytes, offset, length));
        if (stateId < 0) {
            return false;
        }
        int keyLength = reader.readVarInt();
        int keyOffset = reader.skipBytes(keyLength);
        return (keyStateIds.get(stateId) && mayContainKey(bytes, keyOffset, keyLength))
                || (mapKeyStateIds.get(stateId)
                        && mayContainKey(bytes, keyOffset + keyLength, reader.getRemainingBytes()));
    }

    private boolean mayContainKey(byte[] bytes, int offset, int length) {
        return BloomFilter.mayContainHash(filterWords, hasher.hashKey(bytes, offset, length));
    }
}
