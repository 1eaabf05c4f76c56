package io.keylane.store.run;

import java.util.Arrays;

/**
 * Queries the filters of many keys and runs together. A probe takes three dependent cache misses. The
 * processor overlaps those of different probes only in a loop without unpredictable branches, so each of the three has
 * its own loop over all probes. Not thread-safe.
 */
public final class FilterProbes {
    private long[] probeHashes = {};
    private int[] wordIndexes = {};

    /**
     * Sets bit {@code age} of {@code candidates[key]} if the filter of {@code runsByKey[key][age]} matches
     * {@code hashes[key]}, for the first 64 runs. The caller must consume the result.
     */
    public long queryFilters(Run[][] runsByKey, long[] hashes, long[] candidates) {
        int probeCount = 0;
        for (Run[] runs : runsByKey) {
            probeCount += runs.length;
        }
        if (probeCount > probeHashes.length) {
            probeHashes = new long[2 * probeCount];
            wordIndexes = new int[2 * probeCount];
        }
        BloomFilter[] filters = collectFilters(runsByKey, hashes, probeCount);
        long sum = prefetchWords(filters);
        for (int key = 0, firstProbe = 0; key < runsByKey.length; firstProbe += runsByKey[key++].length) {
            long matches = 0;
            for (int age = Math.min(runsByKey[key].length, Long.SIZE) - 1; age >= 0; age--) {
                long missingBits = filters[firstProbe + age].getMissingBits(hashes[key]);
                matches = (matches << 1) | (~(missingBits | -missingBits) >>> (Long.SIZE - 1));
            }
            candidates[key] = matches;
        }
        return sum;
    }

    /** The arrays are new, because storing a reference into an old array costs the garbage collector more. */
    private BloomFilter[] collectFilters(Run[][] runsByKey, long[] hashes, int probeCount) {
        Run[] allRuns = new Run[probeCount];
        for (int key = 0, firstProbe = 0; key < runsByKey.length; firstProbe += runsByKey[key++].length) {
            Run[] runs = runsByKey[key];
            System.arraycopy(runs, 0, allRuns, firstProbe, runs.length);
            Arrays.fill(probeHashes, firstProbe, firstProbe + runs.length, hashes[key]);
        }
        BloomFilter[] filters = new BloomFilter[probeCount];
        for (int probe = 0; probe < probeCount; probe++) {
            filters[probe] = allRuns[probe].getFilter();
        }
        return filters;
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
