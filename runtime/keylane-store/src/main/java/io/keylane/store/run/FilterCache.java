package io.keylane.store.run;

import io.keylane.store.StoreException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the filters of all sections in memory within a budget, each whole, folded or not at all. Memory goes where it
 * saves the most block reads per byte. So a replica that gets few reads keeps few filters, and so does a state whose
 * reads always find their key. Loading a filter for one lookup would cost more than the read that it saves. Thread-safe.
 */
public final class FilterCache {
    private static final Logger LOG = LoggerFactory.getLogger(FilterCache.class);

    /** Level 0 is no filter, and the highest is the whole one. */
    private static final int MAX_LEVEL = BloomFilter.MAX_FOLD_COUNT + 1;

    private static final float[] FALSE_POSITIVE_RATES = {1, 0.24f, 0.03f, 0.003f};
    private static final int MAX_AVERAGED_ROUND_COUNT = 16;

    /** Orders the filters that nothing queries by size. */
    private static final float MIN_QUERY_COUNT = 1e-6f;

    /** A loaded level counts this much more, so that noise in the samples does not reload filters. */
    private static final float RESIDENT_PREFERENCE = 2;

    /** A rank is the exponent and three mantissa bits of a benefit. */
    private static final int RANK_SHIFT = 20;

    private static final int RANK_COUNT = 1 << (Integer.SIZE - 1 - RANK_SHIFT);

    /**
     * Below one saved read per second and 16 KiB, memtables make better use of the memory. Counts are samples, and a
     * round takes a second.
     */
    private static final int MIN_BUSY_RANK = toRank(1f / (16 << 10) / RunGroup.QUERY_SAMPLING_INTERVAL);

    /** Planning visits every section, so most rounds skip it while memory is to spare. */
    private static final int RELAXED_ROUND_INTERVAL = 5;

    /** A later round loads the rest, with newer statistics. */
    private static final long MAX_ROUND_READ_BYTES = 256 << 20;

    private static final int MAX_ROUND_LOAD_COUNT = 16 << 10;
    private static final int LOAD_BATCH_SIZE = 128;

    private final long maxBytes;
    private final long maxIdleBytes;
    private final Set<Run> runs = new LinkedHashSet<>();
    private final AtomicLong residentBytes = new AtomicLong();
    private long completeBytes;
    private int elapsedRoundCount;

    /** Whether a run was added without all its filters, or loads were left undone, since the last plan. */
    private boolean isFilterMissing;

    /** Filters that save few reads get memory only up to a total of {@code maxIdleBytes}. */
    public FilterCache(long maxBytes, long maxIdleBytes) {
        this.maxIdleBytes = maxIdleBytes;
        this.maxBytes = maxBytes;
    }

    public long getResidentBytes() {
        return residentBytes.get();
    }

    /** Returns the memory that filters are unlikely to need soon. */
    public long getSpareBytes() {
        return Math.max(0, maxBytes - maxBytes / 4 - residentBytes.get());
    }

    public synchronized int getRunCount() {
        return runs.size();
    }

    /** Keeps the filters that {@code run} has in memory, as far as they fit. */
    public synchronized void addRun(Run run) {
        runs.add(run);
        for (Section section : run.sections) {
            completeBytes += getLevelBytes(section, MAX_LEVEL);
            long[] filter = section.getFilter();
            section.setFilter(BloomFilter.MATCH_ALL);
            replaceFilter(section, filter);
            isFilterMissing |= section.getResidentWordCount() == 0;
        }
    }

    public synchronized void removeRun(Run run) {
        runs.remove(run);
        for (Section section : run.sections) {
            completeBytes -= getLevelBytes(section, MAX_LEVEL);
            replaceFilter(section, BloomFilter.MATCH_ALL);
        }
    }

    /** Keeps the previous filter if the new one would exceed the budget. */
    private void replaceFilter(Section section, long[] filter) {
        int wordCount = filter == BloomFilter.MATCH_ALL ? 0 : filter.length;
        long addedBytes = (long) Long.BYTES * (wordCount - section.getResidentWordCount());
        if (residentBytes.get() + addedBytes <= maxBytes) {
            section.setFilter(filter);
            residentBytes.addAndGet(addedBytes);
        }
    }

    /**
     * Runs one round of balancing. One thread calls this, at regular intervals.
     *
     * @param onChange receives the runs whose filters have shrunk, and later those whose filters have been loaded
     */
    public void balanceFilters(BooleanSupplier isCancelled, Consumer<Set<Run>> onChange) {
        List<FilterLoad> loads = new ArrayList<>();
        onChange.accept(shrinkFilters(loads));
        loads.sort(Comparator.comparingInt(FilterLoad::rank).reversed());
        long readBytes = 0;
        int end = 0;
        for (; end < Math.min(loads.size(), MAX_ROUND_LOAD_COUNT) && readBytes < MAX_ROUND_READ_BYTES; end++) {
            readBytes += loads.get(end).section().layout.getDiskBytes();
        }
        if (end < loads.size()) {
            requestPlan();
        }
        for (int start = 0; start < end && !isCancelled.getAsBoolean(); start += LOAD_BATCH_SIZE) {
            FilterLoad.executeLoads(
                    loads.subList(start, Math.min(end, start + LOAD_BATCH_SIZE)),
                    this::installFilter,
                    this::handleUnreadableFilter);
        }
        onChange.accept(loads.subList(0, end).stream().map(FilterLoad::run).collect(Collectors.toSet()));
    }

    /** Shrinks the filters above their planned level and returns their runs. Lists those below it in {@code loads}. */
    private synchronized Set<Run> shrinkFilters(List<FilterLoad> loads) {
        Set<Run> shrunkRuns = new HashSet<>();
        if (residentBytes.get() == completeBytes && completeBytes <= maxIdleBytes) {
            return shrunkRuns;
        }
        if (++elapsedRoundCount < RELAXED_ROUND_INTERVAL && !isFilterMissing && getSpareBytes() > 0) {
            return shrunkRuns;
        }
        long[] bytesByRank = sumBytesByRank();
        elapsedRoundCount = 0;
        isFilterMissing = false;
        long plannedBytes = 0;
        int lowestRank = RANK_COUNT - 1;
        for (; lowestRank > 0 && plannedBytes + bytesByRank[lowestRank] <= getLimitBytes(lowestRank); lowestRank--) {
            plannedBytes += bytesByRank[lowestRank];
        }
        long availableBytes = Math.max(0, getLimitBytes(lowestRank) - plannedBytes);
        for (Run run : runs) {
            for (Section section : run.sections) {
                int level = 0;
                for (; level < MAX_LEVEL && getRank(section, level) >= lowestRank; level++) {
                    // The lowest rank fits only in part.
                    long stepBytes = getRank(section, level) == lowestRank ? getStepBytes(section, level) : 0;
                    if (stepBytes > availableBytes) {
                        break;
                    }
                    availableBytes -= stepBytes;
                }
                if (moveToLevel(run, section, level, loads)) {
                    shrunkRuns.add(run);
                }
            }
        }
        return shrunkRuns;
    }

    /** Returns how far the steps of {@code rank} may fill the memory. A remainder is for new runs, until the next round. */
    private long getLimitBytes(int rank) {
        return rank < MIN_BUSY_RANK ? maxIdleBytes : maxBytes - maxBytes / 16;
    }

    /** Also moves the counts of the elapsed rounds into the averages. */
    private long[] sumBytesByRank() {
        long[] bytesByRank = new long[RANK_COUNT];
        for (Run run : runs) {
            for (Section section : run.sections) {
                section.averagedRoundCount = Math.min(MAX_AVERAGED_ROUND_COUNT, section.averagedRoundCount + 1);
                section.averageAbsentQueryCount +=
                        ((float) section.absentQueryCount / elapsedRoundCount - section.averageAbsentQueryCount)
                                / section.averagedRoundCount;
                section.absentQueryCount = 0;
                for (int level = 0; level < MAX_LEVEL; level++) {
                    bytesByRank[getRank(section, level)] += getStepBytes(section, level);
                }
            }
        }
        return bytesByRank;
    }

    /** Returns whether the filter has shrunk. */
    private boolean moveToLevel(Run run, Section section, int level, List<FilterLoad> loads) {
        int wordCount = getLevelBytes(section, level) / Long.BYTES;
        if (wordCount < section.getResidentWordCount()) {
            replaceFilter(
                    section,
                    level == 0 ? BloomFilter.MATCH_ALL : BloomFilter.foldFilter(section.getFilter(), wordCount));
            return true;
        }
        if (wordCount > section.getResidentWordCount() && !section.isFilterUnreadable) {
            loads.add(new FilterLoad(run, section, wordCount, getRank(section, 0)));
        }
        return false;
    }

    /** Ranks the step from {@code level} to the next by the reads that it saves per byte. Higher steps rank lower. */
    private static int getRank(Section section, int level) {
        boolean isResident = section.getResidentWordCount() * Long.BYTES > getLevelBytes(section, level);
        float benefit = Math.max(MIN_QUERY_COUNT, section.averageAbsentQueryCount)
                * (FALSE_POSITIVE_RATES[level] - FALSE_POSITIVE_RATES[level + 1])
                * (isResident ? RESIDENT_PREFERENCE : 1)
                / getStepBytes(section, level);
        return toRank(benefit);
    }

    private static int toRank(float benefit) {
        return Float.floatToRawIntBits(benefit) >>> RANK_SHIFT;
    }

    private static int getStepBytes(Section section, int level) {
        return getLevelBytes(section, level + 1) - getLevelBytes(section, level);
    }

    private static int getLevelBytes(Section section, int level) {
        return level == 0 ? 0 : (section.wholeWordCount * Long.BYTES) >> (MAX_LEVEL - level);
    }

    private synchronized void requestPlan() {
        isFilterMissing = true;
    }

    private synchronized void installFilter(FilterLoad load, long[] filter) {
        if (runs.contains(load.run())) {
            replaceFilter(load.section(), filter);
        }
    }

    /** The section works without its filter. If the run was freed during the load, its extent may have been reused. */
    private synchronized void handleUnreadableFilter(FilterLoad load, StoreException cause) {
        if (runs.contains(load.run())) {
            LOG.warn("Cannot load a filter of run={}", load.run().getReference(), cause);
            load.section().isFilterUnreadable = true;
        }
    }
}
