package io.keylane.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PagePoolTest {
    @ParameterizedTest(name = "isMemoryExhausted={0}")
    @CsvSource({"false, 65", "true, 64"})
    void stopsGrowingWhileMachineLacksMemory(boolean isMemoryExhausted, long expectedPageCount) {
        var pool = new PagePool(65 << 20, 1 << 20, Runnable::run, () -> isMemoryExhausted);

        int pageCount = 0;
        while (pool.tryAllocatePage() != PagePool.NO_PAGE) {
            pageCount++;
        }

        assertThat(pageCount).isEqualTo(expectedPageCount);
        assertThat(pool.getMaxBytes()).isEqualTo(expectedPageCount << 20);
    }
}
