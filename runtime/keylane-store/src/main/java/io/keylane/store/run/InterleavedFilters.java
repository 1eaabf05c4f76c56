package io.keylane.store.run;

import java.util.Arrays;

/**
 * A copy of several small {@link BloomFilter filters} in one array of rows. The words that a hash selects in all of them
 * are in one row, so a query of five runs touches two adjacent cache lines and not ten scattered ones.
 *
 * <p>A filter's word count is a power of two. Each row has the same share of it, which is at least one pair of words;
 * the pairs of a shorter filter repeat in consecutive rows. Only the subclass {@link RunGroup} has instances, which
 * saves a lookup one more cache miss.
 */
abstract class InterleavedFilters {
    private static final int SHIFT_BITS = 4;
    private static final int SHIFT_MASK = (1 << SHIFT_BITS) - 1;
    private static final int MAX_FILTER_COUNT = Long.SIZE / SHIFT_BITS;

    /** Set once, and publishes the other fields. */
    private volatile int interleavedCount;

    private long[] words = BloomFilter.MATCH_ALL;
    private int rowCount;
    private int rowWordCount;

    /** For each filter, from the lowest bits on, the logarithm of its words per row. */
    private long shifts;

    /** Returns how many of the first filters the copy has, which is 0 before {@link #interleaveFilters}. */
    final int getInterleavedCount() {
        return interleavedCount;
    }

    public final long getInterleavedBytes() {
        return interleavedCount == 0 ? 0 : (long) Long.BYTES * words.length;
    }

    /** Copies the first filters, for as long as they are small, unless that gains nothing or exceeds {@code maxBytes}. */
    final void interleaveFilters(long[][] filters, long maxBytes) {
        int filterCount = 0;
        while (filterCount < Math.min(filters.length, MAX_FILTER_COUNT) && canInterleave(filters[filterCount])) {
            filterCount++;
        }
        int totalWordCount = Arrays.stream(filters, 0, filterCount)
                .mapToInt(filter -> filter.length)
                .sum();
        // Repeated pairs at most double the size.
        if (filterCount < 2 || 2L * Long.BYTES * totalWordCount > maxBytes) {
            return;
        }
        rowCount = Integer.highestOneBit(totalWordCount / 2 / filterCount);
        for (int number = 0; number < filterCount; number++) {
            int width = getWidth(filters[number]);
            shifts |= (long) Integer.numberOfTrailingZeros(width) << (SHIFT_BITS * number);
            rowWordCount += width;
        }
        words = new long[rowCount * rowWordCount];
        for (int number = 0, column = 0; number < filterCount; column += getWidth(filters[number++])) {
            copyFilter(filters[number], column);
        }
        interleavedCount = filterCount;
    }

    private static boolean canInterleave(long[] filter) {
        return filter != BloomFilter.MATCH_ALL
                && filter.length <= BloomFilter.MAX_SMALL_WORD_COUNT
                && Integer.bitCount(filter.length) == 1;
    }

    private int getWidth(long[] filter) {
        return Math.max(2, filter.length / rowCount);
    }

    private void copyFilter(long[] filter, int column) {
        int width = getWidth(filter);
        int rowShift = Integer.numberOfTrailingZeros(rowCount);
        for (int row = 0; row < rowCount; row++) {
            int start = ((row * filter.length) >>> rowShift) & ~1;
            for (int index = 0; index < width; index++) {
                words[row * rowWordCount + column + index] = filter[start + index];
            }
        }
    }

    /** Loads the start, the middle and the end of the key's row. The caller must consume the result. */
    final long prefetchRow(long hash) {
        if (interleavedCount == 0) {
            return 0;
        }
        int start = (int) (((hash >>> Integer.SIZE) * rowCount) >>> Integer.SIZE) * rowWordCount;
        return words[start] + words[start + rowWordCount / 2] + words[start + rowWordCount - 1];
    }

    /** Sets bit {@code i} if filter {@code i} excludes the key. {@code filterCount} is from {@link #getInterleavedCount}. */
    final long findExcludingFilters(int filterCount, long hash, long firstMask, long secondMask) {
        long position = (hash >>> Integer.SIZE) * rowCount;
        int column = (int) (position >>> Integer.SIZE) * rowWordCount;
        long fraction = position & 0xffff_ffffL;
        long[] allWords = words;
        long remainingShifts = shifts;
        long exclusions = 0;
        for (int number = 0; number < filterCount; number++, remainingShifts >>>= SHIFT_BITS) {
            int shift = (int) remainingShifts & SHIFT_MASK;
            int index = column + ((int) (fraction >>> (Integer.SIZE - shift)) & ~1);
            exclusions |= BloomFilter.testExclusion(allWords, index, firstMask, secondMask) << number;
            column += 1 << shift;
        }
        return exclusions;
    }
}
