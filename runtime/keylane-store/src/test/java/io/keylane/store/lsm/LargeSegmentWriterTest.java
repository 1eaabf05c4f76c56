package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.scanShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.StateStore;
import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.disk.FileStoreDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeSegmentWriterTest {
    private final ManualRuntime runtime = new ManualRuntime();
    private final MeterRegistry meters = new SimpleMeterRegistry();

    @Test
    void writesEachPartToDiskBeforeReadingNext(@TempDir Path directory) {
        try (StateStore store = openStore(directory)) {
            store.applySegmentParts(0, createPosition(1), consumer -> {
                for (int partIndex = 0; partIndex < 4; partIndex++) {
                    assertThat(meters.get("keylane.store.disk.used.bytes")
                                    .gauge()
                                    .value())
                            .isGreaterThanOrEqualTo(partIndex * 1.2e6);
                    consumer.accept(createPart("part-" + partIndex));
                }
            });

            assertThat(meters.get("keylane.store.memtable.bytes").gauge().value())
                    .isZero();
            assertThat(scanShard(store, 0)).hasSize(40_000);
        }
    }

    @Test
    void combinesRunsOfManyPartsAndKeepsTheirDeletes(@TempDir Path directory) {
        int partCount = 400;
        String largeValue = "v".repeat(20_000);
        Segment stored = new Segment();
        Map<String, String> expectedValues = new TreeMap<>(Map.of("large", largeValue));
        for (int index = 0; index < partCount; index++) {
            stored.put("deleted-" + index, "stored");
            expectedValues.put("written-" + index, "second");
        }
        expectedValues.put("written-" + partCount, "first");
        try (StateStore store = openStore(directory)) {
            store.applySegment(0, createPosition(1), stored.encode());

            store.applySegmentParts(0, createPosition(2), consumer -> {
                for (int index = 0; index < partCount; index++) {
                    consumer.accept(new Segment()
                            .delete("deleted-" + index)
                            .put("written-" + index, "second")
                            .put("written-" + (index + 1), "first")
                            .put("large", largeValue)
                            .encode());
                }
                assertThat(scanShard(store, 0)).hasSize(partCount);
                assertThat(meters.get("keylane.store.disk.used.bytes").gauge().value())
                        .isLessThan(partCount * largeValue.length() / 2.0);
            });

            assertThat(scanShard(store, 0)).isEqualTo(expectedValues);
        }
    }

    /** The merge of these 52 MB takes 3 s at the minimum rate, and 1.25 s at 8 times the flush rate. */
    @Test
    void mergesAtRateOfSegmentsInParts(@TempDir Path directory) {
        try (StateStore store = openStore(directory)) {
            for (int epoch = 1; epoch <= 20; epoch++) {
                String prefix = epoch + "-";
                store.applySegmentParts(
                        0, createPosition(epoch), List.of(createPart(prefix + 0), createPart(prefix + 1))::forEach);
            }

            runtime.runFor(Duration.ofSeconds(2));

            assertThat(meters.counter("keylane.store.compacted.bytes").count()).isGreaterThan(50e6);
        }
    }

    private StateStore openStore(Path directory) {
        return LsmStateStore.open(
                new FileStoreDisk(directory), new StoreMemory(64 << 20, 0), 1, StoreSizes.DEFAULT, runtime, meters);
    }

    private static byte[] createPart(String prefix) {
        Segment part = new Segment();
        String value = "v".repeat(120);
        for (int index = 0; index < 10_000; index++) {
            part.put(prefix + "-" + index, value);
        }
        return part.encode();
    }
}
