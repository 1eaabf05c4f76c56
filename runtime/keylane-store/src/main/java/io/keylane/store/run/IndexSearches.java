package io.keylane.store.run;

import io.keylane.store.key.Keys;

/**
 * Searches one {@link SparseIndex} for each of many keys. All searches take each step of their bisection together, so
 * that their cache misses overlap. Not thread-safe.
 */
final class IndexSearches {
    /** A search is over the parts {@code [lows[i], lows[i] + sizes[i])}. */
    private final int[] lows = new int[LookupGroup.MAX_KEY_COUNT];

    private final int[] sizes = new int[LookupGroup.MAX_KEY_COUNT];
    private final int[] wordsOffsets = new int[LookupGroup.MAX_KEY_COUNT];
    private final long[] keyWords = new long[LookupGroup.MAX_KEY_COUNT];

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Returns the part of {@code indexes[i]} for key {@code keyNumbers[i]}, in an array that the next call reuses. */
    int[] findParts(byte[][] indexes, LookupGroup keys, int[] keyNumbers) {
        int maxSize = 0;
        for (int search = 0; search < indexes.length; search++) {
            sizes[search] = SparseIndex.getPartCount(indexes[search]);
            wordsOffsets[search] = SparseIndex.getWordsOffset(indexes[search]);
            maxSize = Math.max(maxSize, sizes[search]);
        }
        for (int search = 0; search < indexes.length; search++) {
            startSearch(search, indexes[search], keys, keyNumbers[search]);
        }
        for (; maxSize > 1; maxSize -= maxSize / 2) {
            halveRanges(indexes);
        }
        long sum = 0;
        for (int search = 0; search < indexes.length; search++) {
            sum += SparseIndex.getPartOffset(indexes[search], lows[search]);
        }
        prefetchSink = sum;
        for (int search = 0; search < indexes.length; search++) {
            long word = SparseIndex.getWord(indexes[search], wordsOffsets[search], lows[search]);
            if (word == keyWords[search] && Keys.hasTail(word)) {
                int key = keyNumbers[search];
                lows[search] = SparseIndex.findPart(
                        indexes[search], keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key]);
            }
        }
        return lows;
    }

    private void startSearch(int search, byte[] index, LookupGroup keys, int key) {
        int offset = keys.keyOffsets[key];
        int comparison = SparseIndex.compareToPrefix(index, keys.keyBytes, offset, keys.keyLengths[key]);
        if (comparison == 0) {
            lows[search] = 0;
            keyWords[search] = SparseIndex.readKeyWord(index, keys.keyBytes, offset, keys.keyLengths[key]);
        } else {
            lows[search] = comparison < 0 ? 0 : sizes[search] - 1;
            sizes[search] = 1;
            keyWords[search] = 0;
        }
    }

    /** Compares only the words, without a branch. A range of one part stays as it is. */
    private void halveRanges(byte[][] indexes) {
        for (int search = 0; search < indexes.length; search++) {
            int half = sizes[search] >>> 1;
            long word = SparseIndex.getWord(indexes[search], wordsOffsets[search], lows[search] + half);
            long keyWord = keyWords[search];
            // The borrow of the unsigned subtraction keyWord - word.
            long borrow = (~keyWord & word) | (~(keyWord ^ word) & (keyWord - word));
            lows[search] += half & (int) (~borrow >> (Long.SIZE - 1));
            sizes[search] -= half;
        }
    }
}
