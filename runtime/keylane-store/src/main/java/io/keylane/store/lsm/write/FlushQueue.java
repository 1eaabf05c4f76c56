package io.keylane.store.lsm.write;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.ShardPosition;
import io.keylane.store.lsm.compaction.CompactionPolicy;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.memtable.Memtable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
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

    /** The size of each shard's oldest memtable that a task is flushing. */
    private final Map<Shard, Long> flushingBytesByShard = new HashMap<>();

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
                    && !flushingBytesByShard.containsKey(shard)
                    && sealedMemtable.isOldest()) {
                return sealedMemtable;
            }
        }
        return null;
    }

    /** Keeps other tasks from the shard until {@link #removeMemtable}. */
    void beginFlush(SealedMemtable sealedMemtable) {
        flushingBytesByShard.put(
                sealedMemtable.shard(), sealedMemtable.memtable().getMemoryBytes());
    }

    long getFlushingBytes() {
        long byteCount = 0;
        for (long memtableBytes : flushingBytesByShard.values()) {
            byteCount += memtableBytes;
        }
        return byteCount;
    }

    void removeMemtable(SealedMemtable sealedMemtable) {
        if (queuedMemtables.remove(sealedMemtable)) {
            flushingBytesByShard.remove(sealedMemtable.shard());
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
