package io.keylane.store;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import java.util.function.IntPredicate;

/**
 * The keys in {@code [fromKey, toKey)}, and the size at which a page ends. An empty {@code toKey} is unbounded.
 *
 * @param largeCellAdmission gets the size of each large cell before it is read. False ends the page, even an empty one.
 * @param isTail for {@link StateStore#scanEntries}: whether the page ends with the range, which must be bounded, instead of starting with it
 * @param omitsValues whether each cell has only its expiry; not for a tail
 */
public record ScanRange(
        byte[] fromKey,
        byte[] toKey,
        int maxEntryCount,
        int maxBytes,
        IntPredicate largeCellAdmission,
        boolean isTail,
        boolean omitsValues) {
    public static final int MIN_LARGE_CELL_BYTES = 1 << 20;

    public ScanRange(byte[] fromKey, byte[] toKey, int maxEntryCount, int maxBytes) {
        this(fromKey, toKey, maxEntryCount, maxBytes, cellBytes -> true);
    }

    public ScanRange(byte[] fromKey, byte[] toKey, int maxEntryCount, int maxBytes, IntPredicate largeCellAdmission) {
        this(fromKey, toKey, maxEntryCount, maxBytes, largeCellAdmission, false);
    }

    public ScanRange(
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            int maxBytes,
            IntPredicate largeCellAdmission,
            boolean isTail) {
        this(fromKey, toKey, maxEntryCount, maxBytes, largeCellAdmission, isTail, false);
    }

    public ScanRange selectFirstEntryWithoutValue() {
        return new ScanRange(fromKey, toKey, 1, maxBytes, cellBytes -> true, false, true);
    }

    public boolean tryAdmitCell(int cellBytes) {
        return cellBytes < MIN_LARGE_CELL_BYTES || largeCellAdmission.test(cellBytes);
    }

    /** Appends a cell to a page. With {@code omitsValues}, {@code source} needs only the header and the expiry. */
    public void appendCell(ByteWriter page, byte[] source, int offset, int length) {
        if (omitsValues) {
            Entries.writeCell(page, source, offset, 0, Entries.readExpiry(source, offset));
        } else {
            page.writeBytes(source, offset, length);
        }
    }

    /** Returns whether a page of this size takes no further entry. An empty page is never full. */
    public boolean isPageFull(int entryCount, int byteCount) {
        return entryCount > 0 && (entryCount >= maxEntryCount || byteCount >= maxBytes);
    }
}
