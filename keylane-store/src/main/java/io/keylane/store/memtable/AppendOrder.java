package io.keylane.store.memtable;

import java.util.Arrays;

/**
 * A descriptor of each entry of a memtable, oldest first. One thread appends; any reads what is published.
 *
 * <pre>
 * descriptor: the high 29 bits of the key's hash, partition (3 bits), address (32 bits)
 * </pre>
 */
final class AppendOrder {
    static final int PARTITION_COUNT = 8;
    static final long HASH_MASK = (long) -PARTITION_COUNT << Integer.SIZE;

    private volatile long[] descriptors = {};
    private volatile int publishedCount;

    /** Returns the descriptor of an entry at address 0. */
    static long createDescriptor(long hash, int partition) {
        return (hash & HASH_MASK) | ((long) partition << Integer.SIZE);
    }

    void ensureCapacity(int additionalCount) {
        int requiredLength = publishedCount + additionalCount;
        if (requiredLength > descriptors.length) {
            descriptors =
                    Arrays.copyOf(descriptors, Math.max(requiredLength, descriptors.length + descriptors.length / 2));
        }
    }

    void appendEntries(long[] newDescriptors, int count) {
        int start = publishedCount;
        System.arraycopy(newDescriptors, 0, descriptors, start, count);
        publishedCount = start + count;
    }

    int getPublishedCount() {
        return publishedCount;
    }

    /** The array holds at least the entries that were published before this call. */
    long[] getDescriptors() {
        return descriptors;
    }

    /** Returns the index of the last descriptor before {@code end} that matches {@code hash}, or -1. */
    static int findLastMatch(long[] descriptors, int end, long hash) {
        long maskedHash = hash & HASH_MASK;
        for (int index = end - 1; index >= 0; index--) {
            if ((descriptors[index] & HASH_MASK) == maskedHash) {
                return index;
            }
        }
        return -1;
    }

    /** Stores the addresses of the entries {@code [start, end)} that are in {@code partition}, and returns their count. */
    int selectAddresses(int partition, int start, int end, int[] addresses) {
        long[] allDescriptors = descriptors;
        int count = 0;
        for (int index = start; index < end; index++) {
            long descriptor = allDescriptors[index];
            addresses[count] = (int) descriptor;
            count += countMatch((int) (descriptor >>> Integer.SIZE) & (PARTITION_COUNT - 1), partition);
        }
        return count;
    }

    /** Returns 1 if the arguments are equal and otherwise 0, without a branch, which would be unpredictable. */
    private static int countMatch(int left, int right) {
        return ((left ^ right) - 1) >>> (Integer.SIZE - 1);
    }

    long getMemoryBytes() {
        return (long) Long.BYTES * descriptors.length;
    }
}
