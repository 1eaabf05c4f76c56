package io.keylane.chaos.cases;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.format.Entries;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Adds an entry that no job reads to some shards of a store whose node is not running. */
final class PlantedEntries {
    private static final int SHARD_COUNT = 8;
    private static final byte[] KEY = "planted-key".getBytes(StandardCharsets.UTF_8);

    private PlantedEntries() {}

    /** Returns the number of shards that have the entry durably. */
    static long addEntries(Path storeDirectory) {
        ByteWriter entry = new ByteWriter();
        Entries.writeKey(entry, KEY, 0, KEY.length);
        Entries.writeCell(entry, KEY, 0, KEY.length, State.NO_EXPIRY);
        try (StateStore store = openStore(storeDirectory)) {
            List<Long> shards =
                    Arrays.stream(store.listShards()).limit(SHARD_COUNT).boxed().toList();
            shards.forEach(shard -> store.applySegment(shard, store.getPosition(shard), entry.toByteArray()));
            // Unlike a flush, a purge also rewrites a shard whose position is already durable.
            store.purgeShards(shards).join();
        }
        return countEntries(storeDirectory);
    }

    static long countEntries(Path storeDirectory) {
        ScanRange range = new ScanRange(KEY, Arrays.copyOf(KEY, KEY.length + 1), 1, Integer.MAX_VALUE);
        long entryCount = 0;
        try (StateStore store = openStore(storeDirectory)) {
            for (long shard : store.listShards()) {
                ByteWriter page = new ByteWriter();
                store.scanEntries(shard, range, page);
                entryCount += page.getSize() > 0 ? 1 : 0;
            }
        }
        return entryCount;
    }

    private static StateStore openStore(Path storeDirectory) {
        return StateStores.open(storeDirectory, new StoreMemory(64 << 20, 16 << 20), 0, new CompositeMeterRegistry());
    }
}
