package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.StateFuture;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.client.StateClient;
import io.keylane.protocol.format.EntryCursor;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries that invocations request: in their own write set, in the cache or in storage.
 *
 * <p>Thread ownership: the task's loop.
 */
final class StateLoader {
    /** Limits the first reads of an attempt, before the size of values is known. */
    private static final int INITIAL_CELL_BYTES = 16 << 10;

    private static final int CELL_AVERAGE_WEIGHT = 128;

    private final StateCache cache;
    private final StateClient client;
    private final Consumer<Invocation> onReadsComplete;
    private final Map<Fetch, Fetch> fetches = new HashMap<>();
    private final ByteReader cellReader = new ByteReader(new byte[0]);
    private final EntryCursor cell = new EntryCursor();
    private @Nullable Invocation runningInvocation;
    private long scaledAverageCellBytes = INITIAL_CELL_BYTES * CELL_AVERAGE_WEIGHT;
    private long outstandingFetchCount;
    private long fetchedBytes;

    StateLoader(StateCache cache, StateClient client, Consumer<Invocation> onReadsComplete) {
        this.cache = cache;
        this.client = client;
        this.onReadsComplete = onReadsComplete;
    }

    <V> StateFuture<V> requestEntry(
            Invocation invocation, @Nullable WriteSet writeSet, byte[] key, Serializer<V> serializer) {
        StateRead<V> read = new StateRead<>(this, invocation, key, serializer);
        read.ownCell = writeSet == null ? null : writeSet.findCell(key);
        if (read.ownCell == null && !cache.pinEntry(read.hash, key)) {
            joinFetch(read);
        }
        return read;
    }

    private void joinFetch(StateRead<?> read) {
        Invocation invocation = read.invocation;
        Fetch newFetch = new Fetch(this, invocation.key.shard, read.key, read.hash);
        Fetch fetch = fetches.putIfAbsent(newFetch, newFetch);
        if (fetch == null) {
            fetch = newFetch;
            outstandingFetchCount++;
            client.readEntry(fetch);
        }
        fetch.referenceCount++;
        read.fetch = fetch;
        read.previousFetchedRead = invocation.lastFetchedRead;
        invocation.lastFetchedRead = read;
        if (fetch.cellArray == null) {
            read.previousWaiter = fetch.lastWaiter;
            fetch.lastWaiter = read;
            invocation.outstandingReadCount++;
        }
    }

    void completeFetch(Fetch fetch) {
        outstandingFetchCount--;
        fetchedBytes += fetch.cellLength;
        scaledAverageCellBytes += fetch.cellLength - scaledAverageCellBytes / CELL_AVERAGE_WEIGHT;
        for (StateRead<?> read = fetch.lastWaiter; read != null; read = read.previousWaiter) {
            if (--read.invocation.outstandingReadCount == 0) {
                onReadsComplete.accept(read.invocation);
            }
        }
        fetch.lastWaiter = null;
    }

    /** Releases the fetches of a finished invocation, after its writes. An entry that nobody wrote enters the cache. */
    void releaseFetches(Invocation invocation) {
        for (StateRead<?> read = invocation.lastFetchedRead; read != null; read = read.previousFetchedRead) {
            Fetch fetch = Objects.requireNonNull(read.fetch);
            if (--fetch.referenceCount == 0) {
                fetches.remove(fetch);
                fetchedBytes -= fetch.cellLength;
                cache.addCleanEntry(
                        fetch.hash,
                        fetch.getShard(),
                        fetch.key,
                        Objects.requireNonNull(fetch.cellArray),
                        fetch.cellOffset,
                        fetch.cellLength);
            }
        }
    }

    <V> @Nullable V resolveValue(StateRead<V> read, Serializer<V> serializer) {
        if (read.ownCell != null) {
            cellReader.reset(read.ownCell, 0, read.ownCell.length);
        } else if (!cache.findCell(read.hash, read.key, cellReader)) {
            Fetch fetch = Objects.requireNonNull(read.fetch, "A pinned entry was evicted");
            cellReader.reset(Objects.requireNonNull(fetch.cellArray), fetch.cellOffset, fetch.cellLength);
        }
        cell.readCell(cellReader);
        return cell.isLive(read.invocation.watermark)
                ? serializer.read(cellReader.reset(cellReader.getArray(), cell.getValueOffset(), cell.getValueLength()))
                : null;
    }

    void setRunningInvocation(@Nullable Invocation invocation) {
        runningInvocation = invocation;
    }

    boolean isRunning(Invocation invocation) {
        return runningInvocation == invocation;
    }

    /** Returns the size of the fetched cells, with an estimate for those that are outstanding. */
    long getFetchBytes() {
        return fetchedBytes + outstandingFetchCount * (scaledAverageCellBytes / CELL_AVERAGE_WEIGHT);
    }
}
