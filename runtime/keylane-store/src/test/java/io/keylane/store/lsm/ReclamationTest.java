package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.copyParts;
import static io.keylane.store.StoreFixtures.copyShard;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.readValue;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.scanSnapshot;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.store.RunExchange.Role;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard has reclaimed stays deleted in copies, caches and files, whether or not a merge has removed it. */
class ReclamationTest {
    private static final String LARGE_VALUE = "x".repeat(100_000);

    private static LsmStateStore openStore(SimulatedStoreDisk disk) {
        return LsmStateStore.open(disk, 16 << 20, ReplicaStore.HASH_SEED, new SimpleMeterRegistry());
    }

    private static ShardPosition createPosition(long epoch, long watermark) {
        return new ShardPosition(new CheckpointId(1, epoch), watermark);
    }

    private static void applyAndFlush(StateStore store, long epoch, long watermark, Segment segment) {
        store.applySegment(0, createPosition(epoch, watermark), segment.encode());
        flushShard(store, 0);
    }

    /** The expiring entry is too small a share of the run to cause a merge. */
    private static void writeFirstRun(StateStore store) {
        applyAndFlush(store, 1, 0, new Segment().put("expiring", "secret", 100).put("large", LARGE_VALUE));
    }

    private static void raiseAndLowerWatermark(StateStore store) {
        applyAndFlush(store, 2, 100, new Segment());
        applyAndFlush(store, 3, Long.MIN_VALUE, new Segment().put("new", "value", 50));
    }

    @Test
    void omitsReclaimedEntriesFromRepairsAndRestores() {
        try (StateStore source = openStore(new SimulatedStoreDisk());
                StateStore target = openStore(new SimulatedStoreDisk())) {
            writeFirstRun(source);
            raiseAndLowerWatermark(source);

            copyShard(source, 0, target, 0);
            try (ShardSnapshot snapshot = source.openSnapshot(0)) {
                ShardImport restore = target.openRestore(1, snapshot.getPosition(), snapshot.listRuns());
                copyParts(snapshot, restore, Long.MAX_VALUE);
                target.finishImports(List.of(restore));
            }

            assertThat(scanShard(target, 0)).containsOnlyKeys("large", "new");
            assertThat(scanShard(target, 1)).containsOnlyKeys("large", "new");
        }
    }

    @Test
    void keepsRemovedValueDeletedInReusedRunWhoseTombstonePeerHasDropped() {
        try (StateStore peer = openStore(new SimulatedStoreDisk());
                StateStore returning = openStore(new SimulatedStoreDisk())) {
            writeFirstRun(returning);
            // The peer's first run as it is after a merge at watermark 100.
            applyAndFlush(peer, 1, 100, new Segment().put("large", LARGE_VALUE));
            applyAndFlush(peer, 2, 100, new Segment().delete("expiring").put("other", "value"));
            applyAndFlush(peer, 3, Long.MIN_VALUE, new Segment());

            assertThat(copyShard(peer, 0, returning, 0)).isLessThan(LARGE_VALUE.length());

            assertThat(scanShard(returning, 0)).containsOnlyKeys("large", "other");
            assertThat(readValue(returning, 0, "expiring")).isNull();
        }
    }

    /** After the restart, only the manifest tells the consumer why the producer's merged run lacks the entry. */
    @Test
    void acceptsCopiedRunAfterWatermarkDecreaseAndRestart() {
        ManualRuntime runtime = new ManualRuntime();
        ReplicaStore producer = openReplica(new SimulatedStoreDisk(), runtime, Role.PRODUCER);
        ReplicaStore consumer = openReplica(new SimulatedStoreDisk(), runtime, Role.CONSUMER);
        long[] watermarks = {0, 100, Long.MIN_VALUE, Long.MIN_VALUE};
        for (int epoch = 1; epoch <= watermarks.length; epoch++) {
            if (epoch == watermarks.length) {
                consumer.close();
                consumer = openReplica(consumer.disk(), runtime, Role.CONSUMER);
            }
            Segment segment = epoch == 1 ? new Segment().put("expiring", "value", 100) : new Segment();
            byte[] entries = segment.put("large", LARGE_VALUE).encode();
            for (StateStore store : List.of(producer.store(), consumer.store())) {
                store.applySegment(0, createPosition(epoch, watermarks[epoch - 1]), entries);
                store.requestFlush();
            }
            runtime.runFor(Duration.ofSeconds(2));
        }

        consumer.fetchRuns(producer, Integer.MAX_VALUE);

        assertThat(consumer.getMeter("copied.bytes")).isPositive();
        assertThat(consumer.getMeter("divergent.copies")).isZero();
        assertThat(scanShard(consumer.store(), 0)).containsOnlyKeys("large");
    }

    private static ReplicaStore openReplica(SimulatedStoreDisk disk, ManualRuntime runtime, Role role) {
        MeterRegistry meters = new SimpleMeterRegistry();
        LsmStateStore store = LsmStateStore.open(
                disk, new StoreMemory(16 << 20, 0), ReplicaStore.HASH_SEED, StoreSizes.DEFAULT, runtime, meters);
        store.getRunExchange().orElseThrow().setRole(0, role);
        return new ReplicaStore(store, disk, meters);
    }

    @Test
    void keepsEntriesInSnapshotThatLaterWatermarkReclaims() {
        try (StateStore store = openStore(new SimulatedStoreDisk())) {
            writeFirstRun(store);
            try (ShardSnapshot snapshot = store.openSnapshot(0)) {
                raiseAndLowerWatermark(store);

                assertThat(scanSnapshot(snapshot)).containsAllEntriesOf(Map.of("expiring", "secret"));
            }
        }
    }

    @Test
    void purgesReclaimedEntriesAfterWatermarkDecreases() {
        SimulatedStoreDisk disk = new SimulatedStoreDisk();
        try (StateStore store = openStore(disk)) {
            writeFirstRun(store);
            raiseAndLowerWatermark(store);

            assertThat(store.purgeShards(List.of(0L)).join()).isTrue();
            assertThat(store.overwriteFreeSpace().join()).isTrue();
        }
        byte[] data = new byte[(int) disk.getDataBytes()];
        disk.readFromDevice(0, data);
        assertThat(new String(data, StandardCharsets.ISO_8859_1).indexOf("secret"))
                .isNegative();
    }

    /** With {@code isMerged}, so much expires that a merge frees its space. Otherwise the entry stays in its run. */
    @ParameterizedTest(name = "isMerged={0}")
    @ValueSource(booleans = {false, true})
    void omitsReclaimedEntriesFromEntryCache(boolean isMerged) {
        ManualRuntime runtime = new ManualRuntime();
        MeterRegistry meters = new SimpleMeterRegistry();
        try (StateStore store = LsmStateStore.open(
                new SimulatedStoreDisk(), new StoreMemory(16 << 20, 1 << 20), 1, StoreSizes.DEFAULT, runtime, meters)) {
            Segment segment = new Segment().put("expiring", "value", 100);
            IntStream.range(0, 20)
                    .forEach(index -> segment.put("large" + index, LARGE_VALUE, isMerged ? 100 : 1_000_000));
            store.applySegment(0, createPosition(1, 0), segment.encode());
            store.requestFlush();
            for (int round = 0; round < 20; round++) {
                runtime.runFor(Duration.ofSeconds(1));
                assertThat(readValue(store, 0, "expiring")).isEqualTo("value");
            }
            double readCount = meters.counter("keylane.store.disk.reads").count();
            assertThat(readValue(store, 0, "expiring")).isEqualTo("value");
            assertThat(meters.counter("keylane.store.disk.reads").count()).isEqualTo(readCount);

            Gauge usedBytes = meters.get("keylane.store.disk.used.bytes").gauge();
            double initialBytes = usedBytes.value();

            store.applySegment(0, createPosition(2, 100), new byte[0]);
            if (isMerged) {
                store.requestFlush();
                runtime.runFor(Duration.ofSeconds(2));
                assertThat(usedBytes.value()).as("bytes after the merge").isLessThan(initialBytes / 10);
            }
            store.applySegment(0, createPosition(3, 0), new byte[0]);

            assertThat(scanShard(store, 0)).doesNotContainKey("expiring").hasSize(isMerged ? 0 : 20);
            for (int round = 0; round < 20; round++) {
                assertThat(readValue(store, 0, "expiring")).isNull();
                store.requestFlush();
                runtime.runFor(Duration.ofSeconds(1));
            }
        }
    }
}
