package io.keylane.store;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The memory of a store.
 *
 * @param heapBytes for memtables, run directories, and the filters and indexes of a small store or of new runs
 * @param offHeapBytes for the entry cache and the other filters and indexes. The page cache has what they do not use.
 */
public record StoreMemory(long heapBytes, long offHeapBytes) {
    /** Compiled code, classes, thread stacks, the collector's tables and network buffers. */
    private static final long JVM_OVERHEAD_BYTES = 256 << 20;

    private static final long MIN_OFF_HEAP_BYTES = 16 << 20;

    /** Returns 80% of the memory of the machine or cgroup that the JVM does not need. */
    public static long deriveOffHeapBytes() {
        long limitBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.max(
                MIN_OFF_HEAP_BYTES, (limitBytes - Runtime.getRuntime().maxMemory() - JVM_OVERHEAD_BYTES) / 5 * 4);
    }
}
