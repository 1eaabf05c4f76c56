package io.keylane.store.lsm.read;

import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.CacheVersion;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.memory.EntryCache;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.LookupGroup;

/**
 * The entry cache's part of a batch of lookups, between the memtables and the runs. Each reading thread has its own.
 *
 * <p>Invariant: a cached cell is the newest of its key, unless a memtable of the shard has the key. Four rules keep it:
 *
 * <ul>
 *   <li>A flush updates the cached keys of its memtable before it removes the memtable.
 *   <li>A lookup adds its result only if no memtable was sealed since before it read the shard's view. Otherwise that
 *       memtable may have got the key after the lookup, and have been flushed before the insertion.
 *   <li>A shard that is rarely read, or gets a run without a memtable, loses its owner. That abandons the shard's cached entries,
 *       because no owner number is used twice.
 *   <li>A cached cell expires at the shard's current watermark, so the shard abandons its owner before that decreases.
 * </ul>
 */
public final class CachedLookups {
    private static final int UPDATE_BATCH_SIZE = 64;

    private final int[] missedKeys = new int[LookupGroup.MAX_KEY_COUNT];
    private int missCount;

    /** Finds the cached cells of the keys that have none yet. */
    void readCells(EntryCache cache, LookupGroup keys, Shard[] shards, CacheVersion[] versions) {
        int candidateCount = 0;
        for (int key = 0; key < keys.keyCount; key++) {
            // If the shard has abandoned the owner, the view may lack a memtable that did not update the owner's cells.
            int owner = versions[key].owner;
            if (!keys.hasCell(key) && owner != EntryCache.NO_OWNER && owner == shards[key].cacheVersion.owner) {
                missedKeys[candidateCount++] = key;
            }
        }
        missCount = 0;
        if (candidateCount == 0) {
            return;
        }
        synchronized (cache) {
            cache.prefetchBuckets(keys.hashes, keys.keyCount);
            for (int index = 0; index < candidateCount; index++) {
                int key = missedKeys[index];
                if (cache.readCell(
                        versions[key].owner,
                        keys.hashes[key],
                        keys.keyBytes,
                        keys.keyOffsets[key],
                        keys.keyLengths[key],
                        keys.cells)) {
                    keys.finishCell(key);
                } else {
                    missedKeys[missCount++] = key;
                }
            }
        }
    }

    /** Adds the cells that the runs have given to the misses of {@link #readCells}. */
    void addCells(EntryCache cache, LookupGroup keys, Shard[] shards, CacheVersion[] versions) {
        if (missCount == 0) {
            return;
        }
        synchronized (cache) {
            for (int index = 0; index < missCount; index++) {
                int key = missedKeys[index];
                if (keys.hasCell(key)
                        && (!keys.isInTableCache[key] || shards[key].drawTableCacheSample())
                        && shards[key].cacheVersion == versions[key]) {
                    keys.addToCache(key, cache, versions[key].owner);
                }
            }
        }
    }

    /** Writes a sealed memtable through to the cached keys of its shard. */
    public static void updateCells(StoreContext context, Shard shard, Memtable memtable) {
        // An owner that the shard gets later has no key of this memtable, because lookups find those in the memtable.
        int owner = shard.cacheVersion.owner;
        if (owner == EntryCache.NO_OWNER) {
            return;
        }
        SortedCursor leading = memtable.openCursor(Keys.EMPTY, Keys.EMPTY);
        SortedCursor trailing = memtable.openCursor(Keys.EMPTY, Keys.EMPTY);
        long[] hashes = new long[UPDATE_BATCH_SIZE];
        for (int count = hashes.length; count == hashes.length; ) {
            for (count = 0; count < hashes.length && leading.advance(); count++) {
                hashes[count] =
                        context.hasher().hashKey(leading.getKeyArray(), leading.getKeyOffset(), leading.getKeyLength());
            }
            synchronized (context.cache()) {
                context.cache().prefetchBuckets(hashes, count);
                for (int index = 0; index < count && trailing.advance(); index++) {
                    context.cache().updateCell(owner, hashes[index], trailing);
                }
            }
        }
    }
}
