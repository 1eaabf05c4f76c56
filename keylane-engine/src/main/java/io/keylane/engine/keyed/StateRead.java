package io.keylane.engine.keyed;

import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.StateFuture;
import io.keylane.engine.cache.StateCache;
import org.jspecify.annotations.Nullable;

/** A requested entry. Its value is resolved when a callback asks for it, so it includes all earlier writes. */
final class StateRead<V> implements StateFuture<V> {
    final Invocation invocation;
    final byte[] key;
    final int hash;

    /** Null if the entry was cached, or written by the invocation itself. */
    @Nullable
    Fetch fetch;

    /** The invocation's own write before the request. */
    byte @Nullable [] ownCell;

    @Nullable
    StateRead<?> previousWaiter;

    @Nullable
    StateRead<?> previousFetchedRead;

    private final StateLoader loader;
    private final Serializer<V> serializer;
    private final int callbackCountAtRequest;

    StateRead(StateLoader loader, Invocation invocation, byte[] key, Serializer<V> serializer) {
        this.loader = loader;
        this.invocation = invocation;
        this.key = key;
        this.serializer = serializer;
        hash = StateCache.hashKey(key, 0, key.length);
        callbackCountAtRequest = invocation.callbackCount;
    }

    @Override
    public @Nullable V get() {
        if (!loader.isRunning(invocation) || invocation.callbackCount == callbackCountAtRequest) {
            throw new IllegalStateException("StateFuture.get() is valid only in a later callback of the record or timer"
                    + " that requested the read: return a callback, or use continueWith");
        }
        return loader.resolveValue(this, serializer);
    }
}
