package io.keylane.store.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.memory.PagePool;
import io.keylane.store.memory.PagedBytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RibbonFilterTest {
    private static final int QUERY_COUNT = 100_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 58, 3000, 131_072})
    void matchesAllKeysAndHalvesFalsePositivesWithEachPlane(int keyCount) {
        SplittableRandom random = new SplittableRandom(keyCount);
        LongArrayList hashes = LongArrayList.toList(random.longs(keyCount));
        PagedBytes planes = new PagedBytes(new PagePool(1 << 20, 256, Runnable::run));
        double expectedCount = QUERY_COUNT;
        for (long[] plane : RibbonFilter.createPlanes(hashes)) {
            ByteWriter bytes = new ByteWriter();
            BloomFilter.writeFilter(bytes, plane);
            PagedBytes loaded = planes.tryAppendBytes(bytes.getArray(), 0, bytes.getSize());
            LongPredicate filter = hash -> RibbonFilter.mayContainHash(loaded, plane.length, hash);
            expectedCount /= 2;

            assertThat(hashes.longStream().allMatch(filter)).isTrue();
            assertThat((double) random.longs(QUERY_COUNT).filter(filter).count())
                    .isLessThan(1.1 * expectedCount + QUERY_COUNT / 1000.0);
            planes = loaded;
        }
    }
}
