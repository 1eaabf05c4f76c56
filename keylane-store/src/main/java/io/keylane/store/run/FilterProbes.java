package io.keylane.store.run;

/**
 * Queries the filters of many keys and runs together. A probe takes two dependent cache misses, for the filter's length
 * and for its words. The processor overlaps those of different probes only in a short loop whose branches do not depend
 * on them, so each has its own loop over all probes. Not thread-safe.
 */
final class FilterProbes {
    private int[] wordIndexes = {};

    /**
     * Sets bit {@code age} of {@code candidates[key]} if that filter of {@code groups[key]} matches
     * {@code hashes[key]}, for the first 64 filters. The caller must consume the result.
     */
    long queryFilters(RunGroup[] groups, long[] hashes, int keyCount, long[] candidates) {
        long[][][] filtersByKey = new long[keyCount][][];
        for (int key = 0; key < keyCount; key++) {
            filtersByKey[key] = groups[key].filters;
        }
        findWords(filtersByKey, hashes);
        long sum = prefetchWords(filtersByKey);
        for (int key = 0, probe = 0; key < keyCount; key++) {
            long firstMask = BloomFilter.getFirstMask(hashes[key]);
            long secondMask = BloomFilter.getSecondMask(hashes[key]);
            long[][] filters = filtersByKey[key];
            long mismatches = 0;
            for (int age = Math.min(filters.length, Long.SIZE) - 1; age >= 0; age--) {
                int index = wordIndexes[probe + age];
                long missingBits = (firstMask & ~filters[age][index]) | (secondMask & ~filters[age][index + 1]);
                mismatches = (mismatches << 1) | ((missingBits | -missingBits) >>> (Long.SIZE - 1));
            }
            candidates[key] = ~mismatches;
            probe += filters.length;
        }
        return sum;
    }

    private void findWords(long[][][] filtersByKey, long[] hashes) {
        int probeCount = 0;
        for (long[][] filters : filtersByKey) {
            probeCount += filters.length;
        }
        if (probeCount > wordIndexes.length) {
            wordIndexes = new int[2 * probeCount];
        }
        for (int key = 0, probe = 0; key < filtersByKey.length; key++) {
            for (long[] filter : filtersByKey[key]) {
                wordIndexes[probe++] = BloomFilter.getWordIndex(filter, hashes[key]);
            }
        }
    }

    private long prefetchWords(long[][][] filtersByKey) {
        long sum = 0;
        int probe = 0;
        for (long[][] filters : filtersByKey) {
            for (long[] filter : filters) {
                sum += filter[wordIndexes[probe++]];
            }
        }
        return sum;
    }
}
