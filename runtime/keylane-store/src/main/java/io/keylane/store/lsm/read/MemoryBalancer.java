package io.keylane.store.lsm.read;

import io.keylane.store.BackgroundTask;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.read.MetadataLoads.Load;
import io.keylane.store.memory.EntryCache;
import io.keylane.store.run.LookupDemand;
import io.keylane.store.run.MetadataLoader;
import io.keylane.store.run.MetadataPlanner;
import io.keylane.store.run.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Divides the off-heap budget between the entry cache and the metadata of runs, so that the last byte of each saves equally
 * many reads.
 */
public final class MemoryBalancer implements BackgroundTask {
    private static final int SYNC_INTERVALS_PER_PLAN = 4;

    private static final int SURGE_CHECKS_PER_SYNC_INTERVAL = 5;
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
    private final MetadataLoads loads;
    private final Takeovers takeovers;
    private volatile long planNanos = NOW;
    private volatile long surgeCheckNanos = NEVER;
    private double cacheFraction = 0.2;

    /** In samples, and decayed together with the demand. */
    private float ghostHitCount;

    public MemoryBalancer(StoreContext context, MetadataLoads loads, Takeovers takeovers) {
        this.takeovers = takeovers;
        this.loads = loads;
        this.context = context;
        cache = context.cache();
        planner =
                new MetadataPlanner(context.runs().getFilters(), context.pages().getPageBytes());
        loader = new MetadataLoader(context.file(), context.runs().getFilters(), context.pages());
    }

    @Override
    public long getDueNanos() {
        return context.shardsWithNewRuns().isEmpty() && !takeovers.hasRequest()
                ? Math.min(planNanos, surgeCheckNanos)
                : NOW;
    }

    @Override
    public void runStep() {
        List<Shard> changedShards;
        try (var unused = context.lock().acquire()) {
            changedShards = List.copyOf(context.shardsWithNewRuns());
            context.shardsWithNewRuns().clear();
        }
        long nowNanos = context.runtime().getNanos();
        if (takeovers.hasRequest()) {
            planMemory();
        } else if (nowNanos >= Math.min(planNanos, surgeCheckNanos)) {
            takeovers.startWindow();
            boolean isOnDevice = context.bypassesPageCache();
            surgeCheckNanos = isOnDevice
                    ? nowNanos + context.getSizes().syncIntervalNanos() / SURGE_CHECKS_PER_SYNC_INTERVAL
                    : NEVER;
            if ((isOnDevice && followSurges()) || nowNanos >= planNanos) {
                planMemory();
            }
        }
        for (Shard shard : changedShards) {
            planner.planNewRuns(describeShard(shard)).stream()
                    .filter(MetadataLoader::needsLoad)
                    .forEach(run -> loads.addUrgentLoad(new Load(shard, run, false)));
        }
    }

    /** Returns whether the demand of any shard has surged. */
    private boolean followSurges() {
        List<Shard> shards = context.shards().listShards();
        LookupDemand storeDemand = addDemands(shards);
        boolean hasSurge = takeovers.raiseDemandOfImports(shards, storeDemand);
        for (Shard shard : shards) {
            hasSurge |= shard.demand.followSurge(storeDemand);
        }
        return hasSurge;
    }

    private static LookupDemand addDemands(List<Shard> shards) {
        LookupDemand storeDemand = new LookupDemand();
        shards.forEach(shard -> storeDemand.addDemand(shard.demand));
        return storeDemand;
    }

    private static float sumDemand(List<Shard> shards) {
        return (float)
                shards.stream().mapToDouble(shard -> shard.demand.sumCounts()).sum();
    }

    private void planMemory() {
        List<Shard> shards = context.shards().listShards();
        takeovers.raiseDemand(shards, addDemands(shards));
        float lookupCount = updateDemand(shards);
        limitCache((long) (cacheFraction * context.pages().getMaxBytes()));
        if (!context.runs().getFilters().hasAllFilters() || context.bypassesPageCache()) {
            planMetadata(shards, lookupCount);
        }
        takeovers.selectColdShards(shards, lookupCount);
        planNanos = context.runtime().getNanos()
                + Math.max(
                        SYNC_INTERVALS_PER_PLAN * context.getSizes().syncIntervalNanos(),
                        PLAN_INTERVAL_NANOS_PER_RUN * context.runs().getRunCount());
    }

    private void planMetadata(List<Shard> shards, float lookupCount) {
        long maxBytes = context.pages().getMaxBytes();
        List<MetadataPlanner.ShardRuns> descriptions =
                shards.stream().map(this::describeShard).toList();
        planner.planAllRuns(
                descriptions,
                lookupCount,
                (long) ((1 - RESERVED_FRACTION - cacheFraction) * maxBytes),
                context.bypassesPageCache());

        record RankedLoad(Load load, double bytesPerLookup) {}
        List<Load> shrunkRuns = new ArrayList<>();
        List<RankedLoad> grownRuns = new ArrayList<>();
        for (int index = 0; index < shards.size(); index++) {
            MetadataPlanner.ShardRuns shard = descriptions.get(index);
            double shardLookupCount = shard.demand().sumCounts() + shard.assumedLookupCount();
            for (Run run : shard.runs()) {
                if (MetadataLoader.exceedsPlan(run)) {
                    shrunkRuns.add(new Load(shards.get(index), run, false));
                }
                if (MetadataLoader.needsLoad(run)) {
                    grownRuns.add(new RankedLoad(
                            new Load(shards.get(index), run, true),
                            run.getStatistics().dataBytes() / shardLookupCount));
                }
            }
        }
        loads.changeMetadata(shrunkRuns, runs -> runs.forEach(loader::shrinkRun));
        loads.replaceQueue(grownRuns.stream()
                .sorted(Comparator.comparingDouble(RankedLoad::bytesPerLookup))
                .map(RankedLoad::load)
                .toList());
    }

    /** Lets new samples displace old ones, moves the cache's share by as much, and returns the number of samples. */
    private float updateDemand(List<Shard> shards) {
        float lookupCount = sumDemand(shards);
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

    /** Releases the monitor after each page, so that lookups continue. The pool is closed only after this task has ended. */
    private void limitCache(long maxBytes) {
        for (boolean isWithinLimit = false; !isWithinLimit; ) {
            synchronized (cache) {
                isWithinLimit = cache.tryLimitSize(maxBytes);
            }
        }
    }

    private MetadataPlanner.ShardRuns describeShard(Shard shard) {
        return new MetadataPlanner.ShardRuns(
                shard.view.runs(),
                shard.demand,
                context.getRole(shard) == Role.CONSUMER ? ASSUMED_CONSUMER_LOOKUP_COUNT : ASSUMED_LOOKUP_COUNT);
    }
}
