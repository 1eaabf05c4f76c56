package io.keylane.store.run;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps the Bloom filters of all registered runs within their share of the heap. Thread-safe. */
public final class FilterCache {
    private final long maxBytes;
    private final Set<Run> runs = new HashSet<>();
    private final AtomicLong residentBytes = new AtomicLong();

    /** What the filters would take if all were whole and on the heap. */
    private long wholeBytes;

    public FilterCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    public long getResidentBytes() {
        return residentBytes.get();
    }

    /** Returns the memory that filters are unlikely to need soon. */
    public long getSpareBytes() {
        return Math.max(0, maxBytes - maxBytes / 4 - residentBytes.get());
    }

    /** Returns whether all runs have whole Bloom filters, within the half of the budget that no plan reduces. */
    public synchronized boolean hasAllFilters() {
        return residentBytes.get() == wholeBytes && wholeBytes <= maxBytes / 2;
    }

    public synchronized int getRunCount() {
        return runs.size();
    }

    /** Keeps the filters that {@code run} has in memory, as far as they fit. */
    public synchronized void addRun(Run run) {
        runs.add(run);
        for (Section section : run.sections) {
            wholeBytes += (long) Long.BYTES * section.wholeWordCount;
            long[] filter = section.getFilter();
            section.setFilter(BloomFilter.MATCH_ALL);
            replaceFilter(run, section, filter);
        }
    }

    public synchronized void removeRun(Run run) {
        for (Section section : run.sections) {
            wholeBytes -= (long) Long.BYTES * section.wholeWordCount;
            replaceFilter(run, section, BloomFilter.MATCH_ALL);
        }
        runs.remove(run);
    }

    /** Keeps the previous filter if the new one would exceed the budget, or the run has been removed. */
    synchronized void replaceFilter(Run run, Section section, long[] filter) {
        int wordCount = filter == BloomFilter.MATCH_ALL ? 0 : filter.length;
        long addedBytes = (long) Long.BYTES * (wordCount - section.getResidentWordCount());
        if (residentBytes.get() + addedBytes <= maxBytes && runs.contains(run)) {
            section.setFilter(filter);
            residentBytes.addAndGet(addedBytes);
        }
    }
}
