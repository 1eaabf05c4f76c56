package io.keylane.storage.runtime;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.atomic.AtomicLong;

/** The meters of a storage node. Any thread may update them. */
public final class StorageMetrics {
    public final Counter readKeys;
    public final Counter refusedKeys;
    public final Counter scannedPages;
    public final Counter stagedEntries;
    public final Counter stagedBytes;
    public final Counter repairedBytes;
    public final Counter importedShards;
    public final Counter corruptions;
    public final Timer logSyncs;
    public final AtomicLong logBytes = new AtomicLong();
    public final AtomicLong laggingShards = new AtomicLong();
    public final AtomicLong stagedMemoryBytes = new AtomicLong();

    public StorageMetrics(MeterRegistry registry) {
        readKeys = registry.counter("keylane.storage.read.keys");
        refusedKeys = registry.counter("keylane.storage.refused.keys");
        scannedPages = registry.counter("keylane.storage.scanned.pages");
        stagedEntries = registry.counter("keylane.storage.staged.entries");
        stagedBytes = registry.counter("keylane.storage.staged.bytes");
        repairedBytes = registry.counter("keylane.storage.repaired.bytes");
        importedShards = registry.counter("keylane.storage.imported.shards");
        corruptions = registry.counter("keylane.storage.corruptions");
        logSyncs = registry.timer("keylane.storage.log.fsync");
        registry.gauge("keylane.storage.log.bytes", logBytes);
        registry.gauge("keylane.storage.lagging.shards", laggingShards);
        registry.gauge("keylane.storage.staged.memory.bytes", stagedMemoryBytes);
    }
}
