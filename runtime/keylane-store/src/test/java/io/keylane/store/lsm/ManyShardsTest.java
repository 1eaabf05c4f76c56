package io.keylane.store.lsm;

import static io.keylane.store.StoreFixtures.createPosition;
import static io.keylane.store.StoreFixtures.scanShard;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.StoreFixtures.Segment;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.testing.SimulatedStoreDisk;
import io.keylane.testsupport.KnownIssue;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A store with the smallest {@code storage.cache}, and more shards than that is meant for. */
final class ManyShardsTest {
    private static final long CACHE_BYTES = 16 << 20;

    private final ManualRuntime runtime = new ManualRuntime();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final LsmStateStore store = LsmStateStore.open(
            new SimulatedStoreDisk(), new StoreMemory(CACHE_BYTES, 0), 1, StoreSizes.DEFAULT, runtime, meters);

    @Test
    void keepsRunDirectoriesWithinCache() {
        assertThat(measurePeakMetadataBytes(800, 19)).isLessThan(CACHE_BYTES);
    }

    @KnownIssue("Each shard may have 6 runs, and imports, restores and moves ignore the size of a heap.")
    @Test
    void failsToKeepRunDirectoriesOfAnyShardCountWithinCache() {
        assertThat(measurePeakMetadataBytes(3000, 5)).isGreaterThan(CACHE_BYTES);
    }

    private long measurePeakMetadataBytes(int shardCount, int flushCount) {
        long peakBytes = 0;
        for (int epoch = 1; epoch <= flushCount; epoch++) {
            byte[] entries = new Segment().put("key-" + epoch, "v").encode();
            for (int shard = 0; shard < shardCount; shard++) {
                store.applySegment(shard, createPosition(epoch), entries);
            }
            store.requestFlush();
            runtime.runFor(Duration.ofSeconds(2));
            peakBytes = Math.max(peakBytes, (long)
                    meters.get("keylane.store.metadata.bytes").gauge().value());
        }
        assertThat(scanShard(store, shardCount - 1)).hasSize(flushCount);
        return peakBytes;
    }
}
