package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.copyShard;
import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.store.RunExchange;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The reads of shard 0 have all memory of a store, when those of shard 1 arrive. */
class TakeoverTest {
    private static final int KEY_COUNT = 60_000;

    private final ManualRuntime runtime = new ManualRuntime();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private StateStore store;
    private int nextKeyNumber;

    private void openStore(int offHeapBytes, int secondKeyCount, boolean isStandby) {
        store = LsmStateStore.open(
                new SimulatedStoreDisk(),
                new StoreMemory(256 << 10, offHeapBytes),
                1,
                StoreSizes.DEFAULT,
                runtime,
                meters);
        writeKeys(0, KEY_COUNT);
        writeKeys(1, secondKeyCount);
        runtime.runUntil(store.purgeShards(List.of(0L, 1L))::isDone);
        RunExchange exchange = store.getRunExchange().orElseThrow();
        exchange.setRole(0, RunExchange.Role.PRODUCER);
        exchange.setRole(1, RunExchange.Role.CONSUMER);
        exchange.setStandby(1, isStandby ? "first" : null);
        for (int step = 0; step < 105; step++) {
            readAbsentKeys(0, 1000);
            runtime.runFor(Duration.ofMillis(50));
        }
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private void writeKeys(int shard, int keyCount) {
        Segment segment = new Segment();
        IntStream.range(0, keyCount).forEach(number -> segment.put("\1" + number, " ".repeat(60)));
        store.applySegment(shard, createPosition(1), segment.encode());
    }

    /** Returns the block reads per key. */
    private double readAbsentKeys(int shard, int keyCount) {
        double initialCount = meters.counter("keylane.store.disk.reads").count();
        for (int index = 0; index < keyCount; index++) {
            assertThat(readValue(store, shard, "\1" + nextKeyNumber++ % KEY_COUNT + "-"))
                    .isNull();
        }
        return (meters.counter("keylane.store.disk.reads").count() - initialCount) / keyCount;
    }

    private void readBothShards() {
        readAbsentKeys(0, 100);
        readAbsentKeys(1, 100);
        runtime.runFor(Duration.ofMillis(50));
    }

    @Test
    void loadsFiltersAfterFirstHundredLookups() {
        openStore(96 << 10, KEY_COUNT, false);
        assertThat(readAbsentKeys(1, 1)).isGreaterThanOrEqualTo(1);

        readBothShards();
        runtime.runFor(Duration.ofMillis(10));

        assertThat(readAbsentKeys(1, 2000)).isLessThan(0.15);
    }

    @Test
    void loadsFiltersAsSoonAsSlowReadHasReleasedTheirPages() {
        openStore(96 << 10, KEY_COUNT, false);
        // The entry cache's share is free until it has grown.
        for (int number = 0; number < KEY_COUNT; number += 20) {
            readValue(store, 0, "\1" + number);
        }

        store.searchKeys(
                0,
                new ScanRange(new byte[0], new byte[0], 1, 1000),
                CheckpointId.INITIAL,
                (bytes, offset, length) -> {
                    IntStream.range(0, 5).forEach(step -> readBothShards());
                    return true;
                },
                new ByteWriter());
        assertThat(readAbsentKeys(1, 2000)).isGreaterThan(0.4);
        runtime.runFor(Duration.ofMillis(10));

        assertThat(readAbsentKeys(1, 2000)).isLessThan(0.2);
    }

    @Test
    void delaysLookupsOfStandbyShardUntilItHasFilters() {
        openStore(96 << 10, KEY_COUNT, true);
        assertThat(readAbsentKeys(1, 127)).isGreaterThan(0.9);

        assertThat(readAbsentKeys(1, 2000)).isLessThan(0.2);
    }

    @Test
    void givesNoFiltersToStandbyShardForFewOfManyLookups() {
        openStore(96 << 10, KEY_COUNT, true);
        readAbsentKeys(0, 5000);

        assertThat(readAbsentKeys(1, 500)).isGreaterThan(0.9);
    }

    @Test
    void loadsFiltersOfImportedShardBeforeItsFirstLookup() {
        openStore(96 << 10, KEY_COUNT, false);
        store.getRunExchange().orElseThrow().setRole(2, RunExchange.Role.PRODUCER);

        copyShard(store, 1, store, 2);
        runtime.runFor(Duration.ofMillis(100));

        assertThat(readAbsentKeys(2, 2000)).isLessThan(0.2);
    }

    @Test
    void keepsFiltersOfSmallRunsOfStandbyShard() {
        openStore(48 << 10, KEY_COUNT / 16, true);

        assertThat(readAbsentKeys(1, 2000)).isLessThan(0.5);
    }
}
