package io.keylane.store.run;

import io.keylane.store.memory.PagedBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Queries the ribbon filters of many keys and runs together. A round tests one plane for each open probe, and ends half of
 * them. Its loop has no branch that depends on a plane, so the processor overlaps the cache misses. Not thread-safe.
 */
final class RibbonProbes {
    /** The loaded lines of this many probes stay in the CPU cache. */
    private static final int MAX_PROBE_COUNT = 512;

    private final int[] keyNumbers = new int[MAX_PROBE_COUNT];
    private final int[] ages = new int[MAX_PROBE_COUNT];
    private final long[] hashes = new long[MAX_PROBE_COUNT];
    private final int[] wordCounts = new int[MAX_PROBE_COUNT];
    private final int[] offsets = new int[MAX_PROBE_COUNT];
    private final int[] openProbes = new int[MAX_PROBE_COUNT];

    /** Adds the compact runs to the result of {@link FilterProbes#queryFilters}. The caller must consume the result. */
    long queryFilters(RunGroup[] groups, LookupGroup keys, long[] exclusions) {
        long sum = 0;
        List<Section> sections = new ArrayList<>();
        for (int key = 0; key < keys.keyCount; key++) {
            for (long mask = groups[key].compactAges; mask != 0; mask &= mask - 1) {
                int age = Long.numberOfTrailingZeros(mask);
                keyNumbers[sections.size()] = key;
                ages[sections.size()] = age;
                RunSlice slice = groups[key].slices[age];
                hashes[sections.size()] = slice.run.getFilterHash(
                        keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key], keys.hashes[key]);
                sections.add(slice.findSection(keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key]));
            }
            if (sections.size() > MAX_PROBE_COUNT - Long.SIZE || key == keys.keyCount - 1) {
                sum += querySections(sections, exclusions);
                sections.clear();
            }
        }
        return sum;
    }

    private long querySections(List<Section> sections, long[] exclusions) {
        PagedBytes[] planes = new PagedBytes[sections.size()];
        int openCount = 0;
        for (int probe = 0; probe < planes.length; probe++) {
            PagedBytes residentPlanes = sections.get(probe).getPlanes();
            if (residentPlanes != null) {
                planes[probe] = residentPlanes;
                wordCounts[probe] = sections.get(probe).wholeWordCount;
                offsets[probe] = RibbonFilter.getFirstOffset(hashes[probe], wordCounts[probe]);
                openProbes[openCount++] = probe;
            }
        }
        long sum = 0;
        for (; openCount > 0; openCount = testNextPlanes(planes, openCount, exclusions)) {
            for (int index = 0; index < openCount; index++) {
                sum += planes[openProbes[index]].getLong(offsets[openProbes[index]]);
            }
        }
        return sum;
    }

    /** Returns the number of probes that stay open. */
    private int testNextPlanes(PagedBytes[] planes, int openCount, long[] exclusions) {
        int remainingCount = 0;
        for (int index = 0; index < openCount; index++) {
            int probe = openProbes[index];
            int exclusion = RibbonFilter.testExclusion(planes[probe], offsets[probe], wordCounts[probe], hashes[probe]);
            exclusions[keyNumbers[probe]] |= (long) exclusion << ages[probe];
            offsets[probe] += wordCounts[probe] * Long.BYTES;
            openProbes[remainingCount] = probe;
            remainingCount += offsets[probe] < planes[probe].getLength() ? 1 - exclusion : 0;
        }
        return remainingCount;
    }
}
