package io.keylane.store.run;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a shard that have keys of one class, newest first, with what a lookup needs from each in adjacent arrays.
 * It holds the filters that were in memory when it was created. An outdated group still gives correct results, but it
 * keeps replaced filters reachable.
 */
public final class RunGroup extends InterleavedFilters {
    /** One lookup in this many counts toward the demand for filters. */
    static final int QUERY_SAMPLING_INTERVAL = 64;

    /** About 128 lookups repay the copy. */
    private static final int MIN_INTERLEAVING_SAMPLE_COUNT = 2;

    static final RunGroup EMPTY = new RunGroup(new Run[0], 0);

    /** A run with several sections of the class has {@link BloomFilter#MATCH_ALL}. */
    final long[][] filters;

    /** The table of a run, if only one has keys of the class. */
    final @Nullable Table[] onlyTables;

    final Run[] runs;
    final int runCount;

    /** A hint, so races are harmless. */
    private int sampledLookupCount;

    private RunGroup(Run[] runs, int keyClass) {
        this.runs = runs;
        runCount = runs.length;
        filters = new long[runs.length][];
        onlyTables = new Table[runs.length];
        for (int age = 0; age < runs.length; age++) {
            List<Section> sections = runs[age].getSections(keyClass);
            int table = sections.get(0).layout.firstTable();
            filters[age] = sections.size() == 1 ? sections.get(0).getFilter() : BloomFilter.MATCH_ALL;
            onlyTables[age] =
                    table == sections.get(sections.size() - 1).layout.lastTable() ? runs[age].tables[table] : null;
        }
    }

    /** Returns the group of each key class. */
    public static RunGroup[] createGroups(Run[] newestFirst) {
        return IntStream.range(0, Section.KEY_CLASS_COUNT)
                .mapToObj(keyClass -> createGroup(newestFirst, keyClass))
                .toArray(RunGroup[]::new);
    }

    private static RunGroup createGroup(Run[] newestFirst, int keyClass) {
        Run[] runs = new Run[newestFirst.length];
        int runCount = 0;
        for (Run run : newestFirst) {
            if (run.hasKeyClass(keyClass)) {
                runs[runCount++] = run;
            }
        }
        return runCount == 0 ? EMPTY : new RunGroup(Arrays.copyOf(runs, runCount), keyClass);
    }

    /** Selects the key's group from the result of {@link #createGroups}. */
    public static RunGroup selectGroup(RunGroup[] groups, byte[] key, int offset, int length) {
        return groups[Section.getKeyClass(key, offset, length)];
    }

    /** Interleaves the filters of a group that is often read, within {@code maxBytes}. Only one thread calls this. */
    public void interleaveIfOftenRead(long maxBytes) {
        if (sampledLookupCount >= MIN_INTERLEAVING_SAMPLE_COUNT && getInterleavedCount() == 0) {
            sampledLookupCount = 0;
            interleaveFilters(filters, maxBytes);
        }
    }

    /** Counts a sampled lookup whose key is in none of the {@code absentCount} newest runs. */
    void countLookup(int absentCount, byte[] key, int offset, int length) {
        sampledLookupCount++;
        for (int age = 0; age < absentCount; age++) {
            Section section = runs[age].findSection(key, offset, length);
            if (section != null) {
                section.absentQueryCount++;
            }
        }
    }
}
