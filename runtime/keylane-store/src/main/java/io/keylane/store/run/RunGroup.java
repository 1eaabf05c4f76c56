package io.keylane.store.run;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a shard that have keys of one class, newest first, with what a lookup needs from each in adjacent arrays.
 * It holds the filters that were in memory when it was created. An outdated group still gives correct results, but it
 * keeps replaced filters reachable.
 */
public final class RunGroup extends InterleavedFilters {

    /** About 128 lookups repay the copy. */
    private static final int MIN_INTERLEAVING_SAMPLE_COUNT = 128 / LookupDemand.SAMPLING_INTERVAL;

    static final RunGroup EMPTY = new RunGroup(new Run[0], 0);

    /** A compact run, or one with foreign filters or several sections of the class, has {@link BloomFilter#MATCH_ALL}. */
    final long[][] filters;

    /** The table of a run that is not compact, if only one has keys of the class. */
    final @Nullable Table[] onlyTables;

    final RunSlice[] slices;
    final int runCount;

    /** Bit {@code age} is set for each compact run among the first 64. */
    final long compactAges;

    /** A hint, so races are harmless. */
    private int sampledLookupCount;

    private RunGroup(Run[] runs, int keyClass) {
        slices = new RunSlice[runs.length];
        runCount = runs.length;
        filters = new long[runs.length][];
        onlyTables = new Table[runs.length];
        long mask = 0;
        for (int age = 0; age < runs.length; age++) {
            RunSlice slice = Objects.requireNonNull(runs[age].slicesByClass[keyClass]);
            List<Section> sections = slice.getSections();
            slices[age] = slice;
            mask |= slice.isCompact && age < Long.SIZE ? 1L << age : 0;
            filters[age] = sections.size() == 1 && !runs[age].hasForeignFilters()
                    ? sections.get(0).getFilter()
                    : BloomFilter.MATCH_ALL;
            onlyTables[age] =
                    slice.firstTable == slice.lastTable && !slice.isCompact ? runs[age].tables[slice.firstTable] : null;
        }
        compactAges = mask;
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

    void countSampledLookup() {
        sampledLookupCount++;
    }
}
