package io.keylane.storage;

import com.sun.management.OperatingSystemMXBean;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.protocol.KeyGroupCounts;
import io.keylane.protocol.Placement;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Divides the memory of a storage node. The launcher sizes the heap with it, and the node its budgets. Each part of the
 * heap grows with {@code limitBytes} up to a maximum, and the off-heap cache gets most of the rest.
 *
 * @param limitBytes the memory of the machine or cgroup
 * @param shardCount the shards that the node is expected to have
 * @param cacheBytes {@code storage.cache}, unless it is automatic
 * @param offHeapBytes {@code storage.off-heap-cache}, unless it is automatic
 */
public record StorageMemory(long limitBytes, int shardCount, Optional<Long> cacheBytes, Optional<Long> offHeapBytes) {
    private static final long MEBIBYTE = 1 << 20;

    /** Compiled code, classes, thread stacks, mapped libraries and direct buffers, under load. */
    private static final long NON_HEAP_BYTES = 192 * MEBIBYTE;
    /** The collector's tables. */
    private static final int HEAP_BYTES_PER_NON_HEAP_BYTE = 32;

    private static final int HEAP_BYTES_PER_REMEMBERED_SET_BYTE = 10;

    private static final long MIN_YOUNG_BYTES = 64 * MEBIBYTE;
    private static final long MAX_YOUNG_BYTES = 256 * MEBIBYTE;
    private static final long MIN_BUFFER_BYTES = 192 * MEBIBYTE;
    private static final long MAX_BUFFER_BYTES = 768 * MEBIBYTE;
    private static final long MIN_CACHE_BYTES = 16 * MEBIBYTE;
    private static final long MAX_CACHE_BYTES = 680 * MEBIBYTE;
    private static final int SPARE_BYTES_PER_CACHE_BYTE = 10;

    /** With less, run directories displace the memtables, and the fixed cost of each flush stalls writes. */
    private static final long CACHE_BYTES_PER_SHARD = 128 << 10;

    private static final long HEADROOM_BYTES_PER_SHARD = 192 << 10;
    private static final long REQUIRED_BYTES_PER_SHARD = 512 << 10;

    /** The smallest {@code storage.cache} holds the run directories of this many shards several times. */
    private static final int MIN_SHARD_CAPACITY = 128;

    /** A part of the buffers. It holds the memtables of about a second of writes, while they wait for a flush. */
    private static final long BURST_BYTES = 48 * MEBIBYTE;

    /** Also the buffers of connections and merges, and the objects of an idle node. */
    private static final long FIXED_BUFFER_BYTES = BURST_BYTES + 64 * MEBIBYTE;

    /** The resident size of the smallest node under load, without any memtable, filter, index or cached entry. */
    public static final long EMPTY_NODE_BYTES = NON_HEAP_BYTES + MIN_YOUNG_BYTES + MIN_BUFFER_BYTES;

    /** Uses the memory limit of this process, and the stored shards or else those of a new job. */
    public static StorageMemory create(Configuration configuration) {
        long limitBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        Optional<Long> cacheBytes = configuration.get(StorageRole.CACHE);
        int nodeCount = configuration.get(CommonSettings.EXPECTED_STORAGE_NODES);
        int keyGroupCount = configuration
                .get(CommonSettings.KEY_GROUPS)
                .orElse(KeyGroupCounts.computePreferredCount(computeMaxShardCount(limitBytes, cacheBytes), nodeCount));
        int storedCount = StateStores.countStoredShards(
                configuration.get(CommonSettings.DATA_DIRECTORY).resolve(StorageRole.STORE_DIRECTORY_NAME));
        return new StorageMemory(
                limitBytes,
                Math.max(storedCount, keyGroupCount * Placement.REPLICA_COUNT / nodeCount),
                cacheBytes,
                configuration.get(StorageRole.OFF_HEAP_CACHE));
    }

    /** Returns 0 if the operator has sized the cache, or if more memory would not enlarge it. */
    int getMaxShardCount() {
        return computeMaxShardCount(limitBytes, cacheBytes);
    }

    private static int computeMaxShardCount(long limitBytes, Optional<Long> cacheBytes) {
        long spareBytes = limitBytes - EMPTY_NODE_BYTES;
        return cacheBytes.isPresent() || spareBytes / SPARE_BYTES_PER_CACHE_BYTE >= MAX_CACHE_BYTES
                ? 0
                : (int) Math.max(MIN_SHARD_CAPACITY, spareBytes / REQUIRED_BYTES_PER_SHARD);
    }

    public long getYoungGenerationBytes() {
        return Math.min(MAX_YOUNG_BYTES, Math.max(MIN_YOUNG_BYTES, getSpareBytes() / 16));
    }

    /** G1 needs free regions during its marking. */
    public long getOldGenerationBytes() {
        return getCacheBytes(Long.MAX_VALUE) / 4 * 5 + getBufferBytes() + getHeadroomBytes();
    }

    /** Returns this node's part of a budget for staged segments or responses, which is {@code maxBytes} on a large node. */
    long scaleBufferBudget(long maxBytes) {
        return maxBytes
                * ((getBufferBytes() - FIXED_BUFFER_BYTES) / MEBIBYTE)
                / ((MAX_BUFFER_BYTES - FIXED_BUFFER_BYTES) / MEBIBYTE);
    }

    /** {@code heapBytes} differs from the sum of the generations if the operator has set it. */
    StoreMemory planStoreMemory(long heapBytes) {
        long freeBytes = limitBytes - NON_HEAP_BYTES - heapBytes - computeCollectorBytes(heapBytes);
        return new StoreMemory(
                getCacheBytes(heapBytes),
                offHeapBytes.orElse(Math.max(MIN_CACHE_BYTES, freeBytes / 10 * 9)),
                BURST_BYTES);
    }

    /** Remembered sets grow with the objects of a cache above the minimum. */
    private static long computeCollectorBytes(long heapBytes) {
        long minHeapBytes = MIN_YOUNG_BYTES + MIN_BUFFER_BYTES + MIN_CACHE_BYTES / 4 * 5;
        return heapBytes / HEAP_BYTES_PER_NON_HEAP_BYTE
                + Math.max(0, heapBytes - minHeapBytes) / HEAP_BYTES_PER_REMEMBERED_SET_BYTE;
    }

    private long getCacheBytes(long heapBytes) {
        long maxBytes = Math.min(MAX_CACHE_BYTES, heapBytes / 2);
        long minBytes = Math.max(MIN_CACHE_BYTES, Math.min(shardCount * CACHE_BYTES_PER_SHARD, getSpareBytes() / 2));
        return cacheBytes.orElse(Math.min(maxBytes, Math.max(minBytes, getSpareBytes() / SPARE_BYTES_PER_CACHE_BYTE)));
    }

    /** Logs a warning if the automatic cache is too small for the expected shards. */
    void warnIfInsufficient() {
        long requiredBytes = EMPTY_NODE_BYTES + Math.max(2 * MIN_CACHE_BYTES, shardCount * REQUIRED_BYTES_PER_SHARD);
        if (cacheBytes.isEmpty() && limitBytes < requiredBytes) {
            LoggerFactory.getLogger(StorageMemory.class)
                    .warn(
                            "Writes may stall, and the heap may run out: this node has {} MiB of memory, and needs {} MiB for shardCount={}."
                                    + " Add memory or storage nodes, or create the job with fewer job.key-groups",
                            limitBytes / MEBIBYTE,
                            requiredBytes / MEBIBYTE,
                            shardCount);
        }
    }

    /** Returns the heap for staged segments, repair pages and responses. */
    private long getBufferBytes() {
        return Math.min(MAX_BUFFER_BYTES, Math.max(MIN_BUFFER_BYTES, getSpareBytes() / 6));
    }

    /**
     * Returns further free heap for a small node with many shards. Its runs are replaced so often that the collector needs
     * it, and a node whose writes stall also holds the pages of its log repair.
     */
    private long getHeadroomBytes() {
        long requiredBytes = shardCount * HEADROOM_BYTES_PER_SHARD - MIN_CACHE_BYTES;
        long availableBytes = (getSpareBytes() - getCacheBytes(Long.MAX_VALUE) / 4 * 5) / 2;
        return Math.max(0, Math.min(MAX_BUFFER_BYTES - getBufferBytes(), Math.min(requiredBytes, availableBytes)));
    }

    private long getSpareBytes() {
        return limitBytes - EMPTY_NODE_BYTES;
    }
}
