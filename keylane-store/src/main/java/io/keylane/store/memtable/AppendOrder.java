package io.keylane.store.memtable;

import java.util.Arrays;

/** The address and partition of each entry of a memtable, oldest first. One thread appends; any reads what is published. */
final class AppendOrder {
    private volatile int[] addresses = {};
    private volatile byte[] partitions = {};
    private volatile int publishedCount;

    void ensureCapacity(int additionalCount) {
        int requiredLength = publishedCount + additionalCount;
        if (requiredLength > addresses.length) {
            int length = Math.max(requiredLength, addresses.length + addresses.length / 2);
            addresses = Arrays.copyOf(addresses, length);
            partitions = Arrays.copyOf(partitions, length);
        }
    }

    void appendEntries(int[] newAddresses, byte[] newPartitions, int count) {
        int start = publishedCount;
        System.arraycopy(newAddresses, 0, addresses, start, count);
        System.arraycopy(newPartitions, 0, partitions, start, count);
        publishedCount = start + count;
    }

    int getPublishedCount() {
        return publishedCount;
    }

    /** Returns the addresses of the entries {@code [start, end)} that are in {@code partition}. */
    int[] selectAddresses(int partition, int start, int end) {
        int[] allAddresses = addresses;
        byte[] allPartitions = partitions;
        int count = 0;
        for (int index = start; index < end; index++) {
            count += countMatch(allPartitions[index], partition);
        }
        int[] selected = new int[count];
        for (int index = start, selectedCount = 0; selectedCount < count; index++) {
            selected[selectedCount] = allAddresses[index];
            selectedCount += countMatch(allPartitions[index], partition);
        }
        return selected;
    }

    /** Returns 1 if the arguments are equal and otherwise 0, without a branch, which would be unpredictable. */
    private static int countMatch(int left, int right) {
        return ((left ^ right) - 1) >>> (Integer.SIZE - 1);
    }

    long getMemoryBytes() {
        return (Integer.BYTES + 1L) * addresses.length;
    }
}
