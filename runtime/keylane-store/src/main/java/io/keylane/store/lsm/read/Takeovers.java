package io.keylane.store.lsm.read;

import io.keylane.store.ReadBatch;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.LookupDemand;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Prepares the shards whose reads this store gets when their first replica fails. Once those reads arrive, all such shards of
 * that replica get the demand of the store's own, and lookups wait briefly for their filters. Each would otherwise read a
 * block of every large run, and the loads would queue behind those reads (journal/lost-replica.md).
 *
 * <p>Thread ownership: readers call {@link #awaitFilters}, and the {@link MemoryBalancer} the rest. The counts are hints.
 */
public final class Takeovers {
    /** A standby shard has six filter bits per key fewer than one that is read, which leaves the filters of its small runs. */
    private static final float STANDBY_DEMAND_FRACTION = 1f / 64;

    private static final float MAX_COLD_DEMAND_FRACTION = 1f / 8;

    /** Hedges reach neither this count in one window, nor this fraction of all keys. */
    private static final int MIN_KEY_COUNT = 128;

    private static final float MIN_KEY_FRACTION = 1f / 8;

    private static final long MAX_WAIT_NANOS = Duration.ofMillis(200).toNanos();

    /** The standby shards of one first replica that lack filters. */
    private static final class ColdShards {
        int keyCount;
        volatile boolean isRequested;
    }

    private final StoreContext context;
    private final MetadataLoads loads;
    private volatile Long2ObjectMap<ColdShards> coldShardsById = Long2ObjectMaps.emptyMap();
    private volatile Collection<ColdShards> groups = List.of();
    private int totalKeyCount;
    private volatile long waitEndNanos = Long.MIN_VALUE;

    public Takeovers(StoreContext context, MetadataLoads loads) {
        this.context = context;
        this.loads = loads;
    }

    /** Precedes the lookups of {@code batch} and their read epoch. */
    public void awaitFilters(ReadBatch batch) {
        Long2ObjectMap<ColdShards> coldShards = coldShardsById;
        if (!coldShards.isEmpty()) {
            countKeys(batch, coldShards);
        }
        if (waitEndNanos != Long.MIN_VALUE) {
            try (var unused = context.lock().acquireWithoutSignal()) {
                context.lock()
                        .waitUntil(() ->
                                context.runtime().getNanos() >= waitEndNanos || (!hasRequest() && loads.isIdle()));
                waitEndNanos = Long.MIN_VALUE;
            }
        }
    }

    private void countKeys(ReadBatch batch, Long2ObjectMap<ColdShards> coldShards) {
        totalKeyCount += batch.keyCount();
        for (int key = 0; key < batch.keyCount(); key++) {
            ColdShards group = coldShards.get(batch.shards()[key]);
            if (group != null
                    && !group.isRequested
                    && ++group.keyCount >= Math.max(MIN_KEY_COUNT, MIN_KEY_FRACTION * totalKeyCount)) {
                try (var unused = context.lock().acquire()) {
                    group.isRequested = true;
                    waitEndNanos = context.runtime().getNanos() + MAX_WAIT_NANOS;
                }
            }
        }
    }

    /** Returns whether a takeover needs a new plan. */
    boolean hasRequest() {
        return groups.stream().anyMatch(group -> group.isRequested);
    }

    void startWindow() {
        totalKeyCount = 0;
        groups.forEach(group -> group.keyCount = 0);
    }

    /** Precedes a plan. {@code storeDemand} is the sum over {@code shards}. */
    void raiseDemand(List<Shard> shards, LookupDemand storeDemand) {
        float factor = computeShardShare(shards);
        for (Shard shard : shards) {
            ColdShards group = coldShardsById.get(shard.id);
            if (group != null && group.isRequested) {
                shard.demand.raiseCounts(storeDemand, factor);
            } else if (context.firstReplicas().containsKey(shard.id)) {
                shard.demand.raiseCounts(storeDemand, STANDBY_DEMAND_FRACTION * factor);
            }
        }
    }

    /**
     * Gives each imported shard whose first replica this is the demand of a typical lookup's shard, so that its filters load
     * while it catches up. Returns whether there is one.
     */
    boolean raiseDemandOfImports(List<Shard> shards, LookupDemand storeDemand) {
        List<Shard> imports =
                shards.stream().filter(shard -> shard.isNewlyImported).toList();
        imports.forEach(shard -> shard.isNewlyImported = false);
        List<Shard> readImports = imports.stream()
                .filter(shard -> context.getRole(shard) == Role.PRODUCER)
                .toList();
        if (readImports.isEmpty()) {
            return false;
        }
        float storeCount = Math.max(1, storeDemand.sumCounts());
        float share = (float) shards.stream()
                .mapToDouble(shard -> Math.pow(shard.demand.sumCounts() / storeCount, 2))
                .sum();
        readImports.forEach(shard -> shard.demand.raiseCounts(storeDemand, share));
        return true;
    }

    /** Follows a plan, whose loads are queued. {@code lookupCount} is the sum of all demand. */
    void selectColdShards(List<Shard> shards, float lookupCount) {
        float maxCount = MAX_COLD_DEMAND_FRACTION * computeShardShare(shards) * lookupCount;
        Map<String, ColdShards> groupsByReplica = new HashMap<>();
        Long2ObjectMap<ColdShards> coldShards = new Long2ObjectOpenHashMap<>();
        for (Shard shard : context.bypassesPageCache() ? shards : List.<Shard>of()) {
            String firstReplica = context.firstReplicas().get(shard.id);
            if (firstReplica != null && shard.demand.sumCounts() < maxCount) {
                coldShards.put(shard.id, groupsByReplica.computeIfAbsent(firstReplica, name -> new ColdShards()));
            }
        }
        try (var unused = context.lock().acquire()) {
            coldShardsById = coldShards;
            groups = List.copyOf(groupsByReplica.values());
        }
    }

    /** Returns the share of the store's demand that one of its own shards has. */
    private float computeShardShare(List<Shard> shards) {
        long producerCount = shards.stream()
                .filter(shard -> context.getRole(shard) == Role.PRODUCER)
                .count();
        return 1f / Math.max(1, producerCount);
    }
}
