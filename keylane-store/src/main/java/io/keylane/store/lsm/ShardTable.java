package io.keylane.store.lsm;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shards of a store. Changes hold the {@link StoreLock}. */
final class ShardTable {
    /** Copied on write, so that readers take no lock. */
    @SuppressWarnings("NonApiType") // Only the implementation class has a typed clone().
    private volatile Long2ObjectOpenHashMap<Shard> shards = new Long2ObjectOpenHashMap<>();

    @Nullable
    Shard findShard(long id) {
        return shards.get(id);
    }

    List<Shard> listShards() {
        return new ArrayList<>(shards.values());
    }

    Shard getOrCreateShard(long id) {
        Shard shard = shards.get(id);
        if (shard == null) {
            shard = new Shard(id);
            var newShards = shards.clone();
            newShards.put(id, shard);
            shards = newShards;
        }
        return shard;
    }

    void removeShard(Shard shard) {
        var newShards = shards.clone();
        newShards.remove(shard.id);
        shards = newShards;
        shard.isDeleted = true;
    }
}
