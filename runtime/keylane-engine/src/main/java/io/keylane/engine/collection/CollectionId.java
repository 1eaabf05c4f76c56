package io.keylane.engine.collection;

import io.keylane.protocol.format.KeyGroups;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One collection of one key: the entries of a shard whose storage keys share a prefix. */
public final class CollectionId {
    final int shard;
    final byte[] prefix;

    /** A polynomial hash would make numeric keys collide. Processing-time timers have one prefix in all shards. */
    private final int hash;

    public CollectionId(int shard, byte[] prefix) {
        this.shard = shard;
        this.prefix = prefix;
        hash = KeyGroups.hashKey(prefix, 0, prefix.length) + shard;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof CollectionId id && shard == id.shard && Arrays.equals(prefix, id.prefix);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
