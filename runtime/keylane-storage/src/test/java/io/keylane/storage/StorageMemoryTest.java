package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.store.StoreMemory;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageMemoryTest {
    @ParameterizedTest
    @ValueSource(longs = {90, 150, 700, 4 << 10, 38 << 10, 1 << 20})
    void givesStoreMostOfTheLimitWithoutExceedingIt(long spareMebibytes) {
        long spareBytes = spareMebibytes << 20;
        var memory =
                new StorageMemory(StorageMemory.EMPTY_NODE_BYTES + spareBytes, 24, Optional.empty(), Optional.empty());
        long heapBytes = memory.getYoungGenerationBytes() + memory.getOldGenerationBytes();
        StoreMemory store = memory.planStoreMemory(heapBytes);

        assertThat(heapBytes).isLessThan(2_000_000_000L);
        assertThat(memory.limitBytes() - heapBytes - store.offHeapBytes()).isGreaterThan(192 << 20);
        assertThat(store.heapBytes() + store.offHeapBytes()).isBetween(spareBytes * 6 / 10, spareBytes);
    }

    @Test
    void limitsShardsOnlyWhileMoreMemoryWouldEnlargeAutomaticCache() {
        Optional<Long> automatic = Optional.empty();

        assertThat(new StorageMemory(845_000_000, 24, automatic, automatic).getMaxShardCount())
                .isEqualTo(715);
        assertThat(new StorageMemory(8L << 30, 24, automatic, automatic).getMaxShardCount())
                .isZero();
        assertThat(new StorageMemory(845_000_000, 24, Optional.of(1L << 27), automatic).getMaxShardCount())
                .isZero();
    }

    @Test
    void movesMemoryToHeapForManyShards() {
        var memory = new StorageMemory(1L << 30, 1024, Optional.empty(), Optional.empty());

        assertThat(memory.planStoreMemory(400 << 20).heapBytes()).isEqualTo(128 << 20);
        assertThat(memory.getOldGenerationBytes()).isGreaterThan(500 << 20);
    }

    @Test
    void fitsAutomaticCacheIntoHeapThatOperatorHasSet() {
        var memory = new StorageMemory(64L << 30, 24, Optional.empty(), Optional.empty());

        assertThat(memory.planStoreMemory(400 << 20).heapBytes()).isEqualTo(200 << 20);
    }

    @Test
    void sizesHeapForConfiguredCache() {
        var memory = new StorageMemory(64L << 30, 24, Optional.of(8L << 30), Optional.of(1L << 30));

        assertThat(memory.getOldGenerationBytes()).isGreaterThan(10L << 30);
        assertThat(memory.planStoreMemory(11L << 30)).isEqualTo(new StoreMemory(8L << 30, 1L << 30, 48 << 20));
    }
}
