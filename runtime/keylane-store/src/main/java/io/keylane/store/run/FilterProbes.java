package io.keylane.store.run;

/**
 * Queries the filters of many keys and runs together. Each loop over the keys takes one step of dependent cache misses,
 * and has no branch that depends on them, so the processor overlaps those of different keys.
 */
final class FilterProbes {
    private FilterProbes() {}

    /**
     * Sets bit {@code age} of {@code exclusions[key]} if that filter of {@code groups[key]} excludes
     * {@code hashes[key]}, for the first 64 filters. The caller must consume the result.
     */
    static long queryFilters(RunGroup[] groups, long[] hashes, int keyCount, long[] exclusions) {
        long sum = 0;
        for (int key = 0; key < keyCount; key++) {
            sum += groups[key].runCount;
        }
        for (int key = 0; key < keyCount; key++) {
            sum += groups[key].prefetchRow(hashes[key]);
        }
        for (int key = 0; key < keyCount; key++) {
            RunGroup group = groups[key];
            for (int age = group.getInterleavedCount(); age < group.runCount; age++) {
                sum += group.filters[age][BloomFilter.getWordIndex(group.filters[age], hashes[key])];
            }
        }
        for (int key = 0; key < keyCount; key++) {
            exclusions[key] = queryGroup(groups[key], hashes[key]);
        }
        return sum;
    }

    private static long queryGroup(RunGroup group, long hash) {
        long firstMask = BloomFilter.getFirstMask(hash);
        long secondMask = BloomFilter.getSecondMask(hash);
        int interleavedCount = group.getInterleavedCount();
        long exclusions = group.findExcludingFilters(interleavedCount, hash, firstMask, secondMask);
        for (int age = interleavedCount; age < Math.min(group.runCount, Long.SIZE); age++) {
            long[] filter = group.filters[age];
            exclusions |=
                    BloomFilter.testExclusion(filter, BloomFilter.getWordIndex(filter, hash), firstMask, secondMask)
                            << age;
        }
        return exclusions;
    }
}
