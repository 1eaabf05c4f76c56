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

    private static final int MAX_BUCKET_COUNT = 4096;
    private static final int BYTE_VALUE_COUNT = 256;
    private static final int RETAINED_CAPACITY = 1 << 14;

    /** Reused arrays stay in the CPU cache. */
    private static final ThreadLocal<KeySorter> RETAINED_SORTER =
            ThreadLocal.withInitial(() -> new KeySorter(RETAINED_CAPACITY));

    private final int[] addresses;
    private final long[] words;
    private final int[] addressBuffer;
    private final long[] wordBuffer;
    private final short[] digits;
    private final int[] bucketOffsets = new int[MAX_BUCKET_COUNT];
    private final int[] ranks = new int[BYTE_VALUE_COUNT];

    /** Triples (start, end, depth) of unsorted ranges. Recursion could be as deep as a key is long. */
    private final IntArrayList pendingRanges = new IntArrayList();

    private KeySorter(int capacity) {
        addresses = new int[capacity];
        words = new long[capacity];
        addressBuffer = new int[capacity];
        wordBuffer = new long[capacity];
        digits = new short[capacity];
    }

    /** Returns the ascending {@code listedAddresses} in key order, with only the last of equal keys. */
    static int[] sortDistinct(EntryArena arena, IntArrayList listedAddresses) {
        int count = listedAddresses.size();
        KeySorter sorter = count <= RETAINED_CAPACITY ? RETAINED_SORTER.get() : new KeySorter(count);
        listedAddresses.toArray(sorter.addresses);
        return sorter.sortAddresses(arena, count);
    }

    private int[] sortAddresses(EntryArena arena, int count) {
        pendingRanges.clear();
        loadWords(arena, 0, count, 0);
        while (!pendingRanges.isEmpty()) {
            int depth = pendingRanges.popInt();
            int end = pendingRanges.popInt();
            sortRange(arena, pendingRanges.popInt(), end, depth);
        }
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            addresses[distinctCount] = addresses[index];
            distinctCount += addresses[index] == SUPERSEDED ? 0 : 1;
        }
        return Arrays.copyOf(addresses, distinctCount);
    }

    private void loadWords(EntryArena arena, int start, int end, int depth) {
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

    private void sortRange(EntryArena arena, int start, int end, int depth) {
        if (end - start <= MAX_INSERTION_SORT_COUNT) {
            sortByInsertion(arena, start, end, depth);
            return;
        }
        long differingBits = 0;
        for (int index = start; index < end; index++) {
            differingBits |= words[index] ^ words[start];
        }
        if (differingBits == 0) {
            resolveEqualWords(arena, start, end, depth);
        } else {
            distributeRange(arena, start, end, depth, differingBits);
        }
    }

    /** Distributes the range into buckets. Consecutive small buckets share one insertion sort. */
    private void distributeRange(EntryArena arena, int start, int end, int depth, long differingBits) {
        int bucketCount = computeDigits(start, end, differingBits);
        int[] offsets = bucketOffsets;
        Arrays.fill(offsets, 0, bucketCount, 0);
        for (int index = start; index < end; index++) {
            offsets[digits[index]]++;
        }
        for (int bucket = 0, offset = start; bucket < bucketCount; bucket++) {
            int count = offsets[bucket];
            offsets[bucket] = offset;
            offset += count;
        }
        for (int index = start; index < end; index++) {
            int target = offsets[digits[index]]++;
            wordBuffer[target] = words[index];
            addressBuffer[target] = addresses[index];
        }
        System.arraycopy(wordBuffer, start, words, start, end - start);
        System.arraycopy(addressBuffer, start, addresses, start, end - start);
        int unsortedStart = start;
        for (int bucket = 0, bucketStart = start; bucket < bucketCount; bucketStart = offsets[bucket++]) {
            if (offsets[bucket] - bucketStart > MAX_INSERTION_SORT_COUNT) {
                sortByInsertion(arena, unsortedStart, bucketStart, depth);
                unsortedStart = offsets[bucket];
                addPendingRange(bucketStart, unsortedStart, depth);
            }
        }
        sortByInsertion(arena, unsortedStart, end, depth);
    }

    /**
     * Stores the digit of each word, and returns the number of possible digits. A digit combines the ranks of the first
     * differing bytes among the values that occur there, so three hexadecimal characters fit into one.
     */
    private int computeDigits(int start, int end, long differingBits) {
        int maxBucketCount = Math.min(MAX_BUCKET_COUNT, 4 * Math.min(MAX_BUCKET_COUNT, end - start));
        int bucketCount = 1;
        Arrays.fill(digits, start, end, (short) 0);
        for (long remainingBits = differingBits; remainingBits != 0 && 2 * bucketCount <= maxBucketCount; ) {
            int shift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(remainingBits)) & -Byte.SIZE;
            int rankCount = computeRanks(start, end, shift, maxBucketCount / bucketCount);
            for (int index = start; index < end; index++) {
                digits[index] = (short) (digits[index] * rankCount + ranks[(int) (words[index] >>> shift) & 0xff]);
            }
            // Values share ranks only if the result exceeds half of maxBucketCount, so that no further byte follows.
            bucketCount *= rankCount;
            remainingBits &= (1L << shift) - 1;
        }
        return bucketCount;
    }

    /** Ranks the values of the byte at {@code shift}, and returns the number of ranks. Neighbors may have to share one. */
    private int computeRanks(int start, int end, int shift, int maxRankCount) {
        Arrays.fill(ranks, 0);
        for (int index = start; index < end; index++) {
            ranks[(int) (words[index] >>> shift) & 0xff] = 1;
        }
        int valueCount = 0;
        for (int value = 0; value < BYTE_VALUE_COUNT; value++) {
            int isPresent = ranks[value];
            ranks[value] = valueCount;
            valueCount += isPresent;
        }
        if (valueCount <= maxRankCount) {
            return valueCount;
        }
        int scale = (maxRankCount << Short.SIZE) / valueCount;
        for (int value = 0; value < BYTE_VALUE_COUNT; value++) {
            ranks[value] = (ranks[value] * scale) >>> Short.SIZE;
        }
        return maxRankCount;
    }

    private void sortByInsertion(EntryArena arena, int start, int end, int depth) {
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
                    resolveEqualWords(arena, groupStart, index, depth);
                }
                groupStart = index;
            }
        }
    }

    private void resolveEqualWords(EntryArena arena, int start, int end, int depth) {
        if (Keys.hasTail(words[start])) {
            loadWords(arena, start, end, depth + Keys.WORD_KEY_BYTES);
        } else {
            Arrays.fill(addresses, start, end - 1, SUPERSEDED);
        }
    }
}
