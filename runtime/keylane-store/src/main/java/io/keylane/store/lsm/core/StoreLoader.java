package io.keylane.store.lsm.core;

import io.keylane.store.StoreException;
import io.keylane.store.StoreRuntime;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the shards of the durable manifest. Whatever else the data file holds is free space. A run that cannot be
 * opened damages only its shard. Its extents are unknown, so no free space is reused until that shard is replaced, and
 * each start tries again.
 */
public final class StoreLoader {
    private static final Logger LOG = LoggerFactory.getLogger(StoreLoader.class);

    private StoreLoader() {}

    public static StoreContext loadStore(
            StoreDisk disk, MemoryBudget budget, StoreRuntime runtime, long hashSeed, MeterRegistry meters) {
        Manifest manifest = readOrCreateManifest(disk, hashSeed);
        StoreContext context = StoreContext.create(disk, new KeyHasher(manifest.hashSeed()), budget, runtime, meters);
        try (var unused = context.lock().acquire()) {
            // If the file was truncated, newer runs may overlap an unopened one, and they take precedence.
            manifest.shards().stream()
                    .sorted(Comparator.comparing(Manifest.ShardEntry::hasUnopenedRun))
                    .forEach(entry -> loadShard(context, entry));
        }
        manifest.imports()
                .forEach(entry -> context.imports().put(entry.shardId(), ImportedRuns.loadRuns(context, entry)));
        if (context.shards().listShards().stream().anyMatch(shard -> shard.unopenedEntry != null)) {
            context.file().withholdFreeSpace();
        }
        return context;
    }

    private static void loadShard(StoreContext context, Manifest.ShardEntry entry) {
        Shard shard = context.shards().getOrCreateShard(entry.id());
        List<Run> runs = new ArrayList<>();
        for (Manifest.RunEntry run : entry.runs()) {
            try {
                runs.add(openRun(context, run));
            } catch (StoreException e) {
                if (!e.isCorruption()) {
                    throw e;
                }
                LOG.error("Cannot open a run of shard={}: {}", entry.id(), e.getMessage());
                shard.unopenedEntry = entry;
                shard.corruption = e;
            }
        }
        shard.setRuns(runs.toArray(new Run[0]), entry.position());
        shard.durablePosition = entry.position();
        shard.isUnverified = entry.isUnverified();
        if (entry.isDivergent()) {
            shard.markDivergent();
        }
    }

    static Run openRun(StoreContext context, Manifest.RunEntry entry) {
        Run run = Run.openRun(context.file(), context.indexes(), entry.reference());
        run.setBoundary(entry.boundary());
        run.raiseReclaimedExpiry(entry.reclaimedExpiry());
        context.runs().registerRun(run);
        return run;
    }

    /** After a crash, one copy may be a commit ahead. Either is valid, because a commit takes effect only after both. */
    private static Manifest readOrCreateManifest(StoreDisk disk, long hashSeed) {
        List<byte[]> copies = disk.readManifests();
        for (byte[] copy : copies) {
            try {
                return Manifest.decode(copy);
            } catch (StoreException e) {
                if (!e.isCorruption()) {
                    throw e;
                }
                LOG.warn("A copy of the manifest is damaged: {}", e.getMessage());
            }
        }
        if (!copies.isEmpty() || disk.getDataBytes() > 0) {
            throw StoreException.createCorruption(
                    "no copy of the manifest is intact, and dataBytes=" + disk.getDataBytes());
        }
        return new Manifest(hashSeed, List.of(), List.of());
    }
}
