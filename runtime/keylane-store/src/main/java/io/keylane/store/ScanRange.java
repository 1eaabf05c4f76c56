package io.keylane.store;

import java.util.function.IntPredicate;

/**
 * The keys in {@code [fromKey, toKey)}, and the size at which a page ends. An empty {@code toKey} is unbounded.
 *
 * @param largeCellAdmission gets the size of each large cell before it is read. False ends the page, even an empty one.
 * @param isTail for {@link StateStore#scanEntries}: whether the page ends with the range, which must be bounded, instead of starting with it
 */
public record ScanRange(
        byte[] fromKey,
        byte[] toKey,
        int maxEntryCount,
        int maxBytes,
        IntPredicate largeCellAdmission,
        boolean isTail) {
    public static final int MIN_LARGE_CELL_BYTES = 1 << 20;

    public ScanRange(byte[] fromKey, byte[] toKey, int maxEntryCount, int maxBytes) {
        this(fromKey, toKey, maxEntryCount, maxBytes, cellBytes -> true);
    }

    public ScanRange(byte[] fromKey, byte[] toKey, int maxEntryCount, int maxBytes, IntPredicate largeCellAdmission) {
        this(fromKey, toKey, maxEntryCount, maxBytes, largeCellAdmission, false);
    }

    public boolean tryAdmitCell(int cellBytes) {
        return cellBytes < MIN_LARGE_CELL_BYTES || largeCellAdmission.test(cellBytes);
    }

    /** Returns whether a page of this size takes no further entry. An empty page is never full. */
    public boolean isPageFull(int entryCount, int byteCount) {
        return entryCount > 0 && (entryCount >= maxEntryCount || byteCount >= maxBytes);
    }
}
