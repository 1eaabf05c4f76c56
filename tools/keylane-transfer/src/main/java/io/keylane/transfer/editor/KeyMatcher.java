package io.keylane.transfer.editor;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.StorageMessage.KeySearch;
import io.keylane.store.run.BloomFilter;
import io.keylane.transfer.editor.ErasedKeys.KeyDigest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the entries of some {@link ErasedKeys} under one catalog. Immutable. */
public final class KeyMatcher {
    private static final int NO_MATCH = -1;
    private static final int[] NO_INDEXES = {};

    private final long hashSeed;
    private final Map<Integer, Map<KeyDigest, Integer>> keyIndexesByStateId = new TreeMap<>();
    private final Map<Integer, Map<KeyDigest, Integer>> mapKeyIndexesByStateId = new TreeMap<>();
    private final LongOpenHashSet filterHashes = new LongOpenHashSet();

    /** Matches the keys with the indexes {@code [startIndex, endIndex)}. */
    public KeyMatcher(ErasedKeys keys, StateCatalog catalog, int startIndex, int endIndex) {
        hashSeed = keys.hashSeed();
        for (ErasedKeys.Target target : keys.targets()) {
            Map<KeyDigest, Integer> indexes = new HashMap<>();
            for (int index = startIndex; index < endIndex; index++) {
                indexes.putIfAbsent(target.digests().get(index), index);
                filterHashes.add(target.digests().get(index).filterHash());
            }
            var indexesByStateId = target.mapState().isEmpty() ? keyIndexesByStateId : mapKeyIndexesByStateId;
            IntStream.range(0, catalog.schemas().size())
                    .filter(stateId -> target.includesState(catalog.schemas().get(stateId)))
                    .forEach(stateId -> indexesByStateId.put(stateId, indexes));
        }
    }

    /** Returns the ascending indexes of the keys that {@code storageKey} has as its key or as its map key. */
    public int[] findKeyIndexes(byte[] storageKey) {
        if (StorageKeys.isInternal(storageKey)) {
            return NO_INDEXES;
        }
        StorageKeys.DecodedKey decoded = StorageKeys.decodeKey(storageKey);
        int keyIndex = findIndex(keyIndexesByStateId.get(decoded.stateId()), decoded.key());
        int mapKeyIndex = findIndex(mapKeyIndexesByStateId.get(decoded.stateId()), decoded.suffix());
        return keyIndex == NO_MATCH && mapKeyIndex == NO_MATCH
                ? NO_INDEXES
                : IntStream.of(keyIndex, mapKeyIndex)
                        .filter(index -> index != NO_MATCH)
                        .sorted()
                        .toArray();
    }

    private int findIndex(@Nullable Map<KeyDigest, Integer> indexes, byte[] key) {
        return indexes == null ? NO_MATCH : indexes.getOrDefault(KeyDigest.computeDigest(hashSeed, key), NO_MATCH);
    }

    /** Returns a search that finds at least the matching entries that have changed after {@code changedAfter}. */
    KeySearch createSearch(CheckpointId changedAfter) {
        return new KeySearch(
                changedAfter,
                keyIndexesByStateId.keySet().stream()
                        .mapToInt(Integer::intValue)
                        .toArray(),
                mapKeyIndexesByStateId.keySet().stream()
                        .mapToInt(Integer::intValue)
                        .toArray(),
                hashSeed,
                BloomFilter.createFilter(new LongArrayList(filterHashes)));
    }
}
