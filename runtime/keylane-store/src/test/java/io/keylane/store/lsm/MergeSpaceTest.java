package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.scanShard;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.store.RunExchange.Role;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.keylane.testsupport.KnownIssue;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merges on a disk that is nearly full. */
final class MergeSpaceTest {
    private static final int VALUE_BYTES = 10_000;
    private static final int KEY_COUNT = 100;
    private static final long LIVE_BYTES = (long) KEY_COUNT * VALUE_BYTES;

    private final ManualRuntime runtime = new ManualRuntime();
    private final SimulatedStoreDisk disk = new SimulatedStoreDisk();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final LsmStateStore store = openStore(disk, meters);
    private final Map<String, String> expectedValues = new TreeMap<>();
    private long epoch;

    @Test
    void startsMergeOnlyWhenItFits() {
        flushWithoutMerge();
        long fileBytes = disk.getDataBytes();
        disk.setCapacityBytes(fileBytes + LIVE_BYTES / 2);
        disk.setOperationObserver(() -> assertThat(disk.getDataBytes()).isEqualTo(fileBytes));

        store.getRunExchange().orElseThrow().setRole(0, Role.INDEPENDENT);
        runtime.runFor(Duration.ofSeconds(30));

        disk.setOperationObserver(() -> {});
        verifyMergeResumes();
    }

    @Test
    void abandonsMergeThatFillsDisk() {
        flushWithoutMerge();
        long fileBytes = disk.getDataBytes();
        double usedBytes = getUsedBytes(meters);
        disk.setOperationObserver(() -> {
            if (disk.getDataBytes() > fileBytes) {
                disk.setCapacityBytes(fileBytes + LIVE_BYTES / 2);
            }
        });

        store.getRunExchange().orElseThrow().setRole(0, Role.INDEPENDENT);
        runtime.runUntil(() -> disk.getFreeBytes() < LIVE_BYTES);

        store.checkRunning();
        assertThat(disk.getDataBytes()).isEqualTo(fileBytes);
        assertThat(getUsedBytes(meters)).isEqualTo(usedBytes);
        disk.setOperationObserver(() -> {});
        verifyMergeResumes();
    }

    @Test
    void reportsPurgeThatDoesNotFit() {
        overwriteValues(store);
        disk.setCapacityBytes(disk.getDataBytes() + LIVE_BYTES / 2);

        var purge = store.purgeShards(List.of(0L));

        assertThatThrownBy(() -> runtime.runUntil(() -> {
                    store.checkRunning();
                    return purge.isDone()
                            || runtime.getNanos() > Duration.ofMinutes(1).toNanos();
                }))
                .hasMessageContaining("No space left");
    }

    @Test
    void abandonsCopyOfMergedRunThatDoesNotFit() {
        flushWithoutMerge();
        long fileBytes = disk.getDataBytes();
        double usedBytes = getUsedBytes(meters);
        SimulatedStoreDisk producerDisk = new SimulatedStoreDisk();
        MeterRegistry producerMeters = new SimpleMeterRegistry();
        LsmStateStore producer = openStore(producerDisk, producerMeters);
        epoch = 0;
        for (int count = 0; count < 4; count++) {
            overwriteValues(producer);
        }
        runtime.runFor(Duration.ofSeconds(5));
        disk.setCapacityBytes(fileBytes + LIVE_BYTES / 2);

        boolean isIdle = new ReplicaStore(store, disk, meters)
                .fetchRuns(new ReplicaStore(producer, producerDisk, producerMeters), Integer.MAX_VALUE);

        assertThat(isIdle).isFalse();
        assertThat(disk.getDataBytes()).isEqualTo(fileBytes);
        assertThat(getUsedBytes(meters)).isEqualTo(usedBytes);
        verifyMergeResumes();
    }

    @Test
    void reclaimsOverwrittenValuesAcrossMergeBarrierOnSmallDisk() {
        disk.setCapacityBytes(LIVE_BYTES * 9 / 2);
        overwriteValues(store);
        store.getRunExchange().orElseThrow().setMergeBarriers(Map.of(0L, epoch));

        for (int count = 0; count < 10; count++) {
            overwriteValues(store);
            runtime.runFor(Duration.ofSeconds(2));
        }

        assertThat(getUsedBytes(meters)).isLessThan(LIVE_BYTES * 1.2);
        assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
    }

    @ParameterizedTest(name = "keyCount={0}, flushIntervalSeconds={1}, role={2}")
    @CsvSource({"2000, 5, INDEPENDENT", "2000, 0, INDEPENDENT", "100, 0, INDEPENDENT", "100, 0, CONSUMER"})
    void reclaimsOverwrittenValuesWhileMergeStillFits(int keyCount, int flushIntervalSeconds, Role role) {
        limitDisk((long) keyCount * VALUE_BYTES * 11 / 4);
        store.getRunExchange().orElseThrow().setRole(0, role);

        for (int count = 0; count < 20; count++) {
            overwriteValues(store, count % 5 * keyCount / 5, keyCount / 5);
            runtime.runFor(Duration.ofSeconds(flushIntervalSeconds));
        }

        assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
    }

    @KnownIssue("A merge needs space for a second copy of its shard.")
    @Test
    void failsToReclaimOverwrittenValuesOfShardThatTakesOverHalfOfDisk() {
        limitDisk(LIVE_BYTES * 7 / 4);

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 20; count++) {
                        overwriteValues(store, count % 5 * KEY_COUNT / 5, KEY_COUNT / 5);
                    }
                })
                .hasMessageContaining("No space left");
    }

    @Test
    void delaysQueuedFlushesOfSeveralShardsUntilMergesHaveFreedSpace() {
        limitDisk(4 * LIVE_BYTES * 7 / 4);

        for (int count = 0; count < 40; count++) {
            Segment segment = createOverwrites(count % 10 * KEY_COUNT / 10, KEY_COUNT / 10);
            for (int shard = 0; shard < 4; shard++) {
                store.applySegment(shard, createPosition(epoch), segment.encode());
            }
            store.requestFlush();
        }
        runtime.runUntil(() -> {
            store.checkRunning();
            return IntStream.range(0, 4)
                    .allMatch(shard -> store.getDurablePosition(shard).equals(createPosition(epoch)));
        });

        IntStream.range(0, 4)
                .forEach(shard -> assertThat(scanShard(store, shard)).isEqualTo(expectedValues));
    }

    @Test
    void reclaimsRemovedLargeValuesBesideManySmallOnes() {
        Segment values = new Segment();
        Segment removals = new Segment();
        IntStream.range(0, 20_000).forEach(index -> values.put("small-" + index, "v"));
        for (int index = 0; index < KEY_COUNT; index++) {
            values.put("large-" + index, "v".repeat(VALUE_BYTES));
            removals.delete("large-" + index);
        }
        for (Segment segment : List.of(values, removals)) {
            store.applySegment(0, createPosition(++epoch), segment.encode());
            store.requestFlush();
            runtime.runFor(Duration.ofSeconds(30));
        }

        assertThat(getUsedBytes(meters)).isLessThan(LIVE_BYTES / 2.0);
        assertThat(scanShard(store, 0)).hasSize(20_000);
    }

    @ParameterizedTest(name = "replacementBytes={0}, smallCount={1}")
    @CsvSource({"1, 0", "1, 20000", "2000, 0"})
    void reclaimsLargeValuesThatSmallOnesReplace(int replacementBytes, int smallCount) {
        Segment values = createOverwrites(0, KEY_COUNT);
        IntStream.range(0, smallCount).forEach(index -> values.put("small-" + index, "v"));
        store.applySegment(0, createPosition(epoch), values.encode());
        store.requestFlush();
        runtime.runFor(Duration.ofSeconds(2));
        store.close();
        MeterRegistry newMeters = new SimpleMeterRegistry();
        LsmStateStore reopenedStore = openStore(disk, newMeters);

        Segment replacements = new Segment();
        IntStream.range(0, KEY_COUNT).forEach(index -> replacements.put("key-" + index, "v".repeat(replacementBytes)));
        reopenedStore.applySegment(0, createPosition(++epoch), replacements.encode());
        reopenedStore.requestFlush();
        runtime.runFor(Duration.ofSeconds(30));

        assertThat(getUsedBytes(newMeters)).isLessThan(LIVE_BYTES / 2.0);
        assertThat(scanShard(reopenedStore, 0)).hasSize(KEY_COUNT + smallCount);
    }

    @Test
    void returnsFreeExtentsWhenDiskBecomesFull() {
        for (int count = 0; count < 4; count++) {
            overwriteValues(store);
        }
        runtime.runFor(Duration.ofSeconds(10));
        assertThat(disk.getDataBytes()).isGreaterThan(4 * LIVE_BYTES);

        disk.setCapacityBytes(disk.getDataBytes() + LIVE_BYTES / 10);
        runtime.runFor(Duration.ofSeconds(10));

        assertThat(disk.getDataBytes()).isLessThan(LIVE_BYTES * 3 / 2);
        assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
        store.close();
        assertThat(scanShard(openStore(disk, new SimpleMeterRegistry()), 0)).isEqualTo(expectedValues);
    }

    @Test
    void mergesIntoFreeExtentsAndShrinksFileOnDiskWithoutFreeSpace() {
        for (int count = 0; count < 4; count++) {
            overwriteValues(store);
        }
        runtime.runFor(Duration.ofSeconds(10));
        limitDisk(disk.getDataBytes());

        for (int count = 0; count < 20; count++) {
            overwriteValues(store);
            runtime.runFor(Duration.ofSeconds(2));
        }

        assertThat(disk.getFreeBytes()).isGreaterThan(LIVE_BYTES);
        assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
    }

    /** Returns after the store has measured the new capacity. */
    private void limitDisk(long capacityBytes) {
        disk.setCapacityBytes(capacityBytes);
        runtime.runFor(Duration.ofSeconds(2));
    }

    /** Leaves runs whose merge is due, and waits for a copy. */
    private void flushWithoutMerge() {
        store.getRunExchange().orElseThrow().setRole(0, Role.CONSUMER);
        for (int count = 0; count < 4; count++) {
            overwriteValues(store);
        }
    }

    private void verifyMergeResumes() {
        store.checkRunning();
        assertThat(getUsedBytes(meters)).isGreaterThan(4.0 * LIVE_BYTES);
        disk.setCapacityBytes(Long.MAX_VALUE);
        runtime.runFor(Duration.ofSeconds(15));
        assertThat(getUsedBytes(meters)).isLessThan(LIVE_BYTES * 1.2);
        assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
    }

    private void overwriteValues(LsmStateStore target) {
        overwriteValues(target, 0, KEY_COUNT);
    }

    private Segment createOverwrites(int firstIndex, int keyCount) {
        Segment segment = new Segment();
        String value = String.valueOf(++epoch % 10).repeat(VALUE_BYTES);
        for (int index = firstIndex; index < firstIndex + keyCount; index++) {
            segment.put("key-" + index, value);
            expectedValues.put("key-" + index, value);
        }
        return segment;
    }

    private void overwriteValues(LsmStateStore target, int firstIndex, int keyCount) {
        Segment segment = createOverwrites(firstIndex, keyCount);
        target.applySegment(0, createPosition(epoch), segment.encode());
        target.requestFlush();
        runtime.runUntil(() -> {
            target.checkRunning();
            return target.getDurablePosition(0).equals(createPosition(epoch));
        });
    }

    private LsmStateStore openStore(SimulatedStoreDisk storeDisk, MeterRegistry registry) {
        return LsmStateStore.open(storeDisk, new StoreMemory(64 << 20, 0), 1, StoreSizes.DEFAULT, runtime, registry);
    }

    private static double getUsedBytes(MeterRegistry registry) {
        return registry.get("keylane.store.disk.used.bytes").gauge().value();
    }
}
