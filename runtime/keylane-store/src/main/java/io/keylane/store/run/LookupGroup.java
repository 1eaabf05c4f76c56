package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.key.Keys;
import io.keylane.store.memory.EntryCache;
import java.util.Arrays;

/**
 * Keys that are looked up together, and the cells that have been found for them, in any order. To bound its memory, a
 * group may be cut short while it is read. Not thread-safe.
 */
public final class LookupGroup {
    public static final int MAX_KEY_COUNT = 512;

    private static final int MAX_RETAINED_BYTES = 256 << 10;

    public final int[] keyOffsets = new int[MAX_KEY_COUNT];
    public final int[] keyLengths = new int[MAX_KEY_COUNT];
    public final long[] hashes = new long[MAX_KEY_COUNT];
    /** Valid for the keys whose cell is from a run. */
    public final boolean[] isInTableCache = new boolean[MAX_KEY_COUNT];

    public byte[] keyBytes = Keys.EMPTY;
    public int keyCount;

    /** See {@link io.keylane.store.LargeCells}. */
    public boolean abbreviatesLargeCells;

    /** Append a cell here, and then call {@link #finishCell}. */
    public ByteWriter cells = new ByteWriter();

    private final int[] cellOffsets = new int[MAX_KEY_COUNT];

    /** A cell has at least one byte, so 0 means that none has been found. */
    private final int[] cellLengths = new int[MAX_KEY_COUNT];

    private int finishedBytes;

    public void finishCell(int key) {
        cellOffsets[key] = finishedBytes;
        cellLengths[key] = cells.getSize() - finishedBytes;
        finishedBytes = cells.getSize();
    }

    public boolean hasCell(int key) {
        return cellLengths[key] != 0;
    }

    /** Replaces the key's cell, if it has one that is expired at {@code watermark}, with a tombstone. */
    public void deleteExpiredCell(int key, long watermark) {
        if (hasCell(key)
                && !EntryCursor.isUnexpired(Entries.readExpiry(cells.getArray(), cellOffsets[key]), watermark)) {
            cells.getArray()[cellOffsets[key]] = 0;
            cellLengths[key] = 1;
        }
    }

    public void copyCell(int key, ByteWriter target) {
        target.writeBytes(cells.getArray(), cellOffsets[key], cellLengths[key]);
    }

    public void addToCache(int key, EntryCache cache, int owner) {
        cache.addCell(
                owner,
                hashes[key],
                keyBytes,
                keyOffsets[key],
                keyLengths[key],
                cells.getArray(),
                cellOffsets[key],
                cellLengths[key]);
    }

    public void clear() {
        Arrays.fill(cellLengths, 0);
        cells = cells.getArray().length > MAX_RETAINED_BYTES ? new ByteWriter() : cells;
        cells.truncate(0);
        finishedBytes = 0;
        keyBytes = Keys.EMPTY;
    }
}
