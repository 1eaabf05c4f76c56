package io.keylane.store.lsm;

import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import java.util.List;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import io.keylane.store.StoreException;
import java.util.concurrent.TimeUnit;
/**
 * The shards of a store, and the one lock (this object's monitor) under which they change. No thread does I/O while it
 * holds the lock. A thread that changes what another may wait for calls {@code notifyAll}.
 */
final class ShardTable {
    /** Copied on write, so that readers take no lock. */
    @SuppressWarnings("NonApiType") // Only the implementation class has a typed clone().
    private volatile Long2ObjectOpenHashMap<Shard> shards = new Long2ObjectOpenHashMap<>();

    private volatile @Nullable StoreException stopCause;

    @Nullable Shard findShard(long id) {
        return shards.get(id);
    }

    List<Shard> listShards() {
        return new ArrayList<>(shards.values());
    }

    /** The caller holds the lock. */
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

    synchronized void removeShard(Shard shard) {
        var newShards = shards.clone();
        newShards.remove(shard.id);
        shards = newShards;
        shard.isDeleted = true;
    }

    /** Makes all further changes and waits fail, which also ends the background threads. The first cause holds. */
    synchronized void stop(StoreException cause) {
        if (stopCause == null) {
            stopCause = cause;
        }
        notifyAll();
    }

    boolean isStopped() {
        return stopCause != null;
    }

    void checkRunning() {
        StoreException cause = stopCause;
        if (cause != null) {
            throw new StoreException("The store has stopped: " + cause.getMessage(), cause.isCorruption(), cause);
        }
    }

    /** Evaluates {@code condition} under the lock until it is true. Throws if the store stops first. */
    synchronized void waitUntil(BooleanSupplier condition) {
        waitUntil(condition, Long.MAX_VALUE);
    }

    /** Also returns after {@code timeoutNanos}. An interrupt does not end the wait, and is preserved. */
    synchronized void waitUntil(BooleanSupplier condition, long timeoutNanos) {
        long startNanos = System.nanoTime();
        boolean isInterrupted = false;
        try {
            checkRunning();
            for (long remainingNanos = timeoutNanos; remainingNanos > 0 && !condition.getAsBoolean(); remainingNanos = timeoutNanos - (System.nanoTime() - startNanos)) {
                try {
                    TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
                } catch (InterruptedException e) {
                    isInterrupted = true;
                }
                checkRunning();
            }
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
