package io.keylane.store;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage.ReadResponse;

/**
 * A read response reports only the size of a cell above {@link ReadResponse#MAX_CELL_BYTES}, so a lookup need not copy
 * its value. The abbreviation of such a cell has its expiry time and just exceeds that limit; its value starts with the
 * cell's length.
 */
public final class LargeCells {
    private LargeCells() {}

    public static boolean isLarge(int cellLength) {
        return cellLength > ReadResponse.MAX_CELL_BYTES;
    }

    /** For a cell that it abbreviates, {@code source} needs only the header and the expiry time. */
    public static void appendCell(ByteWriter cells, byte[] source, int offset, int length, boolean abbreviates) {
        if (abbreviates && isLarge(length)) {
            ByteWriter value = new ByteWriter(ReadResponse.MAX_CELL_BYTES);
            value.writeInt(length);
            Entries.writeCell(
                    cells, value.getArray(), 0, ReadResponse.MAX_CELL_BYTES, Entries.readExpiry(source, offset));
        } else {
            cells.writeBytes(source, offset, length);
        }
    }

    /** Returns the original length of the abbreviated cell that {@code cursor} has read from {@code cells}. */
    public static int readCellLength(byte[] cells, EntryCursor cursor) {
        return new ByteReader(cells, cursor.getValueOffset(), Integer.BYTES).readInt();
    }
}
