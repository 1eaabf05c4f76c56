package io.keylane.store.lsm;

import io.keylane.store.ShardPosition;
import io.keylane.store.memtable.ChunkPool;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.memtable.ParsedSegment;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The memtables of all shards, within one budget. When it is nearly used up, the oldest memtable is sealed and queued
 * for flushing. Shards thus flush in turn: the load is even, and a memtable reaches twice the average size.
 *
 * <p>Callers hold the {@link StoreLock}.
 */
final class WriteBuffer {
    /** A memtable that takes no more writes. {@code snapshots} wait for its run. */
    record SealedMemtable(Shard shard, Memtable memtable, ShardPosition position, List<RunSnapshot> snapshots) {}

    private final StoreContext context;
    private final StoreLock lock;
    private final ChunkPool chunks;

    /** The shards that have an active memtable, oldest first. */
    private final Set<Shard> activeShards = new LinkedHashSet<>();

    private final Deque<SealedMemtable> flushQueue = new ArrayDeque<>();
    private final Counter stallSeconds;
    private long activeBytes;
    private long sealedBytes;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    WriteBuffer(StoreContext context) {
        this.context = context;
        lock = context.lock();
        chunks = context.budget().createChunkPool();
        stallSeconds = context.meters().counter("keylane.store.write.stall.seconds");
    }

    /** Overlaps the cache misses that appends to these shards would take one after another. Needs no lock. */
    void prefetchMemtables(long[] shardIds) {
        Memtable[] memtables = new Memtable[shardIds.length];
        int count = 0;
        for (long shardId : shardIds) {
            Shard shard = context.shards().findShard(shardId);
            Memtable memtable = shard == null ? null : shard.activeMemtable;
            if (memtable != null) {
                memtables[count++] = memtable;
            }
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += memtables[index].prefetchIndexHeader();
        }
        for (int index = 0; index < count; index++) {
            sum += memtables[index].prefetchTails();
        }
        for (int index = 0; index < count; index++) {
            sum += memtables[index].prefetchChunkHeaders();
        }
        prefetchSink = sum;
    }

    /** Waits while the budget is exceeded, so the memtables exceed it by at most one segment. */
    void appendSegment(Shard shard, ShardPosition position, byte[] entries, ParsedSegment segment) {
        while (!makeRoom()) {
            long startNanos = System.nanoTime();
            long awaitedBytes = sealedBytes;
            lock.waitUntil(() -> sealedBytes < awaitedBytes);
            stallSeconds.increment((System.nanoTime() - startNanos) / 1e9);
        }
        Memtable memtable = getActiveMemtable(shard);
        long previousBytes = memtable.getMemoryBytes();
        memtable.appendSegment(entries, segment);
        shard.position = position;
        activeBytes += memtable.getMemoryBytes() - previousBytes;
        if (memtable.getMemoryBytes() > context.budget().getMaxShardMemtableBytes()) {
            sealMemtable(shard);
        }
    }

    /** Seals memtables until an eighth of the budget is left for flushes in progress. Returns whether a write fits. */
    private boolean makeRoom() {
        long maxBytes = getMaxBytes();
        while (activeBytes > maxBytes - maxBytes / 8) {
            sealMemtable(activeShards.iterator().next());
        }
        chunks.limitFreeBytes(maxBytes - getMemoryBytes());
        return getMemoryBytes() <= maxBytes;
    }

    private long getMaxBytes() {
        return context.budget().getMaxMemtableBytes(context.runs().getReservedBytes());
    }

    private Memtable getActiveMemtable(Shard shard) {
        Memtable memtable = shard.activeMemtable;
        if (memtable == null) {
            // After all shards were sealed together, their new indexes would not fit beside the unflushed memtables.
            boolean isFlushBehind = sealedBytes > getMaxBytes() / 16;
            memtable = new Memtable(chunks, isFlushBehind ? 0 : shard.previousEntryCount);
            shard.activeMemtable = memtable;
            shard.view = shard.view.addMemtable(memtable);
            activeShards.add(shard);
            activeBytes += memtable.getMemoryBytes();
        }
        return memtable;
    }

    /** Queues the shard's active memtable, if it has one. */
    void sealMemtable(Shard shard) {
        if (shard.activeMemtable != null) {
            sealMemtable(shard, List.of());
        }
    }

    /** Queues the shard's active memtable, or an empty one, whose flush will complete {@code snapshots}. */
    void sealMemtable(Shard shard, List<RunSnapshot> snapshots) {
        Memtable memtable = getActiveMemtable(shard);
        shard.activeMemtable = null;
        shard.previousEntryCount = memtable.getEntryCount();
        shard.isRarelyRead = CompactionPolicy.isRarelyRead(shard.readCount, shard.previousEntryCount);
        shard.readCount = 0;
        activeShards.remove(shard);
        activeBytes -= memtable.getMemoryBytes();
        sealedBytes += memtable.getMemoryBytes();
        flushQueue.add(new SealedMemtable(shard, memtable, shard.position, snapshots));
    }

    void sealAllMemtables() {
        List.copyOf(activeShards).forEach(this::sealMemtable);
    }

    /** Returns the oldest sealed memtable whose shard may get another run. It stays queued until it is flushed. */
    @Nullable
    SealedMemtable findFlushableMemtable() {
        for (SealedMemtable sealed : flushQueue) {
            Shard shard = sealed.shard();
            if (shard.view.runs().length < CompactionPolicy.MAX_RUN_COUNT || shard.corruption != null) {
                // A corruption that is found during this loop must not let a memtable overtake an older one.
                Memtable[] memtables = shard.view.memtables();
                if (memtables[memtables.length - 1] == sealed.memtable()) {
                    return sealed;
                }
            }
        }
        return null;
    }

    /** Returns the number of memtables that have been sealed but not flushed. */
    int getSealedCount() {
        return flushQueue.size();
    }

    void removeFlushedMemtable(SealedMemtable sealed) {
        flushQueue.remove(sealed);
        sealedBytes -= sealed.memtable().getMemoryBytes();
        chunks.limitFreeBytes(getMaxBytes() - getMemoryBytes());
    }

    long getMemoryBytes() {
        return activeBytes + sealedBytes;
    }
}
