package io.keylane.store.lsm.core;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The shards of a store. Changes hold the {@link StoreLock}. */
public final class ShardTable {
    private final Shard emptyShard = new Shard(-1);

    /** Copied on write, so that readers take no lock. */
    @SuppressWarnings("NonApiType") // Only the implementation class has a typed clone().
    private volatile Long2ObjectOpenHashMap<Shard> shards = new Long2ObjectOpenHashMap<>();

    /** A direct-mapped cache. A job's shards have consecutive ids, so they share few cache lines here. */
    private volatile @Nullable Shard[] shardsBySlot = new Shard[1];

    @Nullable
    public Shard findShard(long id) {
        @Nullable Shard[] cache = shardsBySlot;
        Shard shard = cache[getSlot(id, cache)];
        return shard != null && shard.id == id ? shard : shards.get(id);
    }

    /** Finds the shards of {@code ids[start..start + count)} together, so that their cache misses overlap. A missing one is empty. */
    public Shard[] findShards(long[] ids, int start, int count) {
        @Nullable Shard[] cache = shardsBySlot;
        Shard[] results = new Shard[count];
        for (int index = 0; index < count; index++) {
            results[index] = Objects.requireNonNullElse(cache[getSlot(ids[start + index], cache)], emptyShard);
        }
        for (int index = 0; index < count; index++) {
            if (results[index].id != ids[start + index]) {
                results[index] = Objects.requireNonNullElse(findShard(ids[start + index]), emptyShard);
            }
        }
        return results;
    }

    private static int getSlot(long id, @Nullable Shard[] cache) {
        return ((int) id + HashCommon.mix((int) (id >>> Integer.SIZE))) & (cache.length - 1);
    }

    @SuppressWarnings("NonApiType")
    private void publishShards(Long2ObjectOpenHashMap<Shard> newShards) {
        @Nullable Shard[] cache = new Shard[HashCommon.nextPowerOfTwo(2 * newShards.size() + 1)];
        newShards.values().forEach(shard -> cache[getSlot(shard.id, cache)] = shard);
        shards = newShards;
        shardsBySlot = cache;
    }

    public int getShardCount() {
        return shards.size();
    }

    public List<Shard> listShards() {
        return new ArrayList<>(shards.values());
    }

    public Shard getOrCreateShard(long id) {
        Shard shard = findShard(id);
        if (shard == null) {
            shard = new Shard(id);
            var newShards = shards.clone();
            newShards.put(id, shard);
            publishShards(newShards);
        }
        return shard;
    }

    public void removeShard(Shard shard) {
        var newShards = shards.clone();
        newShards.remove(shard.id);
        publishShards(newShards);
        shard.isDeleted = true;
    }
}
