package io.keylane.store.run;

import io.keylane.store.memory.PagedBytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Operations on a homogeneous ribbon filter (Dillinger and Walzer, 2021). A key selects some of 64 consecutive bits of a
 * <i>plane</i>, and each plane is a random solution in which those bits have even parity for all keys. A plane takes 1.09
 * bits per key and halves the false positive rate, whichever other planes are in memory.
 */
final class RibbonFilter {
    static final int PLANE_COUNT = 12;

    private static final double SLOTS_PER_KEY = 1.09;
    private static final int MAX_RETRY_COUNT = 3;
    private static final int RETRY_GROWTH_DIVISOR = 32;

    private RibbonFilter() {}

    /** Returns the words of one plane. The last word only lets a query read two. */
    static int planWordCount(int keyCount) {
        return (int) (keyCount * SLOTS_PER_KEY) / Long.SIZE + 2;
    }

    static long[][] createPlanes(LongArrayList hashes) {
        int wordCount = planWordCount(hashes.size());
        long[] rows = eliminateRows(hashes, wordCount);
        // A dependent equation shows a range with more keys than slots, in which every query would match.
        for (int retry = 0; retry < MAX_RETRY_COUNT && countRows(rows) < hashes.size(); retry++) {
            wordCount += wordCount / RETRY_GROWTH_DIVISOR + 1;
            rows = eliminateRows(hashes, wordCount);
        }
        long[][] planes = new long[PLANE_COUNT][wordCount];
        for (int plane = 0; plane < PLANE_COUNT; plane += 4) {
            solveFourPlanes(rows, planes, plane);
        }
        return planes;
    }

    /** Returns the equations in row echelon form: bit 0 of row {@code i} is slot {@code i}, and a free slot has row 0. */
    private static long[] eliminateRows(LongArrayList hashes, int wordCount) {
        long[] rows = new long[wordCount * Long.SIZE];
        for (int index = 0; index < hashes.size(); index++) {
            long hash = hashes.getLong(index);
            int slot = getFirstSlot(hash, wordCount);
            long row = getCoefficients(hash);
            while (row != 0 && rows[slot] != 0) {
                row ^= rows[slot];
                int shift = Long.numberOfTrailingZeros(row);
                slot += shift;
                row >>>= shift;
            }
            if (row != 0) {
                rows[slot] = row;
            }
        }
        return rows;
    }

    private static long countRows(long[] rows) {
        long count = 0;
        for (long row : rows) {
            count += row & 1;
        }
        return count;
    }

    /** Back substitution. Each plane is one chain of dependent instructions, so four overlap. */
    private static void solveFourPlanes(long[] rows, long[][] planes, int plane) {
        long first = 0;
        long second = 0;
        long third = 0;
        long fourth = 0;
        for (int word = planes[plane].length - 1; word >= 0; word--) {
            for (int slot = (word + 1) * Long.SIZE - 1; slot >= word * Long.SIZE; slot--) {
                long row = rows[slot];
                long freeBits = HashCommon.murmurHash3((long) slot * PLANE_COUNT + plane + 1) & ((row & 1) - 1);
                first = prependBit(first, row, freeBits);
                second = prependBit(second, row, freeBits >>> 1);
                third = prependBit(third, row, freeBits >>> 2);
                fourth = prependBit(fourth, row, freeBits >>> 3);
            }
            planes[plane][word] = first;
            planes[plane + 1][word] = second;
            planes[plane + 2][word] = third;
            planes[plane + 3][word] = fourth;
        }
    }

    private static long prependBit(long laterBits, long row, long freeBit) {
        return (laterBits << 1) | ((Long.bitCount((laterBits << 1) & row) ^ freeBit) & 1);
    }

    /** {@code planes} holds any number of planes of {@code wordCount} words each. */
    static boolean mayContainHash(PagedBytes planes, int wordCount, long hash) {
        for (int offset = getFirstOffset(hash, wordCount);
                offset < planes.getLength();
                offset += wordCount * Long.BYTES) {
            if (testExclusion(planes, offset, wordCount, hash) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the offset of the key's two words in the first plane. */
    static int getFirstOffset(long hash, int wordCount) {
        return getFirstSlot(hash, wordCount) / Long.SIZE * Long.BYTES;
    }

    /** Returns 1 if the plane with the key's words at {@code offset} excludes the key, and otherwise 0. */
    static int testExclusion(PagedBytes planes, int offset, int wordCount, long hash) {
        int slot = getFirstSlot(hash, wordCount);
        long bits = (planes.getLong(offset) >>> slot) | (planes.getLong(offset + Long.BYTES) << 1 << ~slot);
        return Long.bitCount(bits & getCoefficients(hash)) & 1;
    }

    private static int getFirstSlot(long hash, int wordCount) {
        return (int) (((hash >>> Integer.SIZE) * (wordCount - 1) * Long.SIZE) >>> Integer.SIZE);
    }

    private static long getCoefficients(long hash) {
        return HashCommon.murmurHash3(hash) | 1;
    }
}
