package io.keylane.store.key;

import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.TaggedExpiry;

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

    private long reclaimedExpiry = Long.MIN_VALUE;

    /** The first 24 bytes of the key, padded with zeros, with inverted sign bits. They decide most comparisons. */
    private long firstWord;

    private long secondWord;
    private long thirdWord;

    /** Moves to the next entry, and returns whether there is one. */
    public abstract boolean advance();

    /** Must precede any access to the current value, which a cursor reads only on demand if it is large. */
    public void loadValue() {}

    /** Returns the expiry time of the current cell, or {@code State.NO_EXPIRY}. */
    public final long getExpiry() {
        return TaggedExpiry.getTime(Entries.readExpiry(cellArray, cellOffset));
    }

    public final int compareKeyTo(byte[] key, int offset, int length) {
        return Keys.compareKeys(keyArray, keyOffset, keyLength, key, offset, length);
    }

    final void loadKeyPrefix() {
        firstWord = readPrefixWord(0);
        secondWord = readPrefixWord(Long.BYTES);
        thirdWord = readPrefixWord(2 * Long.BYTES);
    }

    private long readPrefixWord(int index) {
        int length = keyLength - index;
        long word = length >= Long.BYTES
                ? Keys.readLong(keyArray, keyOffset + index)
                : Keys.readPaddedLong(keyArray, keyOffset + index, Math.max(0, length));
        return word ^ Long.MIN_VALUE;
    }

    /** Requires {@link #loadKeyPrefix} for the current keys of both cursors. */
    final int compareLoadedKeyTo(SortedCursor other) {
        if (firstWord != other.firstWord) {
            return firstWord < other.firstWord ? -1 : 1;
        }
        if (secondWord != other.secondWord) {
            return secondWord < other.secondWord ? -1 : 1;
        }
        if (thirdWord != other.thirdWord) {
            return thirdWord < other.thirdWord ? -1 : 1;
        }
        return compareKeyTo(other.keyArray, other.keyOffset, other.keyLength);
    }

    public final boolean isTombstone() {
        return cellArray[cellOffset] == 0;
    }

    /** Makes the entries that are expired at {@code watermark} count as deleted. Returns this cursor. */
    public final SortedCursor raiseReclaimedExpiry(long watermark) {
        reclaimedExpiry = Math.max(reclaimedExpiry, watermark);
        return this;
    }

    /** Returns whether the current entry is neither a tombstone nor reclaimed. */
    public final boolean isPresent() {
        return !isTombstone() && EntryCursor.isUnexpired(getExpiry(), reclaimedExpiry);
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
