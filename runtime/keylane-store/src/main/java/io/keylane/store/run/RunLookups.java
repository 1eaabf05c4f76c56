package io.keylane.store.run;

import io.keylane.store.disk.DataFile;
import java.util.function.IntFunction;

/**
 * Looks up a group of keys in their runs, in rounds. A round reads one block for each open key, from the newest run
 * whose filter matches. Only a false positive needs another round, which reads several candidate runs of a key, because a
 * submission to the device costs as much as eight reads. Not thread-safe.
 */
public final class RunLookups {
    private static final int MAX_CANDIDATES_PER_ROUND = 4;

private final TableLookups tableLookups = new TableLookups();
    private final RibbonProbes ribbonProbes = new RibbonProbes();

    /** Bit {@code age} is set if the filter of that run excludes the key. */
    private final long[] exclusions = new long[LookupGroup.MAX_KEY_COUNT];

    /** For each key, the age of the run that it was last looked up in. */
    private final int[] ages = new int[LookupGroup.MAX_KEY_COUNT];

    private final int[] openKeys = new int[LookupGroup.MAX_KEY_COUNT];

    /** The key and the run's age for each block of a round, in ascending order. */
    private final int[] lookupKeys = new int[LookupGroup.MAX_KEY_COUNT];

    private final int[] lookupAges = new int[LookupGroup.MAX_KEY_COUNT];

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /**
     * Finds the cells of the keys that have none yet. A cell may be a tombstone. It cuts {@code keys} short, to at
     * least one key, rather than hold much more than {@code maxBytes} of blocks and cells.
 *
 * @param readsDevice whether the store is far larger than the page cache
     */
    public void findCells(
            DataFile file,
            IndexCache indexes,
            LookupGroup keys,
            RunGroup[] groups,
            IntFunction<LookupDemand> demands,
            long maxBytes, boolean readsDevice) {
        for (int key = 0; key < keys.keyCount; key++) {
            groups[key] = keys.hasCell(key) ? RunGroup.EMPTY : groups[key];
            openKeys[key] = key;
            ages[key] = -1;
        }
        prefetchSink = FilterProbes.queryFilters(groups, keys.hashes, keys.keyCount, exclusions);
ribbonProbes.queryFilters(groups, keys, exclusions);
        int openCount = selectRuns(keys, groups, keys.keyCount);
        for (int round = 0; openCount > 0; round++, openCount = selectRuns(keys, groups, openCount)) {
            int candidateCount = round > 0 && readsDevice ? Math.min(MAX_CANDIDATES_PER_ROUND, LookupGroup.MAX_KEY_COUNT / openCount) : 1;
            Table[] tables = findTables(keys, groups, listLookups(keys, groups, openCount, candidateCount), readsDevice);
            tableLookups.findCells(file, indexes, keys, lookupKeys, tables, maxBytes);
        }
        for (int key = 0; key < keys.keyCount; key++) {
            if (groups[key] != RunGroup.EMPTY && demands.apply(key).drawSample()) {
                groups[key].countSampledLookup();
                demands.apply(key)
                        .countSampledLookup(
                                keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key], keys.hasCell(key));
            }
        }
    }

    /** Moves each open key that has no cell to its next candidate run, and returns how many have one. */
    private int selectRuns(LookupGroup keys, RunGroup[] groups, int openCount) {
        int selectedCount = 0;
        for (int index = 0; index < openCount && openKeys[index] < keys.keyCount; index++) {
            int key = openKeys[index];
            if (!keys.hasCell(key) && selectRun(keys, groups[key], key)) {
                openKeys[selectedCount++] = key;
            }
        }
        return selectedCount;
    }

    private boolean selectRun(LookupGroup keys, RunGroup group, int key) {
        while (true) {
            int age = ages[key] + 1;
            if (age < Long.SIZE) {
                age = Long.numberOfTrailingZeros(~exclusions[key] & (-1L << age));
            }
            ages[key] = age;
            if (age >= group.runCount) {
                return false;
            }
            if (age < group.getInterleavedCount()
                    || (age < Long.SIZE
                            && (group.filters[age] != BloomFilter.MATCH_ALL || (group.compactAges & (1L << age)) != 0))
                    || group.slices[age].mayContainKey(
                            keys.keyBytes, keys.keyOffsets[key], keys.keyLengths[key], keys.hashes[key])) {
                return true;
            }
        }
    }

    /** Lists up to {@code candidateCount} runs of each open key, and returns their total. */
    private int listLookups(LookupGroup keys, RunGroup[] groups, int openCount, int candidateCount) {
        int lookupCount = 0;
        for (int index = 0; index < openCount; index++) {
            int key = openKeys[index];
            int end = lookupCount + candidateCount;
            do {
                lookupKeys[lookupCount] = key;
                lookupAges[lookupCount++] = ages[key];
            } while (lookupCount < end && selectRun(keys, groups[key], key));
        }
        return lookupCount;
    }

    /** The array is new, because storing a reference into an old array costs the garbage collector more. */
    private Table[] findTables(LookupGroup keys, RunGroup[] groups, int lookupCount, boolean cachesTables) {
        long sum = 0;
        for (int index = 0; index < lookupCount; index++) {
            sum += groups[lookupKeys[index]].onlyTables.length;
        }
        for (int index = 0; index < lookupCount; index++) {
            RunGroup group = groups[lookupKeys[index]];
            if (group.onlyTables[lookupAges[index]] == null) {
                sum += group.slices[lookupAges[index]].run.prefetchTableIndex();
            }
        }
        prefetchSink = sum;
        Table[] tables = new Table[lookupCount];
        for (int index = 0; index < lookupCount; index++) {
            int key = lookupKeys[index];
            Table onlyTable = groups[key].onlyTables[lookupAges[index]];
            tables[index] = onlyTable != null && !cachesTables
                    ? onlyTable
                    : tableLookups.findTable(index, groups[key].slices[lookupAges[index]], keys, key);
        }
        return tables;
    }
}
