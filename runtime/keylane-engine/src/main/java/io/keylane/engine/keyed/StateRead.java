package io.keylane.engine.keyed;

import io.keylane.api.state.StateFuture;
import io.keylane.engine.keyed.KeyedOperator.BoundState;
import org.jspecify.annotations.Nullable;

/**
 * A requested entry. Its value is resolved when a callback asks for it, so it includes all earlier writes.
 *
 * <p>A cell from storage is the entry's value unless the cache has the entry or its deleted prefix. A write since the request keeps the entry
 * there until this read's invocation has finished.
 */
final class StateRead<V> implements StateFuture<V> {
    enum Status {
        /** Not yet looked up. */
        REQUESTED,
        CACHED,
        /** The entry was not cached, so {@code fetch} receives its cell. */
        FETCHED,
        /** The entry was not cached, and storage may not have its delete yet. */
        DELETED,
        /** The invocation itself wrote the cell before the request. */
        WRITTEN
    }

    final Invocation invocation;
    final byte[] key;
    final int hash;
    final BoundState<V> state;
    final @Nullable StateRead<?> previousRead;
    Status status = Status.REQUESTED;

    /** Whether the invocation has written an entry with this hash, so that the fetched cell is not worth caching. */
    boolean isOverwritten;

    @Nullable
    FetchBatch fetch;

    int fetchIndex;
    byte @Nullable [] writtenCell;

    private final StateLoader loader;

    private final int callbackCountAtRequest;

    StateRead(StateLoader loader, Invocation invocation, byte[] key, int hash, BoundState<V> state) {
        this.state = state;
        this.loader = loader;
        this.invocation = invocation;
        this.key = key;

        this.hash = hash;

        previousRead = invocation.lastRead;
        callbackCountAtRequest = invocation.callbackCount;
    }

    @Override
    public @Nullable V get() {
        if (!invocation.isCallbackRunning || invocation.callbackCount == callbackCountAtRequest) {
            throw createEarlyAccessException();
        }
        return loader.resolveValue(this);
    }

    /** Returns whether a callback has requested this read. */
    boolean isDependent() {
        return callbackCountAtRequest > 0;
    }

    /** Loads the key and the fetched cell, and returns bits of them. */
    int touchArrays() {
        return key.length + (fetch == null ? 0 : fetch.touchCell(fetchIndex));
    }

    void setFetch(FetchBatch batch, int readIndex) {
        status = Status.FETCHED;
        fetch = batch;
        fetchIndex = readIndex;
    }

    /** Returns whether the invocation's latest body or callback requested this read. */
    boolean isRecent() {
        return callbackCountAtRequest == invocation.callbackCount;
    }

    static IllegalStateException createEarlyAccessException() {
        return new IllegalStateException(
                "StateFuture.get() is valid only in a later callback of the record or timer"
                        + " that requested the read, and not in the handler of emitAsync: return a callback, or use continueWith");
    }
}
