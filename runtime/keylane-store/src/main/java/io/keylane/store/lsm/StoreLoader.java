package io.keylane.store.lsm;

import io.keylane.store.StoreException;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.List;

/** Restores the shards of the durable manifest. Whatever else the data file holds is free space. */
final class StoreLoader {
    private StoreLoader() {}

    static StoreContext loadStore(StoreDisk disk, MemoryBudget budget, long hashSeed, MeterRegistry meters) {
        Manifest manifest = readOrCreateManifest(disk, hashSeed);
        StoreContext context = StoreContext.create(disk, new KeyHasher(manifest.hashSeed()), budget, meters);
        for (Manifest.ShardEntry entry : manifest.shards()) {
            Run[] runs = entry.runs().stream().map(run -> openRun(context, run)).toArray(Run[]::new);
            Arrays.stream(runs).forEach(context.runs()::registerRun);
            try (var unused = context.lock().acquire()) {
                Shard shard = context.shards().getOrCreateShard(entry.id());
                shard.view = new ShardView(ShardView.EMPTY.memtables(), runs);
                shard.position = entry.position();
                shard.sealedPosition = entry.position();
                shard.flushedPosition = entry.position();
                shard.durablePosition = entry.position();
            }
        }
        // New writes past the end would turn a truncation into a range of zeros.
        context.file().checkLength();
        return context;
    }

    private static Run openRun(StoreContext context, Manifest.RunEntry entry) {
        Run run = Run.openRun(context.file(), context.indexes(), entry.reference());
        run.setEndCheckpoint(entry.endCheckpoint());
        return run;
    }

    private static Manifest readOrCreateManifest(StoreDisk disk, long hashSeed) {
        byte[] bytes = disk.readManifest();
        if (bytes != null) {
            return Manifest.decode(bytes);
        }
        if (disk.getDataBytes() > 0) {
            throw StoreException.createCorruption("the manifest is missing, but dataBytes=" + disk.getDataBytes());
        }
        Manifest manifest = new Manifest(hashSeed, List.of());
        disk.replaceManifest(manifest.encode());
        return manifest;
    }
}
