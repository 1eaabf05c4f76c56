package io.keylane.store.lsm.compaction;

import io.keylane.store.disk.DataFile;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.Run;

/**
 * The last measurement of the disk space, and what follows from it for merges. On a disk with ample space, every merge fits
 * and neither garbage nor free extents are excessive. Thread-safe.
 */
final class MergeSpace {
    /** Covers the growth of the manifest, and the rounding of its size to blocks. */
    private static final long MANIFEST_MARGIN_BYTES = 16 << 10;

    private record Measurement(long diskFreeBytes, long fileBytes, long allocatedBytes) {
        long getReusableBytes() {
            return Math.max(0, fileBytes - allocatedBytes);
        }
    }

    private final StoreContext context;
    private final Committer committer;
    private volatile Measurement measurement = new Measurement(Long.MAX_VALUE, 0, 0);

    MergeSpace(StoreContext context, Committer committer) {
        this.context = context;
        this.committer = committer;
    }

    /** The caller must not hold the {@code StoreLock}. */
    void measureSpace() {
        DataFile file = context.file();
        measurement =
                new Measurement(context.disk().getFreeBytes(), context.disk().getDataBytes(), file.getAllocatedBytes());
    }

    /** Returns whether a run of {@code outputBytes} and its commit fit, and leave a quarter of the free space to the log. */
    boolean hasSpaceFor(long outputBytes) {
        Measurement current = measurement;
        long spareBytes = current.diskFreeBytes() - committer.getManifestBytes() - MANIFEST_MARGIN_BYTES;
        return spareBytes >= 0 && outputBytes - current.getReusableBytes() <= spareBytes / 4 * 3;
    }

    /** Returns whether overwritten entries take more than a quarter of what the file system has left. */
    boolean isScarce() {
        return context.runs().getOverwrittenBytes() > measurement.diskFreeBytes() / 4;
    }

    /** Returns whether the free extents of the data file, which the log cannot use, exceed what the file system has left. */
    boolean hasExcessFreeExtents() {
        Measurement current = measurement;
        return current.getReusableBytes() > current.diskFreeBytes();
    }

    /** Returns whether {@code run} keeps the data file from shrinking. All such runs fit below the limit, with a margin. */
    boolean needsRelocation(Run run) {
        return hasExcessFreeExtents()
                && !run.isRelocated()
                && run.getEndAddress() > measurement.allocatedBytes() / 2 * 3;
    }
}
