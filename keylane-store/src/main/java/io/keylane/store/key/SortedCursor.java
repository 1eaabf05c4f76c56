package io.keylane.store.key;

/**
 * Iterates over entries with distinct keys in ascending order. It starts before its first entry. The current key and
 * cell are valid until the next {@link #advance}.
 */
public abstract class SortedCursor {
    protected byte[] keyArray = Keys.EMPTY;
    protected int keyOffset;
    protected int keyLength;
    protected byte[] cellArray = Keys.EMPTY;
    protected int cellOffset;
    protected int cellLength;

    /** Moves to the next entry, and returns whether there is one. */
    public abstract boolean advance();

    /** Returns the expiry time of the current cell, or {@code State.NO_EXPIRY}. */
    public abstract long getExpiry();

    public final int compareKeyTo(byte[] key, int offset, int length) {
        return Keys.compareKeys(keyArray, keyOffset, keyLength, key, offset, length);
    }

    public final boolean isTombstone() {
        return cellArray[cellOffset] == 0;
    }

    public final byte[] getKeyArray() {
        return keyArray;
    }

    public final int getKeyOffset() {
        return keyOffset;
    }

    public final int getKeyLength() {
        return keyLength;
    }

    public final byte[] getCellArray() {
        return cellArray;
    }

    public final int getCellOffset() {
        return cellOffset;
    }

    public final int getCellLength() {
        return cellLength;
    }
}
