package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TableHashingTest {
    private static final int OFF_HEAP_BYTES = 8 << 20;

    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final ManualRuntime runtime = new ManualRuntime();
    private final StateStore store = LsmStateStore.open(
            new SimulatedStoreDisk(), new StoreMemory(512 << 20, OFF_HEAP_BYTES), 1, StoreSizes.DEFAULT, runtime, meters);

    /** Null stands for an absent key. */
    private final Map<String, String> expectedValues = new HashMap<>();

    private long epoch;

    @AfterEach
    void closeStore() {
        store.close();
    }

    private void writeRun(long shard, Segment segment) {
        store.applySegment(shard, createPosition(++epoch), segment.encode());
        store.requestFlush();
        runtime.runFor(Duration.ofSeconds(2));
    }

    /** Each of the three first bytes gets its own tables. */
    private void writeKeys(int keyCount, int valueLength) {
        Segment segment = new Segment();
        for (int number = 0; number < keyCount; number++) {
            String key = number % 3 + "-key-" + number;
            expectedValues.put(key, "v".repeat(valueLength) + number);
            expectedValues.put(key + "-absent", null);
            segment.put(key, expectedValues.get(key));
        }
        writeRun(0, segment);
    }

    /** Returns the number of block reads. */
    private double verifyValues() {
        double initialCount = meters.counter("keylane.store.disk.reads").count();
        expectedValues.forEach((key, value) -> assertThat(readValue(store, 0, key)).isEqualTo(value));
        return meters.counter("keylane.store.disk.reads").count() - initialCount;
    }

    private void buildCopies() {
        verifyValues();
        runtime.runFor(Duration.ofSeconds(2));
    }

    private double getOffHeapBytes() {
        return meters.get("keylane.store.off.heap.bytes").gauge().value();
    }

    @Test
    void answersFromCopiesAcrossOverwritesDeletionsAndExpiry() {
        writeKeys(9000, 100);
        writeRun(0, new Segment().put("0-key-0", "new").delete("1-key-1").put("2-key-2", "expiring", 10).put("", ""));
        expectedValues.putAll(Map.of("0-key-0", "new", "2-key-2", "expiring", "", ""));
        expectedValues.put("1-key-1", null);
        assertThat(getOffHeapBytes()).as("before any lookup").isZero();

        buildCopies();
        assertThat(verifyValues()).isZero();

        store.applySegment(0, createPosition(10), new byte[0]);
        expectedValues.put("2-key-2", null);
        assertThat(verifyValues()).isZero();
        store.deleteShard(0);
        runtime.runFor(Duration.ofSeconds(2));
        assertThat(getOffHeapBytes()).isZero();
    }

    @Test
    void copiesNoTableWithLargeValues() {
        writeKeys(100, 5000);
        buildCopies();
        assertThat(getOffHeapBytes()).isZero();
        assertThat(verifyValues()).isPositive();
    }

    @Test
    void exceedsItsShareOfMemoryByAtMostOneTable() {
        writeKeys(6000, 600);
        buildCopies();
        assertThat(getOffHeapBytes()).isBetween(OFF_HEAP_BYTES / 5.0, OFF_HEAP_BYTES / 5.0 + 2 * StoreSizes.DEFAULT.tableBytes());
        assertThat(verifyValues()).isBetween(1.0, 5000.0);
    }

    @Test
    void keepsCopiesOnlyWhileTheyAreRead() {
        writeKeys(300, 10);
        buildCopies();
        for (int round = 0; round < 6; round++) {
            runtime.runFor(Duration.ofSeconds(30));
            assertThat(verifyValues()).isZero();
        }
        runtime.runFor(Duration.ofMinutes(3));
        assertThat(getOffHeapBytes()).isZero();
    }

    @Test
    void dropsCopiesWhenPageCacheNeedsTheirMemory() {
        writeKeys(300, 10);
        buildCopies();
        assertThat(getOffHeapBytes()).isPositive();
        writeRun(1, new Segment().put("large", "v".repeat(OFF_HEAP_BYTES / 8 * 7)));
        buildCopies();
        assertThat(getOffHeapBytes()).isZero();
    }
}
