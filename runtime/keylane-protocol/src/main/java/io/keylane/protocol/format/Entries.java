package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.VarLongs;
import io.keylane.api.state.State;

/**
 * Writes the entries of segments, scan pages and read results. {@link EntryCursor} reads them; the methods here that read
 * are for loops over all entries of a node, and decode the common sizes without a branch.
 *
 * <pre>
 * entry: key length, key, cell
 * cell:  0 (deleted or absent) | 1 + 2 * value length, value | 2 + 2 * value length, expiry time (signed), value
 * </pre>
 *
 * All numbers are variable-width. An expiry time may be a {@link TaggedExpiry}.
 * A list of entries is their concatenation; of two equal keys, the later one holds.
 */
public final class Entries {

    /** The only byte of the cell of a deleted or absent entry. */
    public static final byte ABSENT_CELL = 0;
    /** The only byte of a cell with an empty value that never expires. */
    public static final byte EMPTY_CELL = 1;

    private Entries() {}

    public static void writeKey(ByteWriter writer, byte[] key, int offset, int length) {
        writer.writeSizedBytes(key, offset, length);
    }

    public static void writeAbsentCell(ByteWriter writer) {
        writer.writeByte(ABSENT_CELL);
    }

    /** {@code expiry} is the lowest watermark at which the value is expired, or {@link State#NO_EXPIRY}. */
    public static void writeCell(ByteWriter writer, byte[] value, int offset, int length, long expiry) {
        if (expiry == State.NO_EXPIRY) {
            writer.writeVarLong(1 + 2L * length);
        } else {
            writer.writeVarLong(2 + 2L * length);
            writer.writeSignedVarLong(expiry);
        }
        writer.writeBytes(value, offset, length);
    }

    /** Returns the end of the entry at {@code offset}. Throws {@code MalformedBytesException} unless it is well-formed. */
    public static int findEntryEnd(byte[] entries, int offset) {
        int keyLength = entries[offset];
        int cellOffset = offset + 1 + keyLength;
        if (keyLength >= 0 && cellOffset < entries.length - Long.BYTES) {
            int header = entries[cellOffset];
            int expiryMask = ((header & 1) - 1) & (-header >> 31);
            int expiryBytes = VarLongs.countBytes(VarLongs.readWord(entries, cellOffset + 1)) & expiryMask;
            int end = cellOffset + 1 + expiryBytes + (header - 1) / 2;
            if ((header | (Long.BYTES - expiryBytes) | (entries.length - end)) >= 0) {
                return end;
            }
        }
        ByteReader reader = createReader(entries, offset);
        new EntryCursor().readEntry(reader);
        return reader.getPosition();
    }

    /** Requires a well-formed entry at {@code offset}. */
    public static int getKeyLength(byte[] entries, int offset) {
        return entries[offset] >= 0
                ? entries[offset]
                : createReader(entries, offset).readVarInt();
    }

    /** Requires a well-formed entry at {@code offset}. */
    public static int getKeyOffset(byte[] entries, int offset) {
        int position = offset;
        while (entries[position] < 0) {
            position++;
        }
        return position + 1;
    }

    /** Returns the expiry time of the well-formed cell at {@code offset}, or {@link State#NO_EXPIRY}. It needs no value. */
    public static long readExpiry(byte[] cells, int offset) {
        int header = cells[offset];
        if (header == 0 || (header & 1) != 0) {
            return State.NO_EXPIRY;
        }
        if (header > 0 && offset < cells.length - Long.BYTES) {
            long word = VarLongs.readWord(cells, offset + 1);
            if (VarLongs.countBytes(word) <= Long.BYTES) {
                long bits = VarLongs.decodeWord(word);
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
        ByteReader reader = createReader(cells, offset);
        reader.readVarInt();
        return reader.readSignedVarLong();
    }

    private static ByteReader createReader(byte[] bytes, int offset) {
        return new ByteReader(bytes, offset, bytes.length - offset);
    }
}
