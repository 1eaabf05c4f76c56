package io.keylane.store.lsm;

import io.keylane.store.ShardPosition;
import io.keylane.store.memtable.Memtable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sealed memtables, until runs replace them. Each is either queued for this store's flush, or waits for the copy of
 * another replica's run. Callers hold the {@link StoreLock}.
 */
final class FlushQueue {
    /** A memtable that takes no more writes. {@code snapshots} wait for its run. */
    record SealedMemtable(
            Shard shard, Memtable memtable, ShardPosition position, List<RunSnapshot> snapshots, long sealNanos) {
        /** A shard's memtables become runs in order. */
        boolean isOldest() {
            Memtable[] memtables = shard.view.memtables();
            return memtables[memtables.length - 1] == memtable;
        }
    }

    private final Deque<SealedMemtable> queuedMemtables = new ArrayDeque<>();
    private final Deque<SealedMemtable> waitingMemtables = new ArrayDeque<>();
    private long queuedBytes;
    private long waitingBytes;

    /** Also queues the shard's waiting memtables, which are older. */
    void queueMemtable(SealedMemtable sealedMemtable) {
        stopWaiting(sealedMemtable.shard());
        addQueuedMemtable(sealedMemtable);
    }

    void waitForCopy(SealedMemtable sealedMemtable) {
        waitingMemtables.add(sealedMemtable);
        waitingBytes += sealedMemtable.memtable().getMemoryBytes();
    }

    void stopWaiting(Shard shard) {
        stopWaiting(sealedMemtable -> sealedMemtable.shard() == shard);
    }

    /** Queues the waiting memtables that match. */
    void stopWaiting(Predicate<SealedMemtable> selector) {
        for (SealedMemtable sealedMemtable :
                waitingMemtables.stream().filter(selector).toList()) {
            removeMemtable(sealedMemtable);
            addQueuedMemtable(sealedMemtable);
        }
    }

    private void addQueuedMemtable(SealedMemtable sealedMemtable) {
        queuedMemtables.add(sealedMemtable);
        queuedBytes += sealedMemtable.memtable().getMemoryBytes();
    }

    /** Returns the oldest queued memtable that no task flushes and whose shard may get another run. It stays queued until it is flushed. */
    @Nullable
    SealedMemtable findFlushableMemtable() {
        for (SealedMemtable sealedMemtable : queuedMemtables) {
            Shard shard = sealedMemtable.shard();
            if ((shard.view.runs().length < CompactionPolicy.MAX_RUN_COUNT || shard.corruption != null)
                    && !shard.isFlushing
                    && sealedMemtable.isOldest()) {
                return sealedMemtable;
            }
        }
        return null;
    }

    /** Returns the shard's oldest memtable if it waits for a copy. */
    @Nullable
    SealedMemtable findWaitingMemtable(Shard shard) {
        return waitingMemtables.stream()
                .filter(sealedMemtable -> sealedMemtable.shard() == shard && sealedMemtable.isOldest())
                .findFirst()
                .orElse(null);
    }

    /** Oldest first. */
    List<Shard> listWaitingShards() {
        return waitingMemtables.stream().map(SealedMemtable::shard).toList();
    }

    void removeMemtable(SealedMemtable sealedMemtable) {
        if (waitingMemtables.remove(sealedMemtable)) {
            waitingBytes -= sealedMemtable.memtable().getMemoryBytes();
        } else if (queuedMemtables.remove(sealedMemtable)) {
            queuedBytes -= sealedMemtable.memtable().getMemoryBytes();
        }
    }

    int getQueuedCount() {
        return queuedMemtables.size();
    }

    long getWaitingBytes() {
        return waitingBytes;
    }

    long getMemoryBytes() {
        return queuedBytes + waitingBytes;
    }
}
