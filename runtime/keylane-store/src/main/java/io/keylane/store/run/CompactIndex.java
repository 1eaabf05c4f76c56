package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.key.Keys;
import io.keylane.store.memory.PagePool;
import io.keylane.store.memory.PagedBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * The block indexes of consecutive tables, outside the heap and in a third of the space of a {@link SparseIndex}. It
 * exists only in memory. A table has one record for each block but the last, with variable-width numbers:
 *
 * <pre>
 * block length, bytes that the next separator shares with the previous one, suffix length, suffix
 * </pre>
 */
final class CompactIndex {
    /** Bounds the heap that a load needs, and the offsets, whatever the size of the run. */
    static final int TABLES_PER_PART = 128;

    /** @param offsets of each table's records, and of their end */
    private record Part(PagedBytes records, int[] offsets) {}

    private final List<Part> parts = new ArrayList<>();
    private long byteCount;

    /**
     * Adds the next {@link #TABLES_PER_PART} tables, or the last ones, before any reader has this index. Returns false if
     * {@code pool} has too few pages.
     */
    boolean tryAddPart(List<byte[]> sparseIndexes, PagePool pool) {
        ByteWriter records = new ByteWriter();
        int[] offsets = new int[sparseIndexes.size() + 1];
        for (int table = 0; table < sparseIndexes.size(); table++) {
            writeRecords(sparseIndexes.get(table), records);
            offsets[table + 1] = records.getSize();
        }
        byteCount += records.getSize();
        PagedBytes pages = new PagedBytes(pool).tryAppendBytes(records.getArray(), 0, records.getSize());
        return pages != null && parts.add(new Part(pages, offsets));
    }

    /** Includes a part that did not fit. */
    long getByteCount() {
        return byteCount;
    }

    /** Readers that start after this call must not find the index. */
    void freePages() {
        parts.forEach(part -> part.records.truncateBytes(0, empty -> {}));
    }

    /** Appends the records of a table with {@code sparseIndex}. */
    private static void writeRecords(byte[] sparseIndex, ByteWriter writer) {
        ByteWriter[] separators = {new ByteWriter(64), new ByteWriter(64)};
        for (int block = 1; block < SparseIndex.getPartCount(sparseIndex); block++) {
            ByteWriter separator = separators[block & 1];
            ByteWriter previous = separators[~block & 1];
            SparseIndex.copySeparator(sparseIndex, block, separator);
            int sharedLength = Keys.getCommonPrefixLength(
                    previous.getArray(), 0, previous.getSize(), separator.getArray(), 0, separator.getSize());
            writer.writeVarLong((long) SparseIndex.getPartOffset(sparseIndex, block)
                    - SparseIndex.getPartOffset(sparseIndex, block - 1));
            writer.writeVarLong(sharedLength);
            writer.writeSizedBytes(separator.getArray(), sharedLength, separator.getSize() - sharedLength);
        }
    }

    /** Returns the start of the key's block in the high half and its end in the low half. */
    long findBlock(int tableNumber, int dataBytes, byte[] key, int keyOffset, int keyLength, BlockReader scratch) {
        Part part = parts.get(tableNumber / TABLES_PER_PART);
        int recordsOffset = part.offsets[tableNumber % TABLES_PER_PART];
        int length = part.offsets[tableNumber % TABLES_PER_PART + 1] - recordsOffset;
        byte[] bytes = scratch.prepareBuffer(length);
        part.records.getBytes(recordsOffset, bytes, length);
        ByteReader reader = new ByteReader(bytes, 0, length);
        long start = 0;
        // The previous separator is not above the key, and has matchedLength bytes in common with it.
        for (int matchedLength = 0; reader.getRemainingBytes() > 0; ) {
            long end = start + reader.readVarInt();
            int sharedLength = reader.readVarInt();
            int suffixLength = reader.readVarInt();
            int suffixOffset = reader.skipBytes(suffixLength);
            if (sharedLength <= matchedLength) {
                int offset = keyOffset + sharedLength;
                if (Keys.compareKeys(bytes, suffixOffset, suffixLength, key, offset, keyLength - sharedLength) > 0) {
                    return (start << Integer.SIZE) | end;
                }
                matchedLength += Keys.getCommonPrefixLength(
                        bytes, suffixOffset, suffixLength, key, offset, keyLength - sharedLength);
            }
            start = end;
        }
        return (start << Integer.SIZE) | dataBytes;
    }
}
