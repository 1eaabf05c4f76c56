package io.keylane.store.lsm.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.key.KeyHasher;
import io.keylane.store.lsm.core.CacheVersion;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.memory.EntryCache;
import io.keylane.store.memory.PagePool;
import io.keylane.store.run.LookupGroup;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CachedLookupsTest {
    private static final int POOL_BYTES = 4096;

    /** Between a lookup's reads of the version and the view, a memtable may be removed without updating the cache. */
    @ParameterizedTest
    @CsvSource({"1, true", "0, false", "2, false"})
    void readsCachedCellOnlyIfShardStillHasItsOwner(int currentOwner, boolean expectsHit) {
        KeyHasher hasher = new KeyHasher(1);
        PagePool pool = new PagePool(POOL_BYTES, 1024, Runnable::run);
        EntryCache cache = new EntryCache(pool, hasher);
        assertThat(cache.tryLimitSize(POOL_BYTES)).isTrue();

        LookupGroup keys = new LookupGroup();
        keys.keyCount = 1;
        keys.keyBytes = new byte[] {7};
        keys.keyLengths[0] = 1;
        keys.hashes[0] = hasher.hashKey(keys.keyBytes, 0, 1);
        CacheVersion lookupVersion = new CacheVersion(1);
        cache.addCell(lookupVersion.owner, keys.hashes[0], keys.keyBytes, 0, 1, new byte[1], 0, 1);

        Shard shard = new Shard(0);
        shard.cacheVersion = new CacheVersion(currentOwner);
        new CachedLookups().readCells(cache, keys, new Shard[] {shard}, new CacheVersion[] {lookupVersion});
        pool.close();

        assertThat(keys.hasCell(0)).isEqualTo(expectsHit);
    }
}
