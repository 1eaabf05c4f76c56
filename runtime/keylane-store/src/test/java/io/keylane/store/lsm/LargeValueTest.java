package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.flushShard;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeValueTest {
    private static final int VALUE_BYTES = 3 << 20;

    private final SimulatedStoreDisk disk = new SimulatedStoreDisk();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final StateStore store = LsmStateStore.open(disk, 256 << 20, meters);
    private final Map<String, String> expectedValues = new TreeMap<>();

    /** Each of three runs has a large value between two small ones. */
    @BeforeEach
    void writeRuns() {
        for (int epoch = 1; epoch <= 3; epoch++) {
            Map<String, String> values = Map.of(
                    "ka" + epoch,
                    "small",
                    "km" + epoch,
                    String.valueOf(epoch).repeat(VALUE_BYTES),
                    "kz" + epoch,
                    "small");
            Segment segment = new Segment();
            values.forEach((key, value) -> segment.put(key, value, 1000));
            expectedValues.putAll(values);
            store.applySegment(0, createPosition(epoch), segment.encode());
            flushShard(store, 0);
        }
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private boolean scanRange(String fromKey, String toKey, boolean admitsLargeCells, ByteWriter page) {
        return store.scanEntries(
                0, new ScanRange(toBytes(fromKey), toBytes(toKey), 100, 1 << 20, cellBytes -> admitsLargeCells), page);
    }

    private double countReadBytes() {
        return meters.counter("keylane.store.disk.read.bytes").count();
    }

    @Test
    void readsOnlyLargeValuesThatScanReturns() {
        scanRange("kn", "ko", true, new ByteWriter());
        double initialBytes = countReadBytes();

        assertThat(scanRange("kn", "ko", true, new ByteWriter())).isTrue();
        assertThat(countReadBytes() - initialBytes).isLessThan(VALUE_BYTES / 4.0);

        ByteWriter page = new ByteWriter();
        scanRange("km2", "km3", true, page);
        assertThat(page.getSize()).isGreaterThan(VALUE_BYTES);
        assertThat(countReadBytes() - initialBytes).isLessThan(1.5 * VALUE_BYTES);
    }

    @Test
    void endsPageBeforeLargeValueThatIsNotAdmitted() {
        ByteWriter page = new ByteWriter();

        assertThat(scanRange("km", "kn", false, page)).isFalse();
        assertThat(page.getSize()).isZero();
    }

    @Test
    void scansAndMergesLargeValuesUnchanged() {
        assertThat(scanShard(store, 0).equals(expectedValues)).isTrue();
        assertThat(store.purgeShards(List.of(0L)).join()).isTrue();
        assertThat(scanShard(store, 0).equals(expectedValues)).isTrue();
    }

    @Test
    void reportsDamageInLargeValueThatScanPasses() {
        disk.flipBit(VALUE_BYTES / 2, 0);

        assertThatThrownBy(() -> scanRange("kn", "ko", true, new ByteWriter())).isInstanceOf(StoreException.class);
    }
}
