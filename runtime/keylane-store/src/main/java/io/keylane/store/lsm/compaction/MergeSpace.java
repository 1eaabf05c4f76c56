package io.keylane.store.lsm.compaction;

import io.keylane.store.disk.DataFile;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.run.Run;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The last measurement of the disk space, and what follows from it for merges. On a disk with ample space, every merge fits
 * and neither garbage nor free extents are excessive. Thread-safe.
 */
final class MergeSpace {
    /** Covers the growth of the manifest, and the rounding of its size to blocks. */
    private static final long MANIFEST_MARGIN_BYTES = 16 << 10;

    /** The size of a log file. */
    private static final long MAX_LOG_MARGIN_BYTES = 64 << 20;

    /** A measurement is outdated once this fraction of the available space has been written. */
    private static final int MEASUREMENT_DIVISOR = 16;

    private record Measurement(
            long diskFreeBytes,
            long fileBytes,
            long allocatedBytes,
            long fragmentBytes,
            long largeFreeBytes,
            long writtenBytes) {
        long getReusableBytes() {
            return Math.max(0, fileBytes - allocatedBytes);
        }

        long getUsableBytes() {
            return Math.max(0, getReusableBytes() - fragmentBytes);
        }
    }

    private final StoreContext context;
    private final Committer committer;
    private final AtomicLong writtenBytes = new AtomicLong();
    private volatile Measurement measurement = new Measurement(Long.MAX_VALUE, 0, 0, 0, 0, 0);

    MergeSpace(StoreContext context, Committer committer) {
        this.context = context;
        this.committer = committer;
    }

    /** The caller must not hold the {@code StoreLock}. */
    void measureSpace() {
        DataFile file = context.file();
        long previouslyWrittenBytes = writtenBytes.get();
        measurement = new Measurement(
                context.disk().getFreeBytes(),
                context.disk().getDataBytes(),
                file.getAllocatedBytes(),
                file.getFragmentBytes(),
                file.sumLargeFreeBytes(),
                previouslyWrittenBytes);
    }

    /** Counts the output of a flush or merge as allocated until the next measurement. */
    void recordWrite(long byteCount) {
        writtenBytes.addAndGet(byteCount);
    }

    boolean isMeasurementOutdated() {
        return writtenBytes.get() - measurement.writtenBytes() > getAvailableBytes() / MEASUREMENT_DIVISOR;
    }

    /**
     * Returns the size of the runs that fit with their commit, and leave a quarter of the free space to the log. It may be negative.
     * Only merges return free extents to a full disk, so they rely on the manifest's reserved space, unless that has not sufficed.
     */
    long getAvailableBytes() {
        Measurement current = measurement;
        long spareBytes = current.diskFreeBytes() - committer.getManifestBytes() - MANIFEST_MARGIN_BYTES;
        return spareBytes < 0 && !committer.hasCommitted()
                ? spareBytes
                : Math.max(0, spareBytes) / 4 * 3
                        + current.getUsableBytes()
                        - (writtenBytes.get() - current.writtenBytes());
    }

    /**
     * Returns the part of {@link #getAvailableBytes} that also leaves the log a quarter of the space beside {@code liveBytes}.
     * A quarter of the free space alone would shrink with each merge that extends the file.
     */
    long getPreferredBytes(long liveBytes) {
        Measurement current = measurement;
        long logBytes =
                Math.min(MAX_LOG_MARGIN_BYTES, current.diskFreeBytes() / 4 + (current.fileBytes() - liveBytes) / 4);
        return getAvailableBytes()
                - Math.max(0, Math.min(logBytes, current.diskFreeBytes()) - current.diskFreeBytes() / 4);
    }

    /** As {@link #getAvailableBytes}, for copied runs, whose tables cannot be shortened to fit small free extents. */
    long getAvailableCopyBytes() {
        Measurement current = measurement;
        return getAvailableBytes() - Math.max(0, current.getUsableBytes() - current.largeFreeBytes());
    }

    long getUsableBytes() {
        return measurement.getUsableBytes();
    }

    /** Returns by how much runs of {@code outputBytes} would extend the data file. */
    long estimateFileGrowth(long outputBytes) {
        return Math.max(0, outputBytes - measurement.getUsableBytes());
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
    boolean needsRelocation(Run run, long largestShardBytes) {
        long allocatedBytes = measurement.allocatedBytes();
        long marginBytes = largestShardBytes == 0 ? Long.MAX_VALUE : largestShardBytes + allocatedBytes / 16;
        return hasExcessFreeExtents()
                && !run.isRelocated()
                && run.getEndAddress() > allocatedBytes + Math.min(allocatedBytes / 2, marginBytes);
    }
}
