package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.state.State;
import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreRuntime;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's use of disk space, memory and disk reads. */
class LsmResourceTest {
    private static final String VALUE = "v".repeat(40);

    private final SimulatedStoreDisk disk = new SimulatedStoreDisk();
    private MeterRegistry meters;
    private StateStore store;

    private void openStore(long cacheBytes) {
        meters = new SimpleMeterRegistry();
        store = LsmStateStore.open(disk, cacheBytes, meters);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private long getGauge(String name) {
        return (long) meters.get("keylane.store." + name).gauge().value();
    }

    private long countReads(String key) {
        long initialReadCount = disk.getReadCount();
        readValue(store, 0, key);
        return disk.getReadCount() - initialReadCount;
    }

    /** Applies the next epoch, with the 1,000 keys that {@code suffix} selects: about 50 KB. */
    private void insertKeys(int suffix, long expiry) {
        Segment segment = new Segment();
        IntStream.range(0, 1000).forEach(index -> segment.put(index + "-" + suffix, VALUE, expiry));
        store.applySegment(0, createPosition(store.getPosition(0).checkpoint().epoch() + 1), segment.encode());
    }

    @Test
    void diskUseLevelsOffWhenKeysWithShortTtlChurn() {
        openStore(1 << 20);
        for (int epoch = 1; epoch <= 1000; epoch++) {
            insertKeys(epoch, epoch + 20);
            flushShard(store, 0);
            // Twenty live segments are 1 MB, of the 50 MB that are written.
            waitUntil(() -> getGauge("disk.used.bytes") < 4 << 20);
        }
        assertThat(disk.getDataBytes()).isLessThan(12 << 20);
        assertThat(scanShard(store, 0)).hasSize(20_000);
    }

    @Test
    void freesExpiredEntriesOfShardThatGetsOnlyWatermarks() {
        openStore(64 << 20);
        insertKeys(1, 100);
        flushShard(store, 0);
        assertThat(disk.getDataBytes()).isPositive();

        store.applySegment(0, createPosition(100), new Segment().encode());

        waitUntil(() -> disk.getDataBytes() == 0);
    }

    @Test
    void freesSpaceOfDeletedEntries() {
        openStore(64 << 20);
        insertKeys(1, State.NO_EXPIRY);
        flushShard(store, 0);
        Segment deletions = new Segment();
        scanShard(store, 0).keySet().forEach(deletions::delete);

        store.applySegment(0, createPosition(2), deletions.encode());
        flushShard(store, 0);

        waitUntil(() -> getGauge("disk.used.bytes") == 0);
    }

    @Test
    void keepsAboutTwoVersionsOfOverwrittenValues() {
        openStore(64 << 20);
        IntStream.rangeClosed(1, 20).forEach(epoch -> insertKeys(epoch, State.NO_EXPIRY));
        flushShard(store, 0);
        long liveBytes = getGauge("disk.used.bytes");

        for (int epoch = 1; epoch <= 40; epoch++) {
            insertKeys(1 + epoch % 20, State.NO_EXPIRY);
            flushShard(store, 0);
        }

        waitUntil(() -> getGauge("disk.used.bytes") < 5 * liveBytes / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 256 << 10})
    void staysWithinMemoryBudgetWithFarMoreData(int offHeapBytes) {
        long cacheBytes = 512 << 10;
        meters = new SimpleMeterRegistry();
        store = LsmStateStore.open(
                disk,
                new StoreMemory(cacheBytes, offHeapBytes),
                1,
                StoreSizes.DEFAULT,
                StoreRuntime.createThreaded(),
                meters);
        for (int epoch = 1; epoch <= 500; epoch++) {
            insertKeys(epoch, State.NO_EXPIRY);
            assertThat(getGauge("filter.bytes")).isLessThanOrEqualTo(cacheBytes / 2 + offHeapBytes);
            // A write may exceed the budget by its own segment.
            assertThat(getGauge("memtable.bytes") + getGauge("metadata.bytes"))
                    .isLessThan(cacheBytes + offHeapBytes + (128 << 10));
        }
        assertThat(readValue(store, 0, "7-7")).isEqualTo(VALUE);
        assertThat(readValue(store, 0, "7-501")).isNull();
    }

    @Test
    void evictsUnusedIndexesWhileMetadataExceedsHalfOfBudget() {
        openStore(512 << 10);
        byte[] entries = new Segment().put("key", VALUE).encode();
        store.applySegment(0, createPosition(1), entries);
        flushShard(store, 0);
        long bytesPerIndex = getGauge("index.bytes");

        // The directories of these runs take about 300 KB.
        int shardCount = 300;
        LongStream.range(1, shardCount).forEach(shard -> store.applySegment(shard, createPosition(1), entries));
        LongStream.range(1, shardCount).forEach(shard -> flushShard(store, shard));

        waitUntil(() -> getGauge("index.bytes") < shardCount * bytesPerIndex);
        assertThat(readValue(store, 0, "key")).isEqualTo(VALUE);
    }

    @Test
    void needsOneReadPerHitAndAlmostNonePerMissAfterReopen() {
        openStore(64 << 20);
        for (int epoch = 1; epoch <= 3; epoch++) {
            insertKeys(epoch, State.NO_EXPIRY);
            flushShard(store, 0);
        }
        long filterBytes = getGauge("filter.bytes");
        store.close();
        openStore(64 << 20);
        waitUntil(() -> getGauge("filter.bytes") == filterBytes);

        // Filter memory is reserved before the filter is read.
        waitUntil(() -> IntStream.range(0, 10).anyMatch(index -> countReads("absent" + index) == 0));

        long initialReadCount = disk.getReadCount();
        IntStream.range(0, 1000)
                .forEach(index -> assertThat(readValue(store, 0, index + "-1")).isEqualTo(VALUE));
        IntStream.range(0, 1000)
                .forEach(index -> assertThat(readValue(store, 0, index + "-9")).isNull());
        assertThat(disk.getReadCount() - initialReadCount).isBetween(1000L, 1100L);
    }

    @Test
    void deletesSeveralShardsWithOneCommit() {
        openStore(64 << 20);
        List<Long> shards = LongStream.range(0, 100).boxed().toList();
        byte[] entries = new Segment().put("key", VALUE).encode();
        shards.forEach(shard -> store.applySegment(shard, createPosition(1), entries));
        shards.forEach(shard -> flushShard(store, shard));
        long initialManifestCount = disk.getManifestCount();

        store.deleteShards(shards);

        assertThat(disk.getManifestCount() - initialManifestCount).isEqualTo(1);
        store.close();
        openStore(64 << 20);
        assertThat(store.listShards()).isEmpty();
    }
}
