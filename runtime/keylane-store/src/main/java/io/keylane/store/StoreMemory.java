package io.keylane.store;

/**
 * The memory of a store.
 *
 * @param heapBytes for memtables, run directories, and the filters and indexes of a small store or of new runs
 * @param offHeapBytes for the entry cache and the other filters and indexes. The page cache has what they do not use.
 * @param burstBytes by which memtables that wait for their flush or copy may exceed {@code heapBytes} before a write stalls
 */
public record StoreMemory(long heapBytes, long offHeapBytes, long burstBytes) {
    public StoreMemory(long heapBytes, long offHeapBytes) {
        this(heapBytes, offHeapBytes, 0);
    }
}
