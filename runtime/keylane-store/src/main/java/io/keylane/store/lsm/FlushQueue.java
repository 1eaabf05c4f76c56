package io.keylane.store.lsm;

import io.keylane.store.ShardPosition;
import io.keylane.store.memtable.Memtable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sealed memtables, until runs replace them. Callers hold the {@link StoreLock}. */
final class FlushQueue {
    /** A memtable that takes no more writes. {@code snapshots} wait for its run. */
    record SealedMemtable(Shard shard, Memtable memtable, ShardPosition position, List<RunSnapshot> snapshots) {
        /** A shard's memtables become runs in order. */
        boolean isOldest() {
            Memtable[] memtables = shard.view.memtables();
            return memtables[memtables.length - 1] == memtable;
        }
    }

    private final Deque<SealedMemtable> queuedMemtables = new ArrayDeque<>();
    private long queuedBytes;

    void queueMemtable(SealedMemtable sealedMemtable) {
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

    void removeMemtable(SealedMemtable sealedMemtable) {
        if (queuedMemtables.remove(sealedMemtable)) {
            queuedBytes -= sealedMemtable.memtable().getMemoryBytes();
        }
    }

    int getQueuedCount() {
        return queuedMemtables.size();
    }

    long getMemoryBytes() {
        return queuedBytes;
    }
}
