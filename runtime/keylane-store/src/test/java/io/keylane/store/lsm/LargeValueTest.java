package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.scanShard;
import static io.keylane.store.StoreFixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.LargeCells;
import io.keylane.store.ReadBatch;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import io.keylane.store.StoreException;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeValueTest {
    private static final int VALUE_BYTES = 3 << 20;

    private final SimulatedStoreDisk disk = new SimulatedStoreDisk();
    private final MeterRegistry meters = new SimpleMeterRegistry();

    /** Background merges would add to the read bytes. */
    private final ManualRuntime runtime = new ManualRuntime();

    private final StateStore store =
            LsmStateStore.open(disk, new StoreMemory(256 << 20, 256 << 20), 1, StoreSizes.DEFAULT, runtime, meters);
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
            store.requestFlush();
            runtime.runUntil(() -> store.getDurablePosition(0).equals(store.getPosition(0)));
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
        CompletableFuture<Boolean> purge = store.purgeShards(List.of(0L));
        runtime.runUntil(purge::isDone);
        assertThat(purge.join()).isTrue();
        assertThat(scanShard(store, 0).equals(expectedValues)).isTrue();
    }

    @Test
    void reportsDamageInLargeValueThatScanPasses() {
        disk.flipBit(VALUE_BYTES / 2, 0);

        assertThatThrownBy(() -> scanRange("kn", "ko", true, new ByteWriter())).isInstanceOf(StoreException.class);
    }

    @Test
    void reportsLengthOfLargeCellsWithoutCopyingThem() {
        store.applySegment(
                0,
                createPosition(4),
                new Segment().put("km4", "4".repeat(VALUE_BYTES), 1000).encode());
        var batch = new ReadBatch(3, new long[3], toBytes("km1km4km5"), new int[] {0, 3, 6}, new int[] {3, 3, 3}, true);
        store.readCells(batch, new ByteWriter());
        double initialBytes = countReadBytes();
        ByteWriter cells = new ByteWriter();

        store.readCells(batch, cells);

        assertThat(cells.getSize() + countReadBytes() - initialBytes).isLessThan(VALUE_BYTES / 4.0);
        ByteReader reader = new ByteReader(cells.toByteArray());
        EntryCursor cell = new EntryCursor();
        for (int index = 0; index < 2; index++) {
            cell.readCell(reader);
            assertThat(cell.getExpiry()).isEqualTo(1000);
            // The header takes 4 bytes, and the expiry time 2.
            assertThat(LargeCells.readCellLength(reader.getArray(), cell)).isEqualTo(VALUE_BYTES + 6);
        }
        cell.readCell(reader);
        assertThat(cell.isPresent()).isFalse();
    }
}
