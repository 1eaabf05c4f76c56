package io.keylane.store.lsm;

import io.keylane.store.StoreException;
import io.keylane.store.disk.StoreDisk;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;

/** Restores the shards of the durable manifest. Whatever else the data file holds is free space. */
final class StoreLoader {
    private StoreLoader() {}

    static StoreContext loadStore(StoreDisk disk, MemoryBudget budget, MeterRegistry meters) {
        Manifest manifest = readOrCreateManifest(disk);
        StoreContext context = StoreContext.create(disk, new KeyHasher(manifest.hashSeed()), budget, meters);
        for (Manifest.ShardEntry entry : manifest.shards()) {
            Run[] runs = entry.runs().stream()
                    .map(reference -> Run.openRun(context.file(), context.indexes(), reference))
                    .toArray(Run[]::new);
            Arrays.stream(runs).forEach(context.runs()::registerRun);
            try (var unused = context.lock().acquire()) {
                Shard shard = context.shards().getOrCreateShard(entry.id());
                shard.view = new ShardView(ShardView.EMPTY.memtables(), runs);
                shard.position = entry.position();
                shard.flushedPosition = entry.position();
                shard.durablePosition = entry.position();
            }
        }
        // New writes past the end would turn a truncation into a range of zeros.
        context.file().checkLength();
        return context;
    }

    private static Manifest readOrCreateManifest(StoreDisk disk) {
        byte[] bytes = disk.readManifest();
        if (bytes != null) {
            return Manifest.decode(bytes);
        }
        if (disk.getDataBytes() > 0) {
            throw StoreException.createCorruption("the manifest is missing, but dataBytes=" + disk.getDataBytes());
        }
        Manifest manifest = new Manifest(new SecureRandom().nextLong(), List.of());
        disk.replaceManifest(manifest.encode());
        return manifest;
    }
}
