package io.keylane.store.memtable;

import io.keylane.store.key.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Sorts entry addresses by key with a stable most-significant-digit radix sort. It works on an array of
 * {@link Keys#readWord key words}, and reads the keys again only for a range whose words are all equal.
 */
final class KeySorter {
    private static final int MAX_INSERTION_SORT_COUNT = 24;
    private static final int SUPERSEDED = -1;

    private final EntryArena arena;
    private final int[] addresses;
    private final long[] words;
    private final int[] addressBuffer;
    private final long[] wordBuffer;
    private final int[] bucketOffsets = new int[256];

    /** Triples (start, end, depth) of unsorted ranges. Recursion could be as deep as a key is long. */
    private final IntArrayList pendingRanges = new IntArrayList();

    private KeySorter(EntryArena arena, int[] addresses, int count) {
        this.arena = arena;
        this.addresses = addresses;
        words = new long[count];
        addressBuffer = new int[count];
        wordBuffer = new long[count];
    }

    /** Returns the addresses in key order, with only the last of equal keys. Overwrites the input. */
    static int[] sortDistinct(EntryArena arena, int[] addresses) {
        int count = addresses.length;
        KeySorter sorter = new KeySorter(arena, addresses, count);
        sorter.loadWords(0, count, 0);
        while (!sorter.pendingRanges.isEmpty()) {
            int depth = sorter.pendingRanges.popInt();
            int end = sorter.pendingRanges.popInt();
            sorter.sortRange(sorter.pendingRanges.popInt(), end, depth);
        }
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            if (addresses[index] != SUPERSEDED) {
                addresses[distinctCount++] = addresses[index];
            }
        }
        return Arrays.copyOf(addresses, distinctCount);
    }

    private void loadWords(int start, int end, int depth) {
        for (int index = start; index < end; index++) {
            words[index] = arena.readKeyWord(addresses[index], depth);
        }
        addPendingRange(start, end, depth);
    }

    private void addPendingRange(int start, int end, int depth) {
        if (end - start > 1) {
            pendingRanges.add(start);
            pendingRanges.add(end);
            pendingRanges.add(depth);
        }
    }

    private void sortRange(int start, int end, int depth) {
        if (end - start <= MAX_INSERTION_SORT_COUNT) {
            sortByInsertion(start, end, depth);
            return;
        }
        long differingBits = 0;
        for (int index = start; index < end; index++) {
            differingBits |= words[index] ^ words[start];
        }
        if (differingBits == 0) {
            resolveEqualWords(start, end, depth);
        } else {
            distributeRange(start, end, depth, differingBits);
        }
    }

    /** Distributes the range into buckets by the 8 bits that start at the highest differing bit. */
    private void distributeRange(int start, int end, int depth, long differingBits) {
        int shift = Math.max(0, Long.SIZE - Byte.SIZE - Long.numberOfLeadingZeros(differingBits));
        int[] offsets = bucketOffsets;
        Arrays.fill(offsets, 0);
        for (int index = start; index < end; index++) {
            offsets[(int) (words[index] >>> shift) & 0xff]++;
        }
        for (int bucket = 0, offset = start; offset < end; bucket++) {
            int count = offsets[bucket];
            offsets[bucket] = offset;
            addPendingRange(offset, offset + count, depth);
            offset += count;
        }
        for (int index = start; index < end; index++) {
            int target = offsets[(int) (words[index] >>> shift) & 0xff]++;
            wordBuffer[target] = words[index];
            addressBuffer[target] = addresses[index];
        }
        System.arraycopy(wordBuffer, start, words, start, end - start);
        System.arraycopy(addressBuffer, start, addresses, start, end - start);
    }

    private void sortByInsertion(int start, int end, int depth) {
        for (int index = start + 1; index < end; index++) {
            long word = words[index];
            int address = addresses[index];
            int target = index;
            for (; target > start && words[target - 1] + Long.MIN_VALUE > word + Long.MIN_VALUE; target--) {
                words[target] = words[target - 1];
                addresses[target] = addresses[target - 1];
            }
            words[target] = word;
            addresses[target] = address;
        }
        for (int groupStart = start, index = start + 1; index <= end; index++) {
            if (index == end || words[index] != words[groupStart]) {
                if (index - groupStart > 1) {
                    resolveEqualWords(groupStart, index, depth);
                }
                groupStart = index;
            }
        }
    }

    private void resolveEqualWords(int start, int end, int depth) {
        if (Keys.hasTail(words[start])) {
            loadWords(start, end, depth + Keys.WORD_KEY_BYTES);
        } else {
            Arrays.fill(addresses, start, end - 1, SUPERSEDED);
        }
    }
}
