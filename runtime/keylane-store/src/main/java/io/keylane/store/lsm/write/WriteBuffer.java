package io.keylane.store.lsm.write;

import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardPosition;
import io.keylane.store.lsm.compaction.CompactionPolicy;
import io.keylane.store.lsm.core.CacheVersion;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.core.StoreLock;
import io.keylane.store.lsm.write.FlushQueue.SealedMemtable;
import io.keylane.store.memory.EntryCache;
import io.keylane.store.memtable.ChunkPool;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.memtable.ParsedSegment;
import io.micrometer.core.instrument.Counter;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The memtables of all shards, within one budget. When it is nearly used up, the oldest memtable becomes due. Shards
 * thus flush in turn: the load is even, and a memtable reaches twice the average size.
 *
 * <p>A due memtable is sealed at once, or at the epoch that the shard's replicas agree on. When memory or time runs
 * out, the store does not wait for that epoch. Callers hold the {@link StoreLock}.
 */
public final class WriteBuffer {
    /** If metadata leaves less, memtables take burst memory, because the fixed cost of smaller flushes would stall writes. */
    private static final long MIN_BYTES_PER_SHARD = 32 << 10;

    private static final int MIN_CACHED_SHARD_READ_COUNT = 4;

    private final StoreContext context;
    private final StoreLock lock;
    private final ChunkPool chunks;
    private final FlushQueue flushQueue = new FlushQueue();

    /** The shards whose active memtable is not due, and those whose is, oldest first. */
    private final Set<Shard> growingShards = new LinkedHashSet<>();

    private final Set<Shard> dueShards = new LinkedHashSet<>();

    /** The due shards that {@link #takeDueShards} has not returned and that have no seal epoch. */
    private final Set<Shard> unannouncedShards = new LinkedHashSet<>();

    private final Counter stallSeconds;
    private long growingBytes;
    private long dueBytes;
    private int lastCacheOwner = EntryCache.NO_OWNER;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public WriteBuffer(StoreContext context) {
        this.context = context;
        lock = context.lock();
        chunks = context.budget().createChunkPool(context.readEpochs()::runAfterCurrentReads);
        stallSeconds = context.meters().counter("keylane.store.write.stall.seconds");
    }

    FlushQueue getFlushQueue() {
        return flushQueue;
    }

    /** Overlaps the cache misses that appends to these shards would take one after another. Needs no lock. */
    public void prefetchMemtables(long[] shardIds) {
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
            sum += memtables[index].prefetchTail();
        }
        prefetchSink = sum;
    }

    /** Waits while the budget is exceeded, so the memtables exceed it by at most one segment. */
    public void appendSegment(Shard shard, ShardPosition position, byte[] entries, ParsedSegment segment) {
        if (entries.length == 0 && changesOnlyPosition(shard, position)) {
            shard.advancePosition(position, false);
            return;
        }
        while (!reserveMemory()) {
            long startNanos = context.runtime().getNanos();
            long awaitedBytes = flushQueue.getMemoryBytes();
            lock.waitUntil(() -> flushQueue.getMemoryBytes() < awaitedBytes);
            stallSeconds.increment((context.runtime().getNanos() - startNanos) / 1e9);
        }
        if (position.watermark() < shard.position.watermark()) {
            preserveReclamation(shard);
        }
        Memtable memtable = getActiveMemtable(shard);
        long previousBytes = memtable.getMemoryBytes();
        memtable.appendSegment(entries, segment);
        shard.advancePosition(position, entries.length > 0);
        long memoryBytes = memtable.getMemoryBytes();
        addActiveBytes(shard, memoryBytes - previousBytes);
        long maxShardBytes = context.budget().getMaxShardMemtableBytes();
        if (position.checkpoint().epoch() == shard.sealEpoch || memoryBytes > maxShardBytes) {
            sealMemtable(shard);
        } else if (memoryBytes > maxShardBytes - maxShardBytes / 4) {
            requestSeal(shard);
        }
    }

    private static boolean changesOnlyPosition(Shard shard, ShardPosition emptySegmentPosition) {
        return shard.activeMemtable != null
                && emptySegmentPosition.watermark() >= shard.position.watermark()
                && emptySegmentPosition.checkpoint().epoch() != shard.sealEpoch;
    }

    /** Keeps the entries deleted that are expired at the shard's watermark, which is about to decrease. */
    private void preserveReclamation(Shard shard) {
        sealMemtable(shard);
        shard.cacheVersion = CacheVersion.UNCACHED;
    }

    private void addActiveBytes(Shard shard, long byteCount) {
        if (shard.isDue) {
            dueBytes += byteCount;
        } else {
            growingBytes += byteCount;
        }
    }

    /** Keeps a sixteenth of the budget for due memtables, and one for sealed ones. Returns whether a write fits. */
    private boolean reserveMemory() {
        long maxBytes = getMaxBytes();
        long burstBytes = getBurstBytes(maxBytes);
        long activeBytes = maxBytes - maxBytes / 16;
        while (growingBytes > activeBytes - Math.max(0, maxBytes / 16 - burstBytes / 3)) {
            requestSeal(growingShards.iterator().next());
        }
        // A flush that must queue frees memory no sooner than one at the agreed epoch.
        while (growingBytes + dueBytes > activeBytes + burstBytes / 3 * 2
                && flushQueue.getQueuedCount() < Flusher.TASK_COUNT) {
            sealMemtable(dueShards.iterator().next());
        }
        limitFreeChunks(maxBytes);
        return getMemoryBytes() <= maxBytes + burstBytes;
    }

    private void limitFreeChunks(long maxBytes) {
        chunks.limitFreeBytes(maxBytes + getBurstBytes(maxBytes) / 2 - getMemoryBytes());
    }

    private long getMaxBytes() {
        long minBytes = Math.min(
                context.budget().burstBytes() / 2,
                MIN_BYTES_PER_SHARD * context.shards().getShardCount());
        return Math.max(minBytes, getBudgetBytes());
    }

    private long getBudgetBytes() {
        return context.budget().getMaxMemtableBytes(context.runs().getReservedBytes());
    }

    /** Returns what {@code maxBytes} leaves of the burst memory. */
    private long getBurstBytes(long maxBytes) {
        long burstBytes = context.budget().burstBytes();
        return burstBytes - Math.max(0, Math.min(burstBytes / 2, maxBytes - getBudgetBytes()));
    }

    private Memtable getActiveMemtable(Shard shard) {
        Memtable memtable = shard.activeMemtable;
        if (memtable == null) {
            // After all shards were sealed together, their new indexes would not fit beside the unflushed memtables.
            boolean isFlushBehind = flushQueue.getMemoryBytes() > getMaxBytes() / 4;
            memtable = new Memtable(chunks, isFlushBehind ? 0 : shard.previousEntryCount);
            shard.activeMemtable = memtable;
            shard.view = shard.view.addMemtable(memtable);
            growingShards.add(shard);
            growingBytes += memtable.getMemoryBytes();
        }
        return memtable;
    }

    /** Makes the shard's active memtable due, if it has one. */
    public void requestSeal(Shard shard) {
        if (shard.activeMemtable == null || shard.isDue) {
            return;
        }
        if (context.getRole(shard) == Role.INDEPENDENT || shard.position.equals(ShardPosition.INITIAL)) {
            sealMemtable(shard);
        } else {
            markDue(shard);
            unannouncedShards.add(shard);
        }
    }

    private void markDue(Shard shard) {
        if (!shard.isDue) {
            long memoryBytes = getActiveMemtable(shard).getMemoryBytes();
            growingShards.remove(shard);
            growingBytes -= memoryBytes;
            dueShards.add(shard);
            dueBytes += memoryBytes;
            shard.isDue = true;
            shard.dueNanos = context.runtime().getNanos();
        }
    }

    public long[] takeDueShards() {
        long[] shardIds =
                unannouncedShards.stream().mapToLong(shard -> shard.id).toArray();
        unannouncedShards.clear();
        return shardIds;
    }

    /** Ignores a notice that a later seal has made obsolete. */
    public void scheduleSeal(Shard shard, long decisionEpoch, long sealEpoch) {
        long epoch = shard.position.checkpoint().epoch();
        if (shard.sealedPosition.checkpoint().epoch() > decisionEpoch || shard.position.equals(ShardPosition.INITIAL)) {
            return;
        }
        markDue(shard);
        unannouncedShards.remove(shard);
        shard.sealEpoch = Math.min(shard.sealEpoch, sealEpoch);
        if (epoch >= shard.sealEpoch) {
            sealMemtable(shard);
        }
    }

    public void expireWaits(long maxWaitNanos) {
        long oldestNanos = context.runtime().getNanos() - maxWaitNanos;
        dueShards.stream()
                .filter(shard -> shard.dueNanos - oldestNanos < 0)
                .toList()
                .forEach(this::sealMemtable);
    }

    /** Queues the shard's active memtable, if it has one. */
    public void sealMemtable(Shard shard) {
        if (shard.activeMemtable != null) {
            sealMemtable(shard, () -> {});
        }
    }

    /** Queues the shard's active memtable, or an empty one, whose flush will run {@code onFlushed}. */
    public void sealMemtable(Shard shard, Runnable onFlushed) {
        // This release wakes a flush task, which that of an append would not.
        try (var unused = lock.acquire()) {
            flushQueue.queueMemtable(detachMemtable(shard, onFlushed));
        }
    }

    /** Moves a shard without memtables to {@code position}, and returns an empty one for a finished run to replace at once. */
    SealedMemtable skipMemtable(Shard shard, ShardPosition position) {
        // No flush will update the cached entries.
        shard.cacheVersion = CacheVersion.UNCACHED;
        shard.advancePosition(position, true);
        return detachMemtable(shard, () -> {});
    }

    private SealedMemtable detachMemtable(Shard shard, Runnable onFlushed) {
        Memtable memtable = getActiveMemtable(shard);
        addActiveBytes(shard, -memtable.getMemoryBytes());
        growingShards.remove(shard);
        dueShards.remove(shard);
        unannouncedShards.remove(shard);
        shard.activeMemtable = null;
        shard.isDue = false;
        shard.sealEpoch = Shard.NO_EPOCH;
        shard.sealedPosition = shard.position;
        memtable.setReclaimedExpiry(shard.position.watermark());
        shard.previousEntryCount = memtable.getEntryCount();
        shard.isRarelyRead = CompactionPolicy.isRarelyRead(shard.readCount, shard.previousEntryCount);
        shard.readCount = 0;
        renewCacheVersion(shard);
        return new SealedMemtable(shard, memtable, shard.position, shard.idleSince, onFlushed);
    }

    private void renewCacheVersion(Shard shard) {
        int owner = shard.cacheVersion.owner;
        if (shard.isRarelyRead && context.getRole(shard) == Role.CONSUMER) {
            shard.cacheVersion = CacheVersion.UNCACHED;
        } else if (owner != EntryCache.NO_OWNER) {
            shard.cacheVersion = new CacheVersion(owner);
        }
    }

    /** Starts to cache the entries of a shard that gets more than hedged reads. */
    public void startCachingIfOftenRead(Shard shard) {
        int writeCount = shard.activeMemtable == null ? 0 : shard.activeMemtable.getEntryCount();
        if (shard.cacheVersion.owner == EntryCache.NO_OWNER
                && shard.readCount >= MIN_CACHED_SHARD_READ_COUNT
                && !CompactionPolicy.isRarelyRead(shard.readCount, writeCount)
                && lastCacheOwner < Integer.MAX_VALUE) {
            shard.cacheVersion = new CacheVersion(++lastCacheOwner);
        }
    }

    /** Returns a condition that is true once the shard's current memtables are in runs. */
    public BooleanSupplier startFlush(Shard shard) {
        sealMemtable(shard);
        // A wait releases the lock, and a write or a seal notice then starts a memtable that nothing has sealed.
        List<Memtable> memtables = List.of(shard.view.memtables());
        return () -> Arrays.stream(shard.view.memtables()).noneMatch(memtables::contains);
    }

    void sealAllMemtables() {

        List.copyOf(dueShards).forEach(this::sealMemtable);
        List.copyOf(growingShards).forEach(this::sealMemtable);
    }

    /** Drops a memtable that its shard's view no longer has. */
    void removeFlushedMemtable(SealedMemtable sealedMemtable) {
        flushQueue.removeMemtable(sealedMemtable);
        limitFreeChunks(getMaxBytes());
    }

    public long getMemoryBytes() {
        return growingBytes + dueBytes + flushQueue.getMemoryBytes();
    }
}
