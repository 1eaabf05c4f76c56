package io.keylane.engine.collection;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.state.PageRequest;
import io.keylane.protocol.format.EntryCursor;
import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a task knows of one collection. All keys here are without the collection's prefix.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>{@code entries} is the current content of the loaded ranges, apart from entries that are expired at {@code
 *       droppedExpiry}.
 *   <li>{@code recentWrites} has each write after the floor of the outstanding scan and of any later scan, apart from
 *       those that precede a recorded clearing.
 *   <li>The loaded ranges do not change while a scan is outstanding, so its page overlaps none.
 *   <li>Each entry of the collection below {@code emptyPrefixEnd} is expired at {@code emptyPrefixExpiry}.
 * </ul>
 */
public final class CollectionView {
    /** The heap size of a view with its maps and its position in the cache. */
    private static final int VIEW_OVERHEAD_BYTES = 320;

    /** The heap size of a tree node, a cell and two array headers. */
    static final int ENTRY_OVERHEAD_BYTES = 104;

    private static final long NO_EPOCH = -1;

    private record Write(@Nullable Cell cell, long epoch) {}

    final CollectionId id;
    final TreeMap<byte[], Cell> entries = new TreeMap<>(Arrays::compareUnsigned);

    final LoadedRanges ranges = new LoadedRanges();

    boolean isScanning;

    /** Whether the view is in the cache's eviction queue. */
    boolean isQueued;

    boolean wasRead;

    /** The highest expiry time of the entries that readers have dropped from the loaded range. */
    long droppedExpiry = Long.MIN_VALUE;

    /** The size of the last page, and whether it was far above what its scan had reserved. */
    int pageBytes;

    boolean isPageOversized;

    /** The bytes that scans have loaded and that no reader has accounted for. */
    long scannedBytes;

    /** Runs when the outstanding scan has returned. Only the invocation that owns the key waits. */
    @Nullable
    Runnable scanListener;

    /** Runs after each change. A view that has one is never unloaded. */
    @Nullable
    Runnable changeListener;

    private final TreeMap<byte[], Write> recentWrites = new TreeMap<>(Arrays::compareUnsigned);

    private long entryBytes;

    /** The epoch of a clearing that a scan may lack. Until it is released, {@code recentWrites} is the whole collection. */
    private long clearEpoch = NO_EPOCH;

    /** Survives unloading, so that readers do not rescan the deleted entries that storage has until they are committed. */
    private byte[] emptyPrefixEnd = KeyRange.FIRST_KEY;

    private long emptyPrefixExpiry = Long.MIN_VALUE;

    CollectionView(CollectionId id) {
        this.id = id;
    }

    boolean isLoaded() {
        return isScanning || !ranges.isEmpty();
    }

    long getByteCount() {
        return ranges.isEmpty() ? 0 : VIEW_OVERHEAD_BYTES + id.prefix.length + ranges.getByteCount() + entryBytes;
    }

    /** Returns {@code range} without the first keys that are known to have no live entry at {@code watermark}. It may be empty. */
    KeyRange skipEmptyPrefix(KeyRange range, long watermark) {
        return emptyPrefixExpiry <= watermark && KeyRange.compareKeys(range.fromKey(), emptyPrefixEnd) < 0
                ? new KeyRange(emptyPrefixEnd, range.toKey())
                : range;
    }

    private void extendEmptyPrefix() {
        KeyRange loaded = ranges.findLoadedPart(new KeyRange(emptyPrefixEnd, KeyRange.END_KEY), false);
        if (loaded == null) {
            return;
        }
        byte[] firstKey = entries.ceilingKey(emptyPrefixEnd);
        byte[] endKey = firstKey != null && loaded.containsKey(firstKey) ? firstKey : loaded.toKey();
        if (KeyRange.compareKeys(emptyPrefixEnd, endKey) < 0) {
            emptyPrefixEnd = endKey;
            emptyPrefixExpiry = Math.max(emptyPrefixExpiry, droppedExpiry);
        }
    }

    void unloadEntries() {
        extendEmptyPrefix();
        entries.clear();
        droppedExpiry = Long.MIN_VALUE;
        entryBytes = 0;
        ranges.truncateRanges(KeyRange.FIRST_KEY);
    }

    /** Loads the first or last page of {@code gap}, which a scan for {@code scanEntryCount} entries has returned. */
    void addPage(KeyRange gap, boolean isDescending, int scanEntryCount, byte[] page, boolean isLast) {
        boolean isCleared = clearEpoch != NO_EPOCH;
        byte[] farthestKey = null;
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(page); !isCleared && reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            byte[] key = Arrays.copyOfRange(page, cursor.getKeyOffset() + id.prefix.length, cursor.getCellOffset());
            setEntry(key, Cell.copyCell(page, cursor));
            farthestKey = isDescending && farthestKey != null ? farthestKey : key;
        }
        KeyRange added = gap;
        if (!isLast && farthestKey != null) {
            added = isDescending
                    ? new KeyRange(farthestKey, gap.toKey())
                    : new KeyRange(gap.fromKey(), PageRequest.computeNextKey(farthestKey));
        }
        ranges.addRange(added, scanEntryCount);
        added.selectEntries(recentWrites).forEach((writtenKey, write) -> setEntry(writtenKey, write.cell()));
    }

    void recordWrite(byte[] key, @Nullable Cell cell, long epoch) {
        recentWrites.put(key, new Write(cell, epoch));
        if (cell != null && KeyRange.compareKeys(key, emptyPrefixEnd) < 0) {
            emptyPrefixEnd = key;
        }
        if (ranges.containsKey(key)) {
            setEntry(key, cell);
        }
    }

    void recordClear(long epoch) {
        clearEpoch = epoch;
        recentWrites.clear();
        entries.clear();
        entryBytes = 0;
    }

    /** Forgets the writes that each later scan includes. */
    void releaseWrites(long floorEpoch) {
        if (!isScanning) {
            recentWrites.values().removeIf(write -> write.epoch() <= floorEpoch);
            clearEpoch = clearEpoch <= floorEpoch ? NO_EPOCH : clearEpoch;
        }
    }

    boolean hasRecentWrites() {
        return !recentWrites.isEmpty() || clearEpoch != NO_EPOCH;
    }

    /** Unloads the last entries, except for the first one. */
    void trimEntries(long maxBytes) {
        while (!isScanning && entryBytes > maxBytes && entries.size() > 1) {
            ranges.truncateRanges(entries.lastKey());
            setEntry(entries.lastKey(), null);
        }
    }

    void setEntry(byte[] key, @Nullable Cell cell) {
        Cell oldCell = cell == null ? entries.remove(key) : entries.put(key, cell);
        entryBytes += getByteCount(key, cell) - getByteCount(key, oldCell);
    }

    /** Returns the heap size of an entry. */
    public static int getByteCount(byte[] key, @Nullable Cell cell) {
        return cell == null ? 0 : ENTRY_OVERHEAD_BYTES + key.length + cell.value().length;
    }
}
