package io.keylane.store.lsm;

import io.keylane.store.memory.EntryCache;

/** The time between two seals of a shard, and the number under which the entry cache holds its entries meanwhile. */
final class CacheVersion {
    static final CacheVersion UNCACHED = new CacheVersion(EntryCache.NO_OWNER);

    final int owner;

    CacheVersion(int owner) {
        this.owner = owner;
    }
}
