package io.keylane.store.lsm;

import io.keylane.store.StoreSizes;
import io.keylane.store.memtable.ChunkPool;
import io.keylane.store.run.RunLayout;

/**
 * Divides a store's memory. Filters may take 50% and indexes 20%; 10% is for buffers, and memtables get the rest. As the
 * data grows, new runs get larger blocks, so that their indexes still fit.
 */
record MemoryBudget(long totalBytes, StoreSizes sizes) {
    private static final long MIN_TOTAL_BYTES = 64 << 10;

    /** Up to this size, a block costs the device no more than a smaller one. */
    private static final int PAGE_BLOCK_BYTES = 4 << 10;

    private static final int MAX_BLOCK_BYTES = 16 << 10;
    private static final int INDEX_BYTES_PER_BLOCK = 20;

    /** A node gets the reads of a third of its shards, or half after a failure. The rest is a margin for growth. */
    private static final double RESIDENT_INDEX_FRACTION = 0.6;

    MemoryBudget {
        if (totalBytes < MIN_TOTAL_BYTES) {
            throw new IllegalArgumentException(
                    "cacheBytes=%d must be at least %d".formatted(totalBytes, MIN_TOTAL_BYTES));
        }
    }

    long getMaxFilterBytes() {
        return totalBytes / 2;
    }

    /** Returns the limit for filters that save few reads now, but would after the failure of another replica. */
    long getMaxIdleFilterBytes() {
        return totalBytes / 4;
    }

    long getMaxIndexBytes() {
        return totalBytes / 5;
    }

    /** Returns the size of filters, indexes and directories above which unused indexes yield to memtables. */
    long getMaxRelaxedMetadataBytes() {
        return totalBytes / 2;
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
        return Math.min(sizes.maxShardMemtableBytes(), totalBytes / 64);
    }

    ChunkPool createChunkPool() {
        long chunkBytes = Math.max(256, Math.min(32 << 10, totalBytes >> 16));
        return new ChunkPool(Integer.highestOneBit((int) chunkBytes));
    }

    /** Bounds the filters that a run holds before it is registered. */
    long getMaxNewFilterBytes() {
        return totalBytes / 64;
    }

    RunLayout planLayout(long storeDataBytes) {
        double requiredBytes = RESIDENT_INDEX_FRACTION * storeDataBytes * INDEX_BYTES_PER_BLOCK / getMaxIndexBytes();
        // While larger blocks cost little, two thirds of the indexes' memory are left to memtables.
        double blockBytes = Math.max(requiredBytes, Math.min(PAGE_BLOCK_BYTES, 3 * requiredBytes));
        return new RunLayout(
                (int) Math.max(sizes.minBlockBytes(), Math.min(MAX_BLOCK_BYTES, blockBytes)),
                sizes.tableBytes(),
                sizes.sectionKeyCount(),
                getMaxNewFilterBytes());
    }
}
