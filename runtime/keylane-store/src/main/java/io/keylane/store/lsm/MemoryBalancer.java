package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.memory.EntryCache;
import io.keylane.store.run.LookupDemand;
import io.keylane.store.run.MetadataLoader;
import io.keylane.store.run.MetadataPlanner;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Divides the off-heap budget between the entry cache and the metadata of runs, so that the last byte of each saves equally
 * many reads, and loads the planned metadata one shard at a time.
 */
final class MemoryBalancer implements BackgroundTask {
    private static final int SYNC_INTERVALS_PER_PLAN = 4;

    /** A plan visits every run. This keeps it below about 1% of a core. */
    private static final long PLAN_INTERVAL_NANOS_PER_RUN = 300_000;

    /** The samples that the demand of all shards covers. */
    private static final int MIN_SAMPLE_COUNT = 16 << 10;

    private static final int SAMPLE_COUNT_PER_SHARD = 256;
    private static final float ASSUMED_LOOKUP_COUNT = 0.1f;
    private static final float ASSUMED_CONSUMER_LOOKUP_COUNT = ASSUMED_LOOKUP_COUNT / 64;

    /** Shares of the off-heap budget. The reserve holds a new run's metadata until that of the merged runs is freed. */
    private static final double RESERVED_FRACTION = 0.03;

    private static final double MIN_CACHE_FRACTION = 0.05;
    private static final double MAX_CACHE_FRACTION = 0.9;
    private static final double CACHE_FRACTION_STEP = 0.02;

    private final StoreContext context;
    private final EntryCache cache;
    private final MetadataPlanner planner;
    private final MetadataLoader loader;
    private final Map<Shard, List<RunSlice>> pendingLoads = new LinkedHashMap<>();
    private volatile long dueNanos = NOW;
    private long planNanos = NOW;
    private double cacheFraction = 0.2;

    /** In samples, and decayed together with the demand. */
    private float ghostHitCount;

    MemoryBalancer(StoreContext context) {
        this.context = context;
        cache = context.cache();
        planner =
                new MetadataPlanner(context.runs().getFilters(), context.pages().getPageBytes());
        loader = new MetadataLoader(context.file(), context.runs().getFilters(), context.pages());
    }

    @Override
    public long getDueNanos() {
        return context.shardsWithNewRuns().isEmpty() ? dueNanos : NOW;
    }

    @Override
    public void runStep() {
        List<Shard> changedShards;
        try (var unused = context.lock().acquire()) {
            changedShards = List.copyOf(context.shardsWithNewRuns());
            context.shardsWithNewRuns().clear();
        }
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            if (context.runtime().getNanos() >= planNanos) {
                planMemory();
            }
            changedShards.forEach(shard -> loadSlices(shard, planner.planNewRuns(describeShard(shard))));
            pendingLoads.keySet().stream()
                    .findFirst()
                    .ifPresent(shard -> loadSlices(shard, pendingLoads.remove(shard)));
        } finally {
            context.readEpochs().endRead(epoch);
        }
        dueNanos = pendingLoads.isEmpty() ? planNanos : NOW;
    }

    private void planMemory() {
        List<Shard> shards = context.shards().listShards();
        float lookupCount = updateDemand(shards);
        long maxBytes = context.pages().getMaxBytes();
        limitCache((long) (cacheFraction * maxBytes));
        List<MetadataPlanner.ShardRuns> descriptions =
                shards.stream().map(this::describeShard).toList();
        planner.planAllRuns(descriptions, lookupCount, (long) ((1 - RESERVED_FRACTION - cacheFraction) * maxBytes));

        pendingLoads.clear();
        // After a start or a failover, the shards with the most lookups load first.
        double[] lookupCounts = descriptions.stream()
                .mapToDouble(shard -> shard.demand().sumCounts() + shard.assumedLookupCount())
                .toArray();
        IntStream.range(0, shards.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -lookupCounts[index]))
                .forEach(index ->
                        applyPlan(shards.get(index), descriptions.get(index).runs()));
        planNanos = context.runtime().getNanos()
                + Math.max(
                        SYNC_INTERVALS_PER_PLAN * context.getSizes().syncIntervalNanos(),
                        PLAN_INTERVAL_NANOS_PER_RUN * context.runs().getRunCount());
    }

    /** Lets new samples displace old ones, moves the cache's share by as much, and returns the number of samples. */
    private float updateDemand(List<Shard> shards) {
        float lookupCount = (float)
                shards.stream().mapToDouble(shard -> shard.demand.sumCounts()).sum();
        float factor = Math.min(1, Math.max(MIN_SAMPLE_COUNT, SAMPLE_COUNT_PER_SHARD * shards.size()) / lookupCount);
        shards.forEach(shard -> shard.demand.scaleCounts(factor));
        long cacheBytes;
        synchronized (cache) {
            ghostHitCount =
                    factor * (ghostHitCount + (float) cache.takeGhostHitCount() / LookupDemand.SAMPLING_INTERVAL);
            cacheBytes = cache.getUsedBytes();
        }
        if (cacheBytes
                >= (cacheFraction - 2 * CACHE_FRACTION_STEP) * context.pages().getMaxBytes()) {
            boolean isCacheBetter = ghostHitCount > planner.getMarginalReadsPerOffHeapByte() * cacheBytes;
            cacheFraction += (isCacheBetter ? 1 : -1) * CACHE_FRACTION_STEP * (1 - factor);
            cacheFraction = Math.max(MIN_CACHE_FRACTION, Math.min(MAX_CACHE_FRACTION, cacheFraction));
        }
        return factor * lookupCount;
    }

    /** Releases the monitor after each page, so that lookups continue. */
    private void limitCache(long maxBytes) {
        for (boolean isWithinLimit = false; !isWithinLimit; ) {
            synchronized (cache) {
                isWithinLimit = cache.tryLimitSize(maxBytes);
            }
        }
    }

    private MetadataPlanner.ShardRuns describeShard(Shard shard) {
        return new MetadataPlanner.ShardRuns(
                listAllocatedRuns(shard),
                shard.demand,
                context.getRole(shard) == Role.CONSUMER ? ASSUMED_CONSUMER_LOOKUP_COUNT : ASSUMED_LOOKUP_COUNT);
    }

    /** Returns runs that are not freed during the current read epoch. A deleted shard keeps its last view. */
    private static Run[] listAllocatedRuns(Shard shard) {
        return (shard.isDeleted ? ShardView.EMPTY : shard.view).runs();
    }

    private void applyPlan(Shard shard, Run[] runs) {
        boolean hasChanged = false;
        for (Run run : runs) {
            for (RunSlice slice : run.getSlices()) {
                hasChanged |= loader.shrinkSlice(slice);
                if (MetadataLoader.needsLoad(slice)) {
                    pendingLoads
                            .computeIfAbsent(shard, key -> new ArrayList<>())
                            .add(slice);
                }
            }
        }
        if (hasChanged) {
            refreshView(shard);
        }
    }

    private void loadSlices(Shard shard, List<RunSlice> plannedSlices) {
        List<Run> runs = Arrays.asList(listAllocatedRuns(shard));
        List<RunSlice> slices = plannedSlices.stream()
                .filter(slice -> runs.contains(slice.getRun()))
                .toList();
        loader.loadSlices(slices);
        if (slices.stream().anyMatch(slice -> !slice.getRun().isCompact())) {
            refreshView(shard);
        }
    }

    /** A view refers to the Bloom filters that were in memory when it was created. */
    private void refreshView(Shard shard) {
        try (var unused = context.lock().acquire()) {
            shard.view = new ShardView(shard.view.memtables(), shard.view.runs());
        }
    }
}
