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

    /** {@link Memtable#appendSegment} adds the addresses. */
    long[] descriptors = new long[INITIAL_CAPACITY];

    public ParsedSegment(KeyHasher hasher) {
        this.hasher = hasher;
    }

    /** Replaces the contents with those of {@code entries}. */
    public void parseEntries(byte[] entries) {
        if (descriptors.length > MAX_RETAINED_CAPACITY) {
            resizeArrays(INITIAL_CAPACITY);
        }
        int count = 0;
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; count++) {
            if (count == descriptors.length) {
                resizeArrays(2 * count);
            }
            cursor.readEntry(reader);
            endOffsets[count] = reader.getPosition();
            descriptors[count] = AppendOrder.createDescriptor(
                    hasher.hashKey(entries, cursor.getKeyOffset(), cursor.getKeyLength()),
                    cursor.getKeyLength() == 0 ? 0 : Memtable.getPartition(entries[cursor.getKeyOffset()]));
        }
        entryCount = count;
    }

    private void resizeArrays(int capacity) {
        endOffsets = Arrays.copyOf(endOffsets, capacity);
        descriptors = Arrays.copyOf(descriptors, capacity);
    }
}
