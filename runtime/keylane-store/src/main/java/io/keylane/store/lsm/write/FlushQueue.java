package io.keylane.store.lsm.write;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.ShardPosition;
import io.keylane.store.lsm.compaction.CompactionPolicy;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.memtable.Memtable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sealed memtables, until runs replace them. Callers hold the {@code StoreLock}. */
final class FlushQueue {
    /** A memtable that takes no more writes. {@code onFlushed} runs under the lock, when the shard has its run. */
    record SealedMemtable(
            Shard shard, Memtable memtable, ShardPosition position, CheckpointId idleSince, Runnable onFlushed) {
        /** A shard's memtables become runs in order. */
        boolean isOldest() {
            Memtable[] memtables = shard.view.memtables();
            return memtables[memtables.length - 1] == memtable;
        }
    }

    private final Deque<SealedMemtable> queuedMemtables = new ArrayDeque<>();

    /** The shards whose oldest memtable a task is flushing. */
    private final Set<Shard> flushingShards = new HashSet<>();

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
                    && !flushingShards.contains(shard)
                    && sealedMemtable.isOldest()) {
                return sealedMemtable;
            }
        }
        return null;
    }

    /** Keeps other tasks from the shard until {@link #removeMemtable}. */
    void beginFlush(SealedMemtable sealedMemtable) {
        flushingShards.add(sealedMemtable.shard());
    }

    void removeMemtable(SealedMemtable sealedMemtable) {
        if (queuedMemtables.remove(sealedMemtable)) {
            flushingShards.remove(sealedMemtable.shard());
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
