package io.keylane.store.run;

import io.keylane.store.memory.PagedBytes;

/**
 * Queries the ribbon filters of many keys and runs together. A round tests one plane for each open probe, and ends half of
 * them. Its loop has no branch that depends on a plane, so the processor overlaps the cache misses. Not thread-safe.
 */
final class RibbonProbes {
    /** The loaded lines of this many probes stay in the CPU cache. */
    private static final int MAX_PROBE_COUNT = 512;

    private final int[] keyNumbers = new int[MAX_PROBE_COUNT];
    private final int[] ages = new int[MAX_PROBE_COUNT];
    /** The size of one plane and of all planes, and the position of the next test, in bits. */
    private final int[] planeSizes = new int[MAX_PROBE_COUNT];

    private final int[] filterSizes = new int[MAX_PROBE_COUNT];
    private final int[] positions = new int[MAX_PROBE_COUNT];
    private final long[] coefficients = new long[MAX_PROBE_COUNT];
    private final int[] openProbes = new int[MAX_PROBE_COUNT];
    private final long[] loadedBits = new long[MAX_PROBE_COUNT];

    /** Adds the compact runs to the result of {@link FilterProbes#queryFilters}. */
    void queryFilters(RunGroup[] groups, LookupGroup keys, long[] exclusions) {
        int totalCount = 0;
        for (int key = 0; key < keys.keyCount; key++) {
            totalCount += Long.bitCount(groups[key].compactAges);
        }
        PagedBytes[] planes = new PagedBytes[Math.min(MAX_PROBE_COUNT, totalCount)];
        int probeCount = 0;
        for (int key = 0; key < keys.keyCount && totalCount > 0; key++) {
            probeCount = addProbes(groups[key], keys, key, planes, probeCount);
            if (probeCount > MAX_PROBE_COUNT - Long.SIZE || key == keys.keyCount - 1) {
                while (probeCount > 0) {
                    probeCount = testNextPlanes(planes, probeCount, exclusions);
                }
            }
        }
    }

    /** Returns the new number of probes. */
    private int addProbes(RunGroup group, LookupGroup keys, int key, PagedBytes[] planes, int probeCount) {
        long hash = keys.hashes[key];
        long keyCoefficients = RibbonFilter.getCoefficients(hash);
        int probe = probeCount;
        for (long mask = group.compactAges; mask != 0; mask &= mask - 1) {
            int age = Long.numberOfTrailingZeros(mask);
            Section section = group.slices[age].findSection(keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key]);
            PagedBytes residentPlanes = section.getPlanes();
            if (residentPlanes != null) {
                planes[probe] = residentPlanes;
                keyNumbers[probe] = key;
                ages[probe] = age;
                planeSizes[probe] = section.wholeWordCount * Long.SIZE;
                filterSizes[probe] = residentPlanes.getLength() * Byte.SIZE;
                positions[probe] = RibbonFilter.getFirstSlot(hash, section.wholeWordCount);
                coefficients[probe] = keyCoefficients;
                openProbes[probe] = probe;
                probe++;
            }
        }
        return probe;
    }

    /** Returns the number of probes that stay open. */
    private int testNextPlanes(PagedBytes[] planes, int openCount, long[] exclusions) {
        for (int index = 0; index < openCount; index++) {
            loadedBits[index] = planes[openProbes[index]].getBits(positions[openProbes[index]]);
        }
        int remainingCount = 0;
        for (int index = 0; index < openCount; index++) {
            int probe = openProbes[index];
            int exclusion = RibbonFilter.testExclusion(loadedBits[index], coefficients[probe]);
            exclusions[keyNumbers[probe]] |= (long) exclusion << ages[probe];
            positions[probe] += planeSizes[probe];
            openProbes[remainingCount] = probe;
            remainingCount += ((positions[probe] - filterSizes[probe]) >>> (Integer.SIZE - 1)) & ~exclusion;
        }
        return remainingCount;
    }
}
