package io.keylane.engine.keyed;

import io.keylane.engine.client.StateClient;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One remote read, shared by all pending invocations that requested the entry while it was not cached. Its cell is the
 * entry's value unless the cache has the entry, which a write since then keeps there for as long as this fetch lives.
 */
final class Fetch implements StateClient.Read {
    final byte[] key;
    final int hash;
    int referenceCount;

    /** The last of the reads that wait for the cell. */
    @Nullable
    StateRead<?> lastWaiter;

    byte @Nullable [] cellArray;
    int cellOffset;
    int cellLength;

    private final int shard;
    private final StateLoader loader;

    Fetch(StateLoader loader, int shard, byte[] key, int hash) {
        this.loader = loader;
        this.shard = shard;
        this.key = key;
        this.hash = hash;
    }

    @Override
    public int getShard() {
        return shard;
    }

    @Override
    public byte[] getKey() {
        return key;
    }

    @Override
    public void handleCell(byte[] array, int offset, int length) {
        cellArray = array;
        cellOffset = offset;
        cellLength = length;
        loader.completeFetch(this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Fetch fetch && Arrays.equals(key, fetch.key);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
