package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.LargeCells;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import io.keylane.store.key.Keys;

/**
 * Reads blocks into a reusable buffer, and decodes their entries. Not thread-safe.
 *
 * <pre>
 * block: entries, checksum
 * entry: shared length, suffix length, cell length (variable-width), key suffix, cell
 * </pre>
 *
 * The shared length is that of the longest common prefix with the previous key of the block.
 */
final class BlockReader {
    private static final int MAX_RETAINED_BYTES = 128 << 10;

    private final ByteReader headerReader = new ByteReader(Keys.EMPTY);
    private int position;
    private int limit;

    byte[] buffer = Keys.EMPTY;
    int sharedLength;
    int suffixOffset;
    int suffixLength;
    int cellLength;

    /** Reads the table's bytes {@code [start, end)} to the start of the buffer. */
    void readRange(DataFile file, Table table, int start, int end) {
        file.readBytes(table, start, prepareBuffer(end - start), end - start);
    }

    /** Returns the buffer, with room for {@code length} bytes. */
    byte[] prepareBuffer(int length) {
        if (length > buffer.length || buffer.length > Math.max(MAX_RETAINED_BYTES, 2L * length)) {
            buffer = new byte[length + length / 8];
        }
        return buffer;
    }

    /** Verifies the table's block {@code [start, end)}, which is at {@code bufferOffset}, and moves before its first entry. */
    void openBlock(Table table, int start, int end, int bufferOffset) {
        Checksums.verifyChecksum(buffer, bufferOffset, end - start, table.getSalt(start), table.address + start);
        position = bufferOffset;
        limit = bufferOffset + end - start - Checksums.BYTES;
    }

    /** Moves before the only entry of a block, of which the buffer then holds just {@code head}. */
    void openHead(byte[] head) {
        System.arraycopy(head, 0, prepareBuffer(head.length), 0, head.length);
        position = 0;
        limit = head.length;
    }

    /** Decodes the header of the next entry, and returns whether the block has one. */
    boolean readEntry() {
        int start = position;
        if (start >= limit) {
            return false;
        }
        // The checksum follows the entries, so three bytes are always readable.
        sharedLength = buffer[start];
        suffixLength = buffer[start + 1];
        cellLength = buffer[start + 2];
        suffixOffset = start + 3;
        if ((sharedLength | suffixLength | cellLength) < 0) {
            readLongHeader(start);
        }
        position = suffixOffset + suffixLength + cellLength;
        return true;
    }

    private void readLongHeader(int start) {
        headerReader.reset(buffer, start, limit - start);
        sharedLength = headerReader.readVarInt();
        suffixLength = headerReader.readVarInt();
        cellLength = headerReader.readVarInt();
        suffixOffset = headerReader.getPosition();
    }

    /** Searches the open block without reconstructing its keys. Appends the cell and returns true if the key is there. */
    boolean findCell(byte[] key, int offset, int length, ByteWriter cells, boolean abbreviates) {
        // The previous key is below the search key, and has matchedLength bytes in common with it.
        int matchedLength = 0;
        while (readEntry() && sharedLength >= matchedLength) {
            if (sharedLength == matchedLength) {
                int index = 0;
                for (;
                        index < suffixLength
                                && matchedLength < length
                                && buffer[suffixOffset + index] == key[offset + matchedLength];
                        index++) {
                    matchedLength++;
                }
                if (matchedLength == length) {
                    if (index == suffixLength) {
                        LargeCells.appendCell(cells, buffer, suffixOffset + suffixLength, cellLength, abbreviates);
                    }
                    return index == suffixLength;
                }
                if (index < suffixLength
                        && Byte.compareUnsigned(buffer[suffixOffset + index], key[offset + matchedLength]) > 0) {
                    return false;
                }
            }
        }
        return false;
    }
}
