package io.keylane.store.disk;

import java.util.Arrays;

/** Ranges of the data file that are read together, each within one extent. Not thread-safe. */
public final class RangeBatch {
    /** Receives each range of a batch once, in any order. */
    public interface Handler {
        /** Returns an array that receives the range at its start. */
        byte[] getTarget(int range, int length);

        /** Runs when the target holds the range, before the next call of {@link #getTarget}. */
        default void handleRange(int range) {}
    }

    private final Extent[] extents;
    private final int[] offsets;
    private final int[] lengths;
    private int rangeCount;
    private long byteCount;
    private boolean bypassesCache;

    public RangeBatch(int maxRangeCount) {
        extents = new Extent[maxRangeCount];
        offsets = new int[maxRangeCount];
        lengths = new int[maxRangeCount];
    }

    /** Returns the number of the range. */
    public int addRange(Extent extent, int offset, int length) {
        extents[rangeCount] = extent;
        offsets[rangeCount] = offset;
        lengths[rangeCount] = length;
        byteCount += length;
        return rangeCount++;
    }

    /** Has all ranges read from the device, and none loaded into the page cache. */
    public void bypassCache() {
        bypassesCache = true;
    }

    public boolean bypassesCache() {
        return bypassesCache;
    }

    public int getRangeCount() {
        return rangeCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    public Extent getExtent(int range) {
        return extents[range];
    }

    /** Returns the offset of the range in its extent. */
    public int getOffset(int range) {
        return offsets[range];
    }

    public long getAddress(int range) {
        return extents[range].address + offsets[range];
    }

    public int getLength(int range) {
        return lengths[range];
    }

    /** Passes one range to {@code handler} with a blocking read. */
    public void readRange(int range, StoreDisk disk, Handler handler) {
        disk.readData(getAddress(range), handler.getTarget(range, lengths[range]), 0, lengths[range]);
        handler.handleRange(range);
    }

    public void clear() {
        Arrays.fill(extents, 0, rangeCount, null);
        rangeCount = 0;
        byteCount = 0;
    }
}
