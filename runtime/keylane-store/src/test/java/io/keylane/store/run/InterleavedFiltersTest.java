package io.keylane.store.run;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterleavedFiltersTest {
    private final InterleavedFilters interleaved = new InterleavedFilters() {};

    /** Each filter has a prefix of the same sequence of hashes. */
    private static long[][] createFilters(int... keyCounts) {
        return Arrays.stream(keyCounts)
                .mapToObj(keyCount ->
                        BloomFilter.createFilter(LongArrayList.toList(new SplittableRandom(1).longs(keyCount))))
                .toArray(long[][]::new);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void answersAsTheOriginalFiltersDo(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long[][] filters = createFilters(
                random.ints(4 * seed, 0, 15).map(shift -> 30_000 >> shift).toArray());
        filters[1] = BloomFilter.foldFilter(filters[1], filters[1].length >> BloomFilter.MAX_FOLD_COUNT);
        interleaved.interleaveFilters(filters, Long.MAX_VALUE);
        int filterCount = interleaved.getInterleavedCount();
        assertThat(filterCount).isEqualTo(Math.min(16, filters.length));

        for (long hash : new SplittableRandom(1).longs(40_000).toArray()) {
            long expected = 0;
            for (int number = 0; number < filterCount; number++) {
                expected |= BloomFilter.mayContainHash(filters[number], hash) ? 0 : 1L << number;
            }
            assertThat(interleaved.findExcludingFilters(
                            filterCount, hash, BloomFilter.getFirstMask(hash), BloomFilter.getSecondMask(hash)))
                    .isEqualTo(expected);
        }
    }

    @Test
    void endsAtFirstLargeFilterAndStaysWithinItsBudget() {
        long[][] filters = createFilters(1000, 10, 3000, 100_000, 1000);
        interleaved.interleaveFilters(filters, 10_000);
        assertThat(interleaved.getInterleavedCount()).isZero();

        interleaved.interleaveFilters(filters, 30_000);
        assertThat(interleaved.getInterleavedCount()).isEqualTo(3);
        assertThat(interleaved.getInterleavedBytes()).isBetween(10_000L, 30_000L);
    }
}
