package io.keylane.store.memtable;

import io.keylane.protocol.format.Entries;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.Keys;
import java.util.Arrays;

/** The entry boundaries and key hashes of a segment. Parsing comes first, so a malformed segment changes nothing. */
public final class ParsedSegment {
    private static final int INITIAL_CAPACITY = 1024;
    private static final int MAX_RETAINED_CAPACITY = 1 << 16;

    private static final int MAX_PREFETCH_BYTES = 64 << 10;

    private final KeyHasher hasher;

    int entryCount;
    int[] endOffsets = new int[INITIAL_CAPACITY];
    long[] hashes = new long[INITIAL_CAPACITY];

    /** Scratch space for the addresses that the entries get in a memtable. */
    int[] addresses = new int[INITIAL_CAPACITY];

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    long prefetchSink;

    public ParsedSegment(KeyHasher hasher) {
        this.hasher = hasher;
    }

    /** Replaces the contents with those of {@code entries}. */
    public void parseEntries(byte[] entries) {
        if (hashes.length > MAX_RETAINED_CAPACITY) {
            resizeArrays(INITIAL_CAPACITY);
        }
        prefetchSink = Keys.prefetchRange(entries, 0, Math.min(entries.length, MAX_PREFETCH_BYTES));

        int count = 0;
        for (int offset = 0; offset < entries.length; offset = endOffsets[count++]) {
            if (count == hashes.length) {
                resizeArrays(2 * count);
            }
            endOffsets[count] = Entries.findEntryEnd(entries, offset);
            int keyOffset = Entries.getKeyOffset(entries, offset);
            hashes[count] = hasher.hashKey(entries, keyOffset, Entries.getKeyLength(entries, offset));
        }
        entryCount = count;
    }

    private void resizeArrays(int capacity) {
        endOffsets = Arrays.copyOf(endOffsets, capacity);
        hashes = Arrays.copyOf(hashes, capacity);
        addresses = new int[capacity];
    }
}
