package io.keylane.store.lsm;

import io.keylane.store.memtable.ChunkPool;
import io.keylane.store.run.RunLayout;

/**
 * Divides a store's memory. Filters may take 50% and indexes 20%; 10% is for buffers, and memtables get the rest. As the
 * data grows, new runs get larger blocks and fewer filter bits, so that their metadata still fits.
 */
record MemoryBudget(long totalBytes) {
    private static final long MIN_TOTAL_BYTES = 64 << 10;
    private static final int MIN_BLOCK_BYTES = 1 << 10;
    private static final int MAX_BLOCK_BYTES = 16 << 10;
    private static final int INDEX_BYTES_PER_BLOCK = 20;
    private static final double MAX_FILTER_BITS_PER_KEY = 14;

    /** New runs aim below the limits, because older runs were planned for less data. */
    private static final double TARGET_UTILIZATION = 0.8;

    /** What the smaller runs of a typical shard take from the average. */
    private static final double LARGEST_RUN_PENALTY_BITS = 1.5;

    MemoryBudget {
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

    /** Returns the limit of all memtables together, while filters, indexes and directories take {@code metadataBytes}. */
    long getMaxMemtableBytes(long metadataBytes) {
        return Math.max(totalBytes / 8, totalBytes - totalBytes / 10 - metadataBytes);
    }

    /** Returns the metadata of replaced runs at which a commit, which frees it, is no longer delayed. */
    long getMaxObsoleteBytes() {
        return totalBytes / 64;
    }

    /** Bounds the time and scratch space of one sort or rehash. */
    long getMaxShardMemtableBytes() {
        return Math.min(64 << 20, totalBytes / 64);
    }

    ChunkPool createChunkPool() {
        long chunkBytes = Math.max(256, Math.min(32 << 10, totalBytes >> 15));
        return new ChunkPool(Integer.highestOneBit((int) chunkBytes));
    }

    /**
     * Plans a run that holds the fraction {@code shardFraction} of its shard's entries. For given memory, lookups read
     * the fewest blocks when each run's false positive rate is proportional to its size.
     */
    RunLayout planLayout(long storeEntryCount, long storeDataBytes, double shardFraction) {
        double blockBytes = (double) storeDataBytes * INDEX_BYTES_PER_BLOCK / (TARGET_UTILIZATION * getMaxIndexBytes());
        double averageBits = TARGET_UTILIZATION * getMaxFilterBytes() * Byte.SIZE / Math.max(1, storeEntryCount);
        double bits = averageBits - LARGEST_RUN_PENALTY_BITS - Math.log(shardFraction) / Math.pow(Math.log(2), 2);
        return new RunLayout(
                (int) Math.max(MIN_BLOCK_BYTES, Math.min(MAX_BLOCK_BYTES, blockBytes)),
                Math.min(MAX_FILTER_BITS_PER_KEY, bits));
    }
}
