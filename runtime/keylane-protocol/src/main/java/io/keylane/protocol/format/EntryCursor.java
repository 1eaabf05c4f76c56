package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.state.State;

/** A reusable view of one entry or cell in the format of {@link Entries}. Offsets are into the reader's array. */
public final class EntryCursor {
    private int keyOffset;
    private int keyLength;
    private int cellOffset;
    private int valueOffset;
    private int valueLength;
    private long expiry;
    private boolean isPresent;

    /** Consumes one entry from {@code reader}. */
    public void readEntry(ByteReader reader) {
        keyLength = reader.readVarInt();
        keyOffset = reader.skipBytes(keyLength);
        readCell(reader);
    }

    /** Consumes one cell from {@code reader}. */
    public void readCell(ByteReader reader) {
        cellOffset = reader.getPosition();
        int header = reader.readVarInt();
        isPresent = header != 0;
        expiry = isPresent && (header & 1) == 0 ? reader.readSignedVarLong() : State.NO_EXPIRY;
        valueLength = isPresent ? (header - 1) >>> 1 : 0;
        valueOffset = reader.skipBytes(valueLength);
    }

    public boolean isPresent() {
        return isPresent;
    }

    /** Returns whether the cell has a value that is not expired at {@code watermark}. */
    public boolean isLive(long watermark) {
        return isPresent && isUnexpired(expiry, watermark);
    }

    public static boolean isUnexpired(long expiry, long watermark) {
        return TaggedExpiry.getTime(expiry) > watermark || expiry == State.NO_EXPIRY;
    }

    /** The result may be a {@link TaggedExpiry}. */
    public long getExpiry() {
        return expiry;
    }

    public int getKeyOffset() {
        return keyOffset;
    }

    public int getKeyLength() {
        return keyLength;
    }

    public int getCellOffset() {
        return cellOffset;
    }

    public int getCellLength() {
        return valueOffset + valueLength - cellOffset;
    }

    public int getValueOffset() {
        return valueOffset;
    }

    public int getValueLength() {
        return valueLength;
    }
}
