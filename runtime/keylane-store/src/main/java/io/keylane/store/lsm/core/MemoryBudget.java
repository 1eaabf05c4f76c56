package io.keylane.store.lsm.core;

import io.keylane.store.StoreSizes;
import io.keylane.store.memtable.ChunkPool;
import io.keylane.store.run.RunLayout;
import java.util.concurrent.Executor;

/**
 * Divides a store's memory. Of {@code totalBytes} on the heap, Bloom filters may take 50% and indexes 20%; 10% is for
 * buffers, and memtables get the rest. Once the data outgrows those, merges write compact runs, whose filters and indexes
 * share {@code offHeapBytes} with the entry and table caches. Blocks grow with the data, so that their indexes still fit.
 */
public record MemoryBudget(long totalBytes, long offHeapBytes, long burstBytes, StoreSizes sizes) {
    private static final long MIN_TOTAL_BYTES = 64 << 10;

    /** The smallest {@code storage.cache}. Only simulations have less. */
    private static final long MIN_DIRECTORY_BYTES = 16 << 20;

    private static final int DIRECTORY_BYTES_PER_RUN = 3 << 10;

    /** With fewer runs, nearly each flush would rewrite the shard. */
    private static final int MIN_RUN_COUNT = 6;

    /** Up to this size, a block costs the device no more than a smaller one. */
    private static final int PAGE_BLOCK_BYTES = 4 << 10;

    private static final int MAX_BLOCK_BYTES = 16 << 10;
    private static final int INDEX_BYTES_PER_BLOCK = 20;
    private static final int COMPACT_INDEX_BYTES_PER_BLOCK = 10;
    private static final double COMPACT_INDEX_FRACTION = 0.07;
    private static final int MAX_SAMPLE_SHIFT = 5;
    private static final int DATA_BYTES_PER_COMPACT_METADATA_BYTE = 48;
    private static final int MAX_DATA_BYTES_PER_CACHED_BYTE = 8;

    /** A node gets the reads of a third of its shards, or half after a failure. The rest is a margin for growth. */
    private static final double RESIDENT_INDEX_FRACTION = 0.6;

    public MemoryBudget {
        if (totalBytes < MIN_TOTAL_BYTES) {
            throw new IllegalArgumentException(
                    "cacheBytes=%d must be at least %d".formatted(totalBytes, MIN_TOTAL_BYTES));
        }
    }

    long getMaxFilterBytes() {
        return totalBytes / 2;
    }

    long getMaxIndexBytes() {
        return totalBytes / 5;
    }

    /** Returns the size of filters, indexes and directories above which unused indexes yield to memtables. */
    long getMaxRelaxedMetadataBytes() {
        return totalBytes / 2;
    }

    /** Returns the limit of all memtables together, while filters, indexes and directories take {@code metadataBytes}. */
    public long getMaxMemtableBytes(long metadataBytes) {
        return Math.max(totalBytes / 8, totalBytes - totalBytes / 10 - metadataBytes);
    }

    /** Returns the metadata of replaced runs at which a commit, which frees it, is no longer delayed. */
    long getMaxObsoleteBytes() {
        return totalBytes / 64;
    }

    /** Returns the run count per shard at which the directories of {@code shardCount} shards fill the budget. */
    public long getMaxRunCount(int shardCount) {
        long runCount = Math.max(MIN_DIRECTORY_BYTES, totalBytes) / DIRECTORY_BYTES_PER_RUN / Math.max(1, shardCount);
        return Math.max(MIN_RUN_COUNT, runCount);
    }

    /** Bounds the time and scratch space of one sort or rehash. */
    public long getMaxShardMemtableBytes() {
        return Math.min(sizes.maxShardMemtableBytes(), Math.max(totalBytes / 64, burstBytes / 8));
    }

    public ChunkPool createChunkPool(Executor afterCurrentReads) {
        long chunkBytes = Math.max(256, Math.min(32 << 10, (totalBytes + burstBytes) >> 14));
        return new ChunkPool(Integer.highestOneBit((int) chunkBytes), afterCurrentReads);
    }

    /** Bounds the filters that a run holds before it is registered. */
    long getMaxNewFilterBytes() {
        return totalBytes / 64;
    }

    /** Small pages waste less at the end of each filter, and large ones hold larger entries and need fewer references. */
    int getPageBytes() {
        return Integer.highestOneBit(
                (int) Math.min(PAGE_BLOCK_BYTES, Math.max(Math.max(256, sizes.minBlockBytes()), offHeapBytes >> 14)));
    }

    /** The off-heap budget is most of the memory that the page cache would otherwise have. */
    public boolean exceedsPageCache(long storeDataBytes) {
        return storeDataBytes > sizes.cachedDataRatio() * offHeapBytes;
    }

    /** Returns whether the page cache would evict nearly all written and loaded pages before their first read. */
    boolean bypassesPageCache(long storeDataBytes) {
        return (double) storeDataBytes / MAX_DATA_BYTES_PER_CACHED_BYTE > sizes.cachedDataRatio() * offHeapBytes;
    }

    /** {@code inputBytes} is the size of the runs that are merged, or 0 for a flush, whose run is soon replaced. */
    public RunLayout planLayout(long storeDataBytes, long inputBytes) {
        boolean isCompact = inputBytes > 0 && storeDataBytes > getMaxHeapDataBytes();
        double blockBytes;
        if (isCompact) {
            double indexBytes = RESIDENT_INDEX_FRACTION * storeDataBytes * COMPACT_INDEX_BYTES_PER_BLOCK;
            // A large run stays while the store grows.
            double minBytes = (inputBytes >= sizes.largeMergeBytes() / 16 ? 4.0 : 2.0) * sizes.minBlockBytes();
            blockBytes = Math.max(minBytes, indexBytes / (COMPACT_INDEX_FRACTION * offHeapBytes));
        } else {
            double heapDataBytes = Math.min((double) storeDataBytes, getMaxHeapDataBytes());
            double requiredBytes = RESIDENT_INDEX_FRACTION * heapDataBytes * INDEX_BYTES_PER_BLOCK / getMaxIndexBytes();
            // While larger blocks cost little, two thirds of the indexes' memory are left to memtables.
            blockBytes = Math.max(requiredBytes, Math.min(PAGE_BLOCK_BYTES, 3 * requiredBytes));
        }
        // Large runs get larger tables and a smaller key sample, because both stay on the heap.
        int sampleShift =
                Long.SIZE - Long.numberOfLeadingZeros((inputBytes << MAX_SAMPLE_SHIFT) / 2 / sizes.largeMergeBytes());
        int limitedBlockBytes = (int) Math.max(sizes.minBlockBytes(), Math.min(MAX_BLOCK_BYTES, blockBytes));
        return new RunLayout(
                limitedBlockBytes,
                bypassesPageCache(storeDataBytes) ? sizes.tableBytes() / 8 : limitedBlockBytes,
                sizes.tableBytes() * (isCompact && inputBytes >= sizes.largeMergeBytes() ? 4 : 1),
                sizes.sectionKeyCount(),
                getMaxNewFilterBytes(),
                isCompact,
                Math.min(MAX_SAMPLE_SHIFT, sampleShift));
    }

    /** Returns the data beyond which merges write compact runs. They never do if the heap has more room for metadata. */
    private double getMaxHeapDataBytes() {
        double dataBytes = sizes.compactDataRatio() * totalBytes;
        return dataBytes / DATA_BYTES_PER_COMPACT_METADATA_BYTE > offHeapBytes ? Double.POSITIVE_INFINITY : dataBytes;
    }
}
