package io.keylane.store.memtable;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The key order of one partition of a memtable. A scan sorts the entries that were appended since the previous scan and
 * merges them in, so each entry is sorted once, by a scan or by the flush. A returned array is never modified.
 * Thread-safe; a sort does not block the writer.
 */
final class LazySortedIndex {
    private final EntryArena arena;

    private final int partition;
    private int[] sorted = {};
    private int lastSortedAddress = EntryArena.ABSENT;

    LazySortedIndex(EntryArena arena, int partition) {
        this.arena = arena;

        this.partition = partition;
    }

    /** Returns the address of the newest entry of each key, in key order. */
    synchronized int[] getSortedAddresses() {
        int lastAddress = arena.getLastAddress(partition);
        if (lastAddress != lastSortedAddress) {
            int[] additions = KeySorter.sortDistinct(arena, partition, lastSortedAddress, lastAddress);
            sorted = sorted.length == 0 ? additions : mergeAdditions(additions);
            lastSortedAddress = lastAddress;
        }
        return sorted;
    }

    private int[] mergeAdditions(int[] additions) {
        int[] merged = new int[sorted.length + additions.length];
        int mergedCount = 0;
        int next = 0;
        for (int address : additions) {
            // An exponential search costs the logarithm of the distance from the previous addition.
            int low = next;
            int step = 1;
            for (;
                    low + step <= sorted.length && arena.compareEntries(sorted[low + step - 1], address) < 0;
                    step *= 2) {
                low += step;
            }
            int end = findFirstNotBelow(
                    sorted,
                    low,
                    Math.min(low + step - 1, sorted.length),
                    other -> arena.compareEntries(other, address) < 0);
            System.arraycopy(sorted, next, merged, mergedCount, end - next);
            mergedCount += end - next;
            merged[mergedCount++] = address;
            next = end < sorted.length && arena.compareEntries(sorted[end], address) == 0 ? end + 1 : end;
        }
        System.arraycopy(sorted, next, merged, mergedCount, sorted.length - next);
        mergedCount += sorted.length - next;
        return mergedCount == merged.length ? merged : Arrays.copyOf(merged, mergedCount);
    }

    /** Returns the first index in {@code [start, end)} whose address fails {@code isBelow}, or {@code end}. */
    static int findFirstNotBelow(int[] addresses, int start, int end, IntPredicate isBelow) {
        int low = start;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (isBelow.test(addresses[middle])) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
