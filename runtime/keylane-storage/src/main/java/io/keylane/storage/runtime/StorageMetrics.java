package io.keylane.storage.runtime;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.atomic.AtomicLong;

/** The meters of a storage node. Any thread may update them. */
public final class StorageMetrics {
    public final Counter readKeys;
    public final Counter refusedKeys;
    public final Counter readQueueSeconds;
    public final Counter degradations;
    public final Counter lookupKeys;
    public final Counter refusedLookupKeys;
    public final Counter scannedPages;
    public final Counter stagedEntries;
    public final Counter stagedBytes;
    public final Counter repairedBytes;
    public final Counter digestedBytes;
    public final Counter importedShards;
    public final Counter corruptions;
    public final Counter scrubbedBytes;
    public final Counter scrubbedShards;
    public final Counter scrubRepairs;
    public final Counter scrubDivergences;
    public final Timer logSyncs;
    public final AtomicLong divergentShards = new AtomicLong();
    public final AtomicLong logBytes = new AtomicLong();
    public final AtomicLong laggingShards = new AtomicLong();
    public final AtomicLong stagedMemoryBytes = new AtomicLong();

    public StorageMetrics(MeterRegistry registry) {
        readKeys = registry.counter("keylane.storage.read.keys");
        refusedKeys = registry.counter("keylane.storage.refused.keys");
        readQueueSeconds = registry.counter("keylane.storage.read.queue.seconds");
        degradations = registry.counter("keylane.storage.degradations");
        lookupKeys = registry.counter("keylane.storage.lookup.keys");
        refusedLookupKeys = registry.counter("keylane.storage.lookup.refused.keys");
        scannedPages = registry.counter("keylane.storage.scanned.pages");
        stagedEntries = registry.counter("keylane.storage.staged.entries");
        stagedBytes = registry.counter("keylane.storage.staged.bytes");
        repairedBytes = registry.counter("keylane.storage.repaired.bytes");
        digestedBytes = registry.counter("keylane.storage.digested.bytes");
        importedShards = registry.counter("keylane.storage.imported.shards");
        corruptions = registry.counter("keylane.storage.corruptions");
        scrubbedBytes = registry.counter("keylane.storage.scrub.bytes");
        scrubbedShards = registry.counter("keylane.storage.scrub.shards");
        scrubRepairs = registry.counter("keylane.storage.scrub.repairs");
        scrubDivergences = registry.counter("keylane.storage.scrub.divergences");
        registry.gauge("keylane.storage.scrub.unresolved.shards", divergentShards);
        logSyncs = registry.timer("keylane.storage.log.fsync");
        registry.gauge("keylane.storage.log.bytes", logBytes);
        registry.gauge("keylane.storage.lagging.shards", laggingShards);
        registry.gauge("keylane.storage.staged.memory.bytes", stagedMemoryBytes);
    }
}
