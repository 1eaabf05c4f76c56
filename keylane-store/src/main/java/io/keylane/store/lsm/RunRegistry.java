package io.keylane.store.lsm;

import io.keylane.store.StoreException;
import io.keylane.store.run.IndexCache;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All runs that are still referenced, and the memory of their metadata. A run is referenced by its shard until a
 * manifest without it is durable, by snapshots, and by compactions. Thread-safe.
 */
final class RunRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(RunRegistry.class);

    private final MemoryBudget budget;
    private final IndexCache indexes;
    private final ReadEpochs readEpochs;
    private final Set<Run> runs = new LinkedHashSet<>();
    private final Set<Run> runsWithFilterInMemory = new HashSet<>();
    private final Set<Run> runsWithUnreadableFilter = new HashSet<>();
    private final AtomicLong filterBytes = new AtomicLong();
    private final AtomicLong directoryBytes = new AtomicLong();
    private volatile long largestFilterBytes;
    private long requiredFilterBytes;
    private long entryCount;
    private long dataBytes;

    RunRegistry(MemoryBudget budget, IndexCache indexes, ReadEpochs readEpochs) {
        this.budget = budget;
        this.indexes = indexes;
        this.readEpochs = readEpochs;
    }

    synchronized void registerRun(Run run) {
        runs.add(run);
        addToTotals(run, 1);
        largestFilterBytes = Math.max(largestFilterBytes, run.getFilterBytes());
        if (run.isFilterLoaded() && !reserveFilterMemory(run)) {
            run.unloadFilter();
        }
    }

    void releaseRuns(List<Run> releasedRuns) {
        for (Run run : releasedRuns) {
            if (run.removeReference()) {
                unregisterRun(run);
                readEpochs.runAfterCurrentReads(run::freeExtents);
            }
        }
    }

    private synchronized void unregisterRun(Run run) {
        runs.remove(run);
        runsWithUnreadableFilter.remove(run);
        addToTotals(run, -1);
        unloadFilter(run);
    }

    private void addToTotals(Run run, int sign) {
        entryCount += sign * run.getStatistics().entryCount();
        dataBytes += sign * run.getStatistics().dataBytes();
        requiredFilterBytes += sign * run.getFilterBytes();
        directoryBytes.addAndGet(sign * run.getDirectoryMemoryBytes());
    }

    synchronized RunLayout planLayout(long runEntryCount, long shardEntryCount) {
        return budget.planLayout(
                Math.max(entryCount, shardEntryCount), dataBytes, (runEntryCount + 1.0) / (shardEntryCount + 1.0));
    }

    long getMetadataBytes() {
        return filterBytes.get() + directoryBytes.get() + indexes.getResidentBytes();
    }

    /** Includes room for the filter that a merge builds beside those of its inputs, which may double the largest. */
    long getReservedBytes() {
        return getMetadataBytes() + 2 * largestFilterBytes;
    }

    long getFilterBytes() {
        return filterBytes.get();
    }

    synchronized int getRunCount() {
        return runs.size();
    }

    /**
     * Keeps the smallest filters in memory, which save the most reads per byte. A lookup in a run without a filter reads
     * one block, so loading a filter page on demand would save nothing.
     *
     * @param onChange runs after filters may have been unloaded, and again after others have been loaded
     */
    void balanceFilters(BooleanSupplier isCancelled, Runnable onChange) {
        List<Run> selectedRuns = selectFiltersToLoad();
        onChange.run();
        for (Run run : selectedRuns) {
            if (isCancelled.getAsBoolean()) {
                return;
            }
            try {
                if (reserveFilterMemory(run)) {
                    run.loadFilter();
                }
            } catch (StoreException e) {
                handleUnreadableFilter(run, e);
            }
        }
        if (!selectedRuns.isEmpty()) {
            onChange.run();
        }
    }

    private synchronized List<Run> selectFiltersToLoad() {
        List<Run> selectedRuns = new ArrayList<>();
        if (filterBytes.get() == requiredFilterBytes) {
            return selectedRuns;
        }
        // The remainder is for new runs, until the next balancing.
        long availableBytes = budget.getMaxFilterBytes() - budget.getMaxFilterBytes() / 16;
        for (Run run : runs.stream()
                .sorted(Comparator.comparingLong(Run::getFilterBytes))
                .toList()) {
            availableBytes -= run.getFilterBytes();
            if (availableBytes < 0) {
                unloadFilter(run);
            } else if (run.getFilterBytes() > 0 && !run.isFilterLoaded() && !runsWithUnreadableFilter.contains(run)) {
                selectedRuns.add(run);
            }
        }
        return selectedRuns;
    }

    private synchronized boolean reserveFilterMemory(Run run) {
        if (!runs.contains(run) || filterBytes.get() + run.getFilterBytes() > budget.getMaxFilterBytes()) {
            return false;
        }
        runsWithFilterInMemory.add(run);
        filterBytes.addAndGet(run.getFilterBytes());
        return true;
    }

    private void unloadFilter(Run run) {
        if (runsWithFilterInMemory.remove(run)) {
            filterBytes.addAndGet(-run.getFilterBytes());
            run.unloadFilter();
        }
    }

    /** The run works without its filter. If it was freed during the load, its extent may simply have been reused. */
    private synchronized void handleUnreadableFilter(Run run, StoreException cause) {
        if (runs.contains(run)) {
            LOG.warn("Cannot load the filter of run={}", run.getReference(), cause);
            runsWithUnreadableFilter.add(run);
            unloadFilter(run);
        }
    }
}
