package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.cache.StateCache;
import io.keylane.protocol.format.Entries;
import java.util.Arrays;
import java.util.BitSet;

/** Keeps the last entry of each key in a buffer of entries. It needs 8 bytes per entry, and no copy of the buffer. */
final class EntryDeduplicator {
    private EntryDeduplicator() {}

    /** Returns the number of removed entries. */
    static int removeOverwrittenEntries(ByteWriter entries) {
        byte[] bytes = entries.getArray();
        BitSet overwrittenOffsets = findOverwrittenOffsets(bytes, entries.getSize());
        int size = 0;
        for (int offset = 0; offset < entries.getSize(); ) {
            int end = Entries.findEntryEnd(bytes, offset);
            if (!overwrittenOffsets.get(offset)) {
                System.arraycopy(bytes, offset, bytes, size, end - offset);
                size += end - offset;
            }
            offset = end;
        }
        entries.truncate(size);
        return overwrittenOffsets.cardinality();
    }

    private static BitSet findOverwrittenOffsets(byte[] bytes, int size) {
        int entryCount = 0;
        for (int offset = 0; offset < size; offset = Entries.findEntryEnd(bytes, offset)) {
            entryCount++;
        }
        long[] hashedOffsets = new long[entryCount];
        for (int index = 0, offset = 0; offset < size; offset = Entries.findEntryEnd(bytes, offset)) {
            long hash =
                    StateCache.hashKey(bytes, Entries.getKeyOffset(bytes, offset), Entries.getKeyLength(bytes, offset));
            hashedOffsets[index++] = hash << Integer.SIZE | offset;
        }
        Arrays.sort(hashedOffsets);
        BitSet overwrittenOffsets = new BitSet();
        for (int index = 0; index < entryCount; index++) {
            long hash = hashedOffsets[index] >>> Integer.SIZE;
            for (int later = index + 1; later < entryCount && hashedOffsets[later] >>> Integer.SIZE == hash; later++) {
                if (hasEqualKeys(bytes, (int) hashedOffsets[index], (int) hashedOffsets[later])) {
                    overwrittenOffsets.set((int) hashedOffsets[index]);
                    break;
                }
            }
        }
        return overwrittenOffsets;
    }

    private static boolean hasEqualKeys(byte[] bytes, int firstOffset, int secondOffset) {
        int first = Entries.getKeyOffset(bytes, firstOffset);
        int second = Entries.getKeyOffset(bytes, secondOffset);
        return Arrays.equals(
                bytes,
                first,
                first + Entries.getKeyLength(bytes, firstOffset),
                bytes,
                second,
                second + Entries.getKeyLength(bytes, secondOffset));
    }
}
