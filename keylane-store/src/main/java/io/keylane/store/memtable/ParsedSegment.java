package io.keylane.store.memtable;

import io.keylane.api.serialization.ByteReader;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.key.KeyHasher;
import java.util.Arrays;

/** The entry boundaries and key hashes of a segment. Parsing comes first, so a malformed segment changes nothing. */
public final class ParsedSegment {
    private static final int INITIAL_CAPACITY = 1024;
    private static final int MAX_RETAINED_CAPACITY = 1 << 16;

    private final KeyHasher hasher;
    private final EntryCursor cursor = new EntryCursor();

    int entryCount;
    int[] endOffsets = new int[INITIAL_CAPACITY];
    long[] hashes = new long[INITIAL_CAPACITY];
    byte[] partitions = new byte[INITIAL_CAPACITY];

    /** Scratch space for {@link Memtable#appendSegment}. */
    int[] addresses = new int[INITIAL_CAPACITY];

    public ParsedSegment(KeyHasher hasher) {
        this.hasher = hasher;
    }

    /** Replaces the contents with those of {@code entries}. */
    public void parseEntries(byte[] entries) {
        if (hashes.length > MAX_RETAINED_CAPACITY) {
            resizeArrays(INITIAL_CAPACITY);
        }
        int count = 0;
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; count++) {
            if (count == hashes.length) {
                resizeArrays(2 * count);
            }
            cursor.readEntry(reader);
            endOffsets[count] = reader.getPosition();
            hashes[count] = hasher.hashKey(entries, cursor.getKeyOffset(), cursor.getKeyLength());
            partitions[count] =
                    (byte) (cursor.getKeyLength() == 0 ? 0 : Memtable.getPartition(entries[cursor.getKeyOffset()]));
        }
        entryCount = count;
    }

    private void resizeArrays(int capacity) {
        endOffsets = Arrays.copyOf(endOffsets, capacity);
        addresses = new int[capacity];
        hashes = Arrays.copyOf(hashes, capacity);
        partitions = Arrays.copyOf(partitions, capacity);
    }
}
