package io.keylane.store.lsm.core;

import io.keylane.protocol.message.RunMessage.RunFormat;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.StoreRuntime;
import io.keylane.store.StoreSizes;
import io.keylane.store.disk.DataFile;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.memory.EntryCache;
import io.keylane.store.memory.PagePool;
import io.keylane.store.run.IndexCache;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a store that its components share.
 *
 * @param firstReplicas has the shards of {@link io.keylane.store.RunExchange#setStandby}
 */
public record StoreContext(
        StoreDisk disk,
        DataFile file,
        IndexCache indexes,
        KeyHasher hasher,
        MemoryBudget budget,
        StoreRuntime runtime,
        StoreLock lock,
        ShardTable shards,
        RunRegistry runs,
        ReadEpochs readEpochs,
        PagePool pages,
        EntryCache cache,
        Set<Shard> shardsWithNewRuns,
        Map<Long, Role> roles,
        Map<Long, String> firstReplicas,
        Map<Long, ImportedRuns> imports,
        Queue<Long> suspectedShards,
        MeterRegistry meters) {
    static StoreContext create(
            StoreDisk disk, KeyHasher hasher, MemoryBudget budget, StoreRuntime runtime, MeterRegistry meters) {
        DataFile file = new DataFile(disk, meters);
        IndexCache indexes = new IndexCache(file, budget.getMaxIndexBytes());
        ReadEpochs readEpochs = new ReadEpochs();
        PagePool pages = new PagePool(budget.offHeapBytes(), budget.getPageBytes(), readEpochs::runAfterCurrentReads);
        RunRegistry runs = new RunRegistry(budget, hasher, indexes, readEpochs);
        return new StoreContext(
                disk,
                file,
                indexes,
                hasher,
                budget,
                runtime,
                new StoreLock(runtime),
                new ShardTable(),
                runs,
                readEpochs,
                pages,
                new EntryCache(pages, hasher),
                new LinkedHashSet<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentSkipListMap<>(),
                new ConcurrentLinkedQueue<>(),
                meters);
    }

    public Role getRole(Shard shard) {
        return roles.getOrDefault(shard.id, Role.INDEPENDENT);
    }

    public boolean bypassesPageCache() {
        return budget.bypassesPageCache(runs.getDataBytes());
    }

    public StoreSizes getSizes() {
        return budget.sizes();
    }

    public RunFormat getRunFormat() {
        return new RunFormat(hasher.seed(), Manifest.RUN_FORMAT_VERSION);
    }

    /** Has the metadata of a run that the shard has just got loaded without delay. The caller holds the lock. */
    public void requestMetadata(Shard shard, @Nullable Run run) {
        if (run != null && (run.isCompact() || bypassesPageCache())) {
            shardsWithNewRuns.add(shard);
        }
    }
}
