package io.keylane.engine.collection;

import io.keylane.protocol.format.EntryCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A present value, and the lowest watermark at which it is expired. */
@SuppressWarnings("ArrayRecordComponent") // Cells are never compared.
public record Cell(byte[] value, long expiry) {
    /** Copies the cell that {@code cursor} has read from {@code bytes}. Returns null if it is absent. */
    public static @Nullable Cell copyCell(byte[] bytes, EntryCursor cursor) {
        int offset = cursor.getValueOffset();
        return cursor.isPresent()
                ? new Cell(Arrays.copyOfRange(bytes, offset, offset + cursor.getValueLength()), cursor.getExpiry())
                : null;
    }

    public boolean isLive(long watermark) {
        return EntryCursor.isUnexpired(expiry, watermark);
    }
}
