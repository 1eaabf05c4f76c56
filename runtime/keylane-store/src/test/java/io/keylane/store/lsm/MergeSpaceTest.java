package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.copyShard;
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

    @KnownIssue("The merge is due when a third of the shard is overwritten, and then no longer fits.")
    @Test
    void failsToReclaimOverwrittenValuesWhileMergeStillFits() {
        int keyCount = 2000;
        disk.setCapacityBytes((long) keyCount * VALUE_BYTES * 11 / 4);

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 20; count++) {
                        overwriteValues(store, count % 5 * keyCount / 5, keyCount / 5);
                        runtime.runFor(Duration.ofSeconds(5));
                    }
                })
                .hasMessageContaining("No space left");
    }

    @KnownIssue("A shard keeps its outdated runs until the copy that replaces them is complete.")
    @Test
    void failsToReplaceShardWhoseCopyFitsOnlyWithoutIt() {
        overwriteValues(store);
        LsmStateStore source = openStore(new SimulatedStoreDisk(), new SimpleMeterRegistry());
        overwriteValues(source);
        disk.setCapacityBytes(LIVE_BYTES * 3 / 2);

        assertThatThrownBy(() -> copyShard(source, 0, store, 0)).hasMessageContaining("No space left");
    }

    @KnownIssue("A tombstone counts as the mean entry of the shard's oldest run, whatever it hides.")
    @Test
    void failsToReclaimRemovedLargeValuesBesideManySmallOnes() {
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

        assertThatThrownBy(() -> assertThat(getUsedBytes(meters)).isLessThan(LIVE_BYTES))
                .isInstanceOf(AssertionError.class);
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

    private void overwriteValues(LsmStateStore target, int firstIndex, int keyCount) {
        Segment segment = new Segment();
        String value = String.valueOf(++epoch % 10).repeat(VALUE_BYTES);
        for (int index = firstIndex; index < firstIndex + keyCount; index++) {
            segment.put("key-" + index, value);
            expectedValues.put("key-" + index, value);
        }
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
