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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeSegmentWriterTest {
    private final ManualRuntime runtime = new ManualRuntime();
    private final MeterRegistry meters = new SimpleMeterRegistry();

    @Test
    void writesEachPartToDiskBeforeReadingNext(@TempDir Path directory) {
        try (StateStore store = openStore(directory)) {
            store.applySegmentParts(0, createPosition(1), 4, partIndex -> {
                assertThat(meters.get("keylane.store.disk.used.bytes").gauge().value())
                        .isGreaterThanOrEqualTo(partIndex * 1.2e6);
                return createPart("part-" + partIndex);
            });

            assertThat(meters.get("keylane.store.memtable.bytes").gauge().value())
                    .isZero();
            assertThat(scanShard(store, 0)).hasSize(40_000);
        }
    }

    /** The merge of these 52 MB takes 3 s at the minimum rate, and 1.25 s at 8 times the flush rate. */
    @Test
    void mergesAtRateOfSegmentsInParts(@TempDir Path directory) {
        try (StateStore store = openStore(directory)) {
            for (int epoch = 1; epoch <= 20; epoch++) {
                String prefix = epoch + "-";
                store.applySegmentParts(0, createPosition(epoch), 2, partIndex -> createPart(prefix + partIndex));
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
