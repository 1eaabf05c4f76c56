package io.keylane.store;

import java.util.concurrent.TimeUnit;

/**
 * The sizes at which a store divides its data and its work. A simulation reduces them, so that shards of a few kilobytes
 * take the code paths of large ones.
 *
 * @param minRunBytes smaller runs count as this large in the choice of a merge, because their cost is mostly fixed
 * @param largeMergeBytes merges of this size leave one thread to smaller ones
 * @param compactDataRatio merges write compact runs once the data has this many times the bytes of the heap budget
 * @param cachedDataRatio entries are cached once the data has this many times the bytes of the off-heap budget
 * @param stepEntryCount the entries that one step of a flush or merge handles
 * @param syncIntervalNanos how long written runs may stay unsynced; commits and maintenance take a multiple of it
 */
public record StoreSizes(
        int minBlockBytes,
        int tableBytes,
        int sectionKeyCount,
        long maxShardMemtableBytes,
        long minRunBytes,
        long largeMergeBytes,
        double compactDataRatio,
        double cachedDataRatio,
        int stepEntryCount,
        int mergeThreadCount,
        long syncIntervalNanos) {
    public static final StoreSizes DEFAULT = new StoreSizes(
            1 << 10,
            248 << 10,
            128 << 10,
            64 << 20,
            16 << 10,
            256 << 20,
            12,
            1,
            16 << 10,
            Math.max(2, Math.min(4, Runtime.getRuntime().availableProcessors() / 4)),
            TimeUnit.MILLISECONDS.toNanos(250));
}
