package io.keylane.store.run;

import java.util.Arrays;

/**
 * Queries the filters of many keys and runs together. A probe takes two dependent cache misses. The
 * processor overlaps those of different probes only in a loop without unpredictable branches, so each of the two has
 * its own loop over all probes. Not thread-safe.
 */
public final class FilterProbes {
    private long[] probeHashes = {};
    private int[] wordIndexes = {};

    /**
     * Sets bit {@code age} of {@code candidates[key]} if that filter of {@code filtersByKey[key]} matches
     * {@code hashes[key]}, for the first 64 filters. The caller must consume the result.
     */
    public long queryFilters(RunFilters[] filtersByKey, long[] hashes, long[] candidates) {
        long sum = prefetchWords(collectFilters(filtersByKey, hashes));
        for (int key = 0; key < filtersByKey.length; key++) {
            BloomFilter[] filters = filtersByKey[key].filters;
            long matches = 0;
            for (int age = Math.min(filters.length, Long.SIZE) - 1; age >= 0; age--) {
                long missingBits = filters[age].getMissingBits(hashes[key]);
                matches = (matches << 1) | (~(missingBits | -missingBits) >>> (Long.SIZE - 1));
            }
            candidates[key] = matches;
        }
        return sum;
    }

    /** The array is new, because storing a reference into an old array costs the garbage collector more. */
    private BloomFilter[] collectFilters(RunFilters[] filtersByKey, long[] hashes) {
        int probeCount = 0;
        for (RunFilters keyFilters : filtersByKey) {
            probeCount += keyFilters.filters.length;
        }
        if (probeCount > probeHashes.length) {
            probeHashes = new long[2 * probeCount];
            wordIndexes = new int[2 * probeCount];
        }
        BloomFilter[] allFilters = new BloomFilter[probeCount];
        for (int key = 0, firstProbe = 0; key < filtersByKey.length; key++) {
            BloomFilter[] filters = filtersByKey[key].filters;
            System.arraycopy(filters, 0, allFilters, firstProbe, filters.length);
            Arrays.fill(probeHashes, firstProbe, firstProbe + filters.length, hashes[key]);
            firstProbe += filters.length;
        }
        return allFilters;
    }

    private long prefetchWords(BloomFilter[] filters) {
        for (int probe = 0; probe < filters.length; probe++) {
            wordIndexes[probe] = filters[probe].getWordIndex(probeHashes[probe]);
        }
        long sum = 0;
        for (int probe = 0; probe < filters.length; probe++) {
            sum += filters[probe].prefetchWords(wordIndexes[probe]);
        }
        return sum;
    }
}
