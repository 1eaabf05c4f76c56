package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;

/**
 * Writes the entries of segments, scan pages and read results. {@link EntryCursor} reads them.
 *
 * <pre>
 * entry: key length, key, cell
 * cell:  0 (deleted or absent) | 1 + 2 * value length, value | 2 + 2 * value length, expiry time (signed), value
 * </pre>
 *
 * All numbers are variable-width. A list of entries is their concatenation; of two equal keys, the later one holds.
 */
public final class Entries {
    private Entries() {}

    public static void writeKey(ByteWriter writer, byte[] key, int offset, int length) {
        writer.writeSizedBytes(key, offset, length);
    }

    public static void writeAbsentCell(ByteWriter writer) {
        writer.writeByte(0);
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
}
