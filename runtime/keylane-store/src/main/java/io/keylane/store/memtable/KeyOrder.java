package io.keylane.store.memtable;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * The key order of a memtable, in one partition for each first key byte. A scan sorts the partition's entries that were
 * appended since the previous scan and merges them in, so each entry is sorted once, by a scan or by the flush. A
 * returned array is never modified. Thread-safe; a sort does not block the writer.
 */
final class KeyOrder {
    static final int PARTITION_COUNT = 8;

    private final EntryArena arena;
    private final HashIndex hashIndex;
    private final int[][] sortedAddresses = new int[PARTITION_COUNT][0];
    private final IntArrayList[] unsortedAddresses = new IntArrayList[PARTITION_COUNT];
    private int lastListedAddress = EntryArena.ABSENT;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    KeyOrder(EntryArena arena, HashIndex hashIndex) {
        this.hashIndex = hashIndex;
        this.arena = arena;
        Arrays.setAll(unsortedAddresses, partition -> new IntArrayList());
    }

    static int getPartition(byte[] key, int offset, int length) {
        return length == 0 ? 0 : Math.min(key[offset] & 0xff, PARTITION_COUNT - 1);
    }

    /** Returns the address of the newest entry of each key, in key order. */
    synchronized int[] getSortedAddresses(int partition) {
        int lastAddress = arena.getLastAddress();
        if (lastAddress != lastListedAddress) {
            prefetchSink = arena.listAddresses(lastListedAddress, lastAddress, unsortedAddresses);
            removeOverwrittenEntries(lastListedAddress, lastAddress);
            lastListedAddress = lastAddress;
        }
        if (!unsortedAddresses[partition].isEmpty()) {
            int[] sorted = sortedAddresses[partition];
            int[] additions = KeySorter.sortDistinct(arena, unsortedAddresses[partition]);
            sortedAddresses[partition] = sorted.length == 0 ? additions : mergeAdditions(sorted, additions);
            unsortedAddresses[partition] = new IntArrayList();
        }
        return sortedAddresses[partition];
    }

    /** The sort would also remove them, but equal keys are the most expensive ones to sort. */
    private void removeOverwrittenEntries(int afterAddress, int throughAddress) {
        BitSet overwritten = hashIndex.findOverwrittenEntries(arena, afterAddress, throughAddress);
        for (IntArrayList list : unsortedAddresses) {
            int[] addresses = list.elements();
            int count = findFirstNotBelow(addresses, 0, list.size(), address -> address <= afterAddress);
            for (int index = count; index < list.size(); index++) {
                int address = addresses[index];
                addresses[count] = address;
                count += overwritten.get(address - afterAddress) ? 0 : 1;
            }
            list.size(count);
        }
    }

    private int[] mergeAdditions(int[] sorted, int[] additions) {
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
