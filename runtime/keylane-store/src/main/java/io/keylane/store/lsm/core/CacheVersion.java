package io.keylane.store.lsm.core;

import io.keylane.store.memory.EntryCache;

/** The time between two seals of a shard, and the number under which the entry cache holds its entries meanwhile. */
public final class CacheVersion {
    public static final CacheVersion UNCACHED = new CacheVersion(EntryCache.NO_OWNER);

    public final int owner;

    public CacheVersion(int owner) {
        this.owner = owner;
    }
}
