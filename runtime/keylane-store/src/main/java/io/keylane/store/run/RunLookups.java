package io.keylane.store.run;

import io.keylane.store.disk.DataFile;
import java.util.function.IntFunction;

/**
 * Looks up a group of keys in their runs, in rounds. A round reads one block for each open key, from the newest run
 * whose filter matches. Only a false positive needs another round. Not thread-safe.
 */
public final class RunLookups {
    private final TableLookups tableLookups = new TableLookups();
    private final RibbonProbes ribbonProbes = new RibbonProbes();

    /** Bit {@code age} is set if the filter of that run excludes the key. */
    private final long[] exclusions = new long[LookupGroup.MAX_KEY_COUNT];

    /** For each key, the age of the run that it was last looked up in. */
    private final int[] ages = new int[LookupGroup.MAX_KEY_COUNT];

    private final int[] openKeys = new int[LookupGroup.MAX_KEY_COUNT];

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /**
     * Finds the cells of the keys that have none yet. A cell may be a tombstone. It cuts {@code keys} short, to at
     * least one key, rather than hold much more than {@code maxBytes} of blocks and cells.
     */
    public void findCells(
            DataFile file,
            IndexCache indexes,
            LookupGroup keys,
            RunGroup[] groups,
            IntFunction<LookupDemand> demands,
            long maxBytes,
            boolean cachesTables) {
        for (int key = 0; key < keys.keyCount; key++) {
            groups[key] = keys.hasCell(key) ? RunGroup.EMPTY : groups[key];
            openKeys[key] = key;
            ages[key] = -1;
        }
        prefetchSink = FilterProbes.queryFilters(groups, keys.hashes, keys.keyCount, exclusions)
                + ribbonProbes.queryFilters(groups, keys, exclusions);
        int openCount = selectRuns(keys, groups, keys.keyCount);
        for (; openCount > 0; openCount = selectRuns(keys, groups, openCount)) {
            Table[] tables = findTables(keys, groups, openCount, cachesTables);
            tableLookups.findCells(file, indexes, keys, openKeys, tables, maxBytes);
        }
        for (int key = 0; key < keys.keyCount; key++) {
            if (groups[key] != RunGroup.EMPTY && keys.hasCell(key)) {
                keys.deleteExpiredCell(key, groups[key].slices[ages[key]].run.getReclaimedExpiry());
            }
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

    /** The array is new, because storing a reference into an old array costs the garbage collector more. */
    private Table[] findTables(LookupGroup keys, RunGroup[] groups, int openCount, boolean cachesTables) {
        long sum = 0;
        for (int index = 0; index < openCount; index++) {
            int key = openKeys[index];
            sum += groups[key].onlyTables.length;
        }
        for (int index = 0; index < openCount; index++) {
            int key = openKeys[index];
            if (groups[key].onlyTables[ages[key]] == null) {
                sum += groups[key].slices[ages[key]].run.prefetchTableIndex();
            }
        }
        prefetchSink = sum;
        Table[] tables = new Table[openCount];
        for (int index = 0; index < openCount; index++) {
            int key = openKeys[index];
            Table onlyTable = groups[key].onlyTables[ages[key]];
            tables[index] = onlyTable != null && !cachesTables
                    ? onlyTable
                    : tableLookups.findTable(index, groups[key].slices[ages[key]], keys, key);
        }
        return tables;
    }
}
