package io.keylane.store.lsm.core;

import io.keylane.store.key.KeyHasher;
import io.keylane.store.run.FilterCache;
import io.keylane.store.run.IndexCache;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunGroup;
import io.keylane.store.run.RunLayout;
import io.keylane.store.run.RunSlice;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * All runs that are still referenced, and the memory of their metadata. A run is referenced by its shard until a
 * manifest without it is durable, by snapshots, and by compactions. Thread-safe.
 */
public final class RunRegistry {
    /** An index of 1 to 2 KB that is used once in this many rounds saves as many reads per byte as a busy filter. */
    private static final int INDEX_SWEEP_ROUND_COUNT = 8;

    private final MemoryBudget budget;
    private final KeyHasher hasher;
    private final IndexCache indexes;
    private final FilterCache filters;
    private final ReadEpochs readEpochs;
    private final AtomicLong directoryBytes = new AtomicLong();
    private final AtomicLong dataBytes = new AtomicLong();
    private final AtomicLong overwrittenBytes = new AtomicLong();
    private final Set<Run> allocatedRuns = ConcurrentHashMap.newKeySet();
    private volatile long interleavedFilterBytes;

    RunRegistry(MemoryBudget budget, KeyHasher hasher, IndexCache indexes, ReadEpochs readEpochs) {
        this.hasher = hasher;
        this.budget = budget;
        this.indexes = indexes;
        this.readEpochs = readEpochs;
        filters = new FilterCache(budget.getMaxFilterBytes());
    }

    /** Returns the runs whose extents have not been freed. */
    public Set<Run> copyAllocatedRuns() {
        return new HashSet<>(allocatedRuns);
    }

    public void registerRun(Run run) {
        run.setStoreHasher(hasher);
        allocatedRuns.add(run);
        filters.addRun(run);
        addToTotals(run, 1);
    }

    public void releaseRuns(List<Run> releasedRuns) {
        for (Run run : releasedRuns) {
            if (run.removeReference()) {
                filters.removeRun(run);
                addToTotals(run, -1);
                readEpochs.runAfterCurrentReads(() -> {
                    run.freeExtents();
                    allocatedRuns.remove(run);
                });
            }
        }
    }

    private void addToTotals(Run run, int sign) {
        dataBytes.addAndGet(sign * run.getStatistics().dataBytes());
        overwrittenBytes.addAndGet(sign * run.getStatistics().overwrittenBytes());
        directoryBytes.addAndGet(sign * run.getDirectoryMemoryBytes());
    }

    public RunLayout planLayout(long inputBytes) {
        return budget.planLayout(dataBytes.get(), inputBytes);
    }

    public long getMetadataBytes() {
        return getFilterBytes() + directoryBytes.get() + indexes.getResidentBytes();
    }

    /** Includes room for the filters of a new run, which are registered before those of a merge's inputs are freed. */
    public long getReservedBytes() {
        return getMetadataBytes() + budget.getMaxNewFilterBytes();
    }

    public long getFilterBytes() {
        // The copies were counted up to a round ago. They are at most twice as large as their originals.
        long residentBytes = filters.getResidentBytes();
        return residentBytes + Math.min(interleavedFilterBytes, 2 * residentBytes);
    }

    public int getRunCount() {
        return filters.getRunCount();
    }

    /** Spends spare filter memory on faster queries. {@code groups} are those of all shards' current views. */
    public void interleaveFilters(List<RunGroup> groups) {
        long usedBytes =
                groups.stream().mapToLong(RunGroup::getInterleavedBytes).sum();
        long spareBytes = filters.getSpareBytes();
        for (RunGroup group : groups) {
            long previousBytes = group.getInterleavedBytes();
            group.interleaveIfOftenRead(spareBytes - usedBytes);
            usedBytes += group.getInterleavedBytes() - previousBytes;
        }
        interleavedFilterBytes = usedBytes;
    }

    /** Called once per round. Most indexes belong to shards that other replicas serve. */
    public void evictUnusedIndexes() {
        if (getMetadataBytes() > budget.getMaxRelaxedMetadataBytes()) {
            indexes.evictUnusedIndexes(indexes.getResidentBytes() / INDEX_SWEEP_ROUND_COUNT);
        }
    }

    public FilterCache getFilters() {
        return filters;
    }

    public long getDataBytes() {
        return dataBytes.get();
    }

    public long getOverwrittenBytes() {
        return overwrittenBytes.get();
    }

    public long getOffHeapFilterBytes() {
        return sumOverSlices(RunSlice::getOffHeapFilterBytes);
    }

    public long getOffHeapIndexBytes() {
        return sumOverSlices(RunSlice::getOffHeapIndexBytes);
    }

    public long getCachedTableBytes() {
        return sumOverSlices(RunSlice::getCachedTableBytes);
    }

    private long sumOverSlices(ToLongFunction<RunSlice> function) {
        return allocatedRuns.stream()
                .flatMap(run -> run.getSlices().stream())
                .mapToLong(function)
                .sum();
    }
}
