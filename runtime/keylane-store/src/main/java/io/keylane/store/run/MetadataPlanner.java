package io.keylane.store.run;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides the filter level of each {@link RunSlice}, whether it has a {@link CompactIndex}, and the tables of its {@link TableCache}.
 * Memory goes where it saves
 * the most reads per byte. So a replica that gets only hedges keeps little, and so does a state whose lookups always find
 * their key. Not thread-safe.
 */
public final class MetadataPlanner {
    /**
     * @param runs newest first
     * @param assumedLookupCount is added to each count of {@code demand}, and decides before the first lookups
     */
    public record ShardRuns(Run[] runs, LookupDemand demand, float assumedLookupCount) {}

    /** Memtables make better use of the heap than Bloom filters whose whole budget would save fewer reads per lookup. */
    private static final float MIN_SAVED_READS_PER_LOOKUP = 0.05f;

    /** A key class with fewer samples gets no tables. */
    private static final float MIN_LOOKUP_COUNT = 0.5f;
    /** Hedges alone stay below this, and do not repay the heap memory of the counts. */
    private static final float MIN_INITIAL_LOOKUP_COUNT = 16;

    private final FilterCache filters;
    private final int pageBytes;
    private boolean cachesTables;
    private MemoryAllocation heap = new MemoryAllocation();
    private MemoryAllocation offHeap = new MemoryAllocation();

    public MetadataPlanner(FilterCache filters, int pageBytes) {
        this.filters = filters;
        this.pageBytes = pageBytes;
    }

    /** {@code lookupCount} is the sum of all demand. */
    public void planAllRuns(List<ShardRuns> shards, float lookupCount, long maxOffHeapBytes, boolean newCachesTables) {
        cachesTables = newCachesTables;
        heap = new MemoryAllocation();
        offHeap = new MemoryAllocation();
        shards.forEach(shard -> requestMemory(shard, run -> true, false));
        long maxHeapBytes = filters.getMaxBytes();
        float minReadsPerByte =
                lookupCount == 0 ? Float.MAX_VALUE : MIN_SAVED_READS_PER_LOOKUP * lookupCount / maxHeapBytes;
        // The remainder is for the filters of new runs.
        heap.setLimits(maxHeapBytes - maxHeapBytes / 16, minReadsPerByte, maxHeapBytes / 2);
        offHeap.setLimits(maxOffHeapBytes, 0, maxOffHeapBytes);
        shards.forEach(shard -> requestMemory(shard, run -> true, true));
    }

    /** Plans the runs that are newer than the last plan, by that plan's thresholds, and returns them. */
    public List<Run> planNewRuns(ShardRuns shard) {
        List<Run> runs = Arrays.stream(shard.runs())
                .filter(run -> !run.isPlanned && (run.isCompact() || cachesTables))
                .toList();
        requestMemory(shard, runs::contains, true);
        return runs;
    }

    public float getMarginalReadsPerOffHeapByte() {
        return offHeap.getMarginalReadsPerByte();
    }

    /**
     * Until a slice has counts of its own, its keys count as being read as often as those of the busiest slice of their class.
     * A filter is queried in vain for each absent key
     * and for each key of an older run. Unless {@code isDeciding}, it only counts the requests.
     */
    private void requestMemory(ShardRuns shard, Predicate<Run> selector, boolean isDeciding) {
        float[] maxKeyRates = new float[Section.KEY_CLASS_COUNT];
        float[] keyCounts = new float[Section.KEY_CLASS_COUNT];
        for (Run run : shard.runs()) {
            for (RunSlice slice : run.slices) {
                keyCounts[slice.keyClass] += slice.estimateKeyCount();
                TableCache cache = slice.tableCache;
                if (cache != null) {
                    maxKeyRates[slice.keyClass] =
                            Math.max(maxKeyRates[slice.keyClass], cache.getMinHitRate() / slice.estimateKeyCount());
                }
            }
        }
        LookupDemand demand = shard.demand();
        float[] queryCounts = demand.absentCounts.clone();
        for (int age = shard.runs().length - 1; age >= 0; age--) {
            Run run = shard.runs()[age];
            boolean isSelected = selector.test(run);
            for (RunSlice slice : run.slices) {
                float keyShare = slice.estimateKeyCount() / keyCounts[slice.keyClass];
                float presentCount = demand.presentCounts[slice.keyClass];
                float lookupCount = presentCount + demand.absentCounts[slice.keyClass];
                TableCache cache = isSelected ? updateTableCache(slice, demand, lookupCount) : slice.tableCache;
                float hitCount = cache == null || !cachesTables || lookupCount < MIN_LOOKUP_COUNT
                        ? presentCount * keyShare
                        : lookupCount
                                * cache.estimateHitRate(Math.max(
                                        presentCount * keyShare / lookupCount,
                                        Math.min(1, maxKeyRates[slice.keyClass] * slice.estimateKeyCount())));
                hitCount += shard.assumedLookupCount() * keyShare;
                if (isSelected) {
                    float queryCount = queryCounts[slice.keyClass]
                            + demand.mergeCounts[slice.keyClass]
                            + shard.assumedLookupCount();
                    requestMemory(slice, queryCount, hitCount, isDeciding);
                }
                if (isSelected && cache != null) {
                    BitSet tables = cachesTables && lookupCount >= MIN_LOOKUP_COUNT
                            ? cache.requestTables(offHeap, lookupCount, hitCount / lookupCount, pageBytes)
                            : new BitSet(0);
                    if (isDeciding) {
                        cache.setPlan(tables);
                    }
                }
                queryCounts[slice.keyClass] += hitCount;
            }
            run.isPlanned |= isSelected;
        }
    }

    private @Nullable TableCache updateTableCache(RunSlice slice, LookupDemand demand, float lookupCount) {
        TableCache cache = slice.tableCache;
        if (cache != null) {
            cache.updateCounts(demand.totalCounts[slice.keyClass]);
        } else if (cachesTables && lookupCount >= MIN_INITIAL_LOOKUP_COUNT) {
            slice.tableCache = new TableCache(slice.getTables(), demand.totalCounts[slice.keyClass]);
        }
        return slice.tableCache;
    }

    private void requestMemory(RunSlice slice, float queryCount, float hitCount, boolean isDeciding) {
        MemoryAllocation allocation = slice.isCompact ? offHeap : heap;
        int level = 0;
        for (int maxLevel = slice.getMaxLevel(); level < maxLevel; level++) {
            long addedBytes = slice.getFilterBytes(level + 1, pageBytes) - slice.getFilterBytes(level, pageBytes);
            float savedReadCount =
                    queryCount * (slice.getFalsePositiveRate(level) - slice.getFalsePositiveRate(level + 1));
            if (!allocation.requestBytes(addedBytes, savedReadCount, level < slice.plannedLevel)) {
                break;
            }
        }
        float blockReadCount = hitCount + queryCount * slice.getFalsePositiveRate(slice.plannedLevel);
        boolean hasIndex = slice.isCompact
                && offHeap.requestBytes(slice.indexBytes + pageBytes, blockReadCount, slice.isIndexPlanned);
        if (isDeciding) {
            slice.plannedLevel = level;
            slice.isIndexPlanned = hasIndex;
        }
    }
}
