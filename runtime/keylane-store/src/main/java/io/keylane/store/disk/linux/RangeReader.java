package io.keylane.store.disk.linux;

import io.keylane.store.disk.Extent;
import io.keylane.store.disk.Extent.Residency;
import io.keylane.store.disk.RangeBatch;
import io.keylane.store.disk.StoreDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a batch: the ranges of cached extents through the mapping, and the others from the device. A range that
 * neither way delivers gets a blocking read, which reports any error. Not thread-safe.
 */
final class RangeReader implements AutoCloseable {
    /** An extent that is evicted meanwhile costs one blocking device read per range. */
    static final long RESIDENCY_LIFETIME_MILLIS = 250;

    static final long LOAD_TIME_MILLIS = 1000;

    /** A check costs about as much as 20 cached reads, and rarely finds a change while the data fits. */
    static final long STABLE_RESIDENCY_LIFETIME_MILLIS = 120_000;

    /** One extent is checked early at this interval, so that the start of evictions is noticed at once. */
    private static final long SPOT_CHECK_INTERVAL_MILLIS = 10;

    private final StoreDisk disk;
    private final FileMapping mapping;
    private final CacheAdmission admission;
    private final Supplier<@Nullable DeviceReader> deviceReaderFactory;
    private final CacheCopier copier = new CacheCopier();
    private final ByteBuffer pageFlags = Libc.allocateBuffer(Libc.MAX_SECTOR_BYTES);
    private final long pageFlagsPointer = Libc.getAddress(pageFlags);
    private @Nullable DeviceReader deviceReader;
    private long spotCheckTimeMillis = Long.MIN_VALUE / 2;
    private int[] cachedRanges = {};
    private int[] deviceRanges = {};

    /** {@code deviceReaderFactory} returns null if direct reads are unavailable. */
    RangeReader(
            StoreDisk disk,
            FileMapping mapping,
            CacheAdmission admission,
            Supplier<@Nullable DeviceReader> deviceReaderFactory) {
        this.disk = disk;
        this.mapping = mapping;
        this.admission = admission;
        this.deviceReaderFactory = deviceReaderFactory;
    }

    /** Returns the number of ranges that were not in the page cache. */
    int readRanges(RangeBatch batch, RangeBatch.Handler handler, long nowMillis) throws IOException {
        int rangeCount = batch.getRangeCount();
        if (rangeCount > cachedRanges.length) {
            cachedRanges = new int[2 * rangeCount];
            deviceRanges = new int[2 * rangeCount];
        }
        boolean mayDataFit = admission.mayDataFit(nowMillis);
        long lifetimeMillis = mayDataFit ? STABLE_RESIDENCY_LIFETIME_MILLIS : RESIDENCY_LIFETIME_MILLIS;
        int cachedCount = 0;
        int deviceCount = 0;
        for (int range = 0; range < rangeCount; range++) {
            Extent extent = batch.getExtent(range);
            boolean isSpotCheck = nowMillis - spotCheckTimeMillis >= SPOT_CHECK_INTERVAL_MILLIS
                    && extent.getResidency() == Residency.CACHED;
            spotCheckTimeMillis = isSpotCheck ? nowMillis : spotCheckTimeMillis;
            if (!batch.bypassesCache()
                    && isCached(extent, nowMillis, isSpotCheck ? RESIDENCY_LIFETIME_MILLIS : lifetimeMillis)) {
                cachedRanges[cachedCount++] = range;
            } else {
                deviceRanges[deviceCount++] = range;
            }
        }
        for (int start = 0; start < cachedCount; ) {
            if (mayDataFit) {
                start = readFromCache(batch, handler, start, cachedCount);
            } else {
                // Such a page is evicted before it repays its page fault, and its page table would never be freed.
                batch.readRange(cachedRanges[start++], disk, handler);
            }
        }
        for (int start = 0; start < deviceCount; ) {
            start = readFromDevice(batch, handler, start, deviceCount);
        }
        if (!batch.bypassesCache() && admission.recordReads(cachedCount, deviceCount, nowMillis)) {
            Extent extent = batch.getExtent(deviceRanges[0]);
            mapping.startLoad(extent.address, extent.byteCount);
            extent.setResidency(Residency.LOADING, nowMillis);
        }
        return deviceCount;
    }

    private boolean isCached(Extent extent, long nowMillis, long lifetimeMillis) throws IOException {
        Residency residency = extent.getResidency();
        long ageMillis = extent.getResidencyAgeMillis(nowMillis);
        if (residency == Residency.CACHED && ageMillis < lifetimeMillis) {
            return true;
        }
        if (residency == Residency.UNCACHED || (residency == Residency.LOADING && ageMillis < LOAD_TIME_MILLIS)) {
            return false;
        }
        boolean isCached = mapping.isCached(extent.address, extent.byteCount, pageFlags, pageFlagsPointer);
        if (!isCached && residency != Residency.UNKNOWN) {
            admission.recordEviction(nowMillis);
        }
        extent.setResidency(isCached ? Residency.CACHED : Residency.UNCACHED, nowMillis);
        return isCached;
    }

    /** Reads at least one of {@code cachedRanges[start..count)}, and returns the index of the first that remains. */
    private int readFromCache(RangeBatch batch, RangeBatch.Handler handler, int start, int count) throws IOException {
        if (start + 1 == count || batch.getLength(cachedRanges[start]) > CacheCopier.MAX_RANGE_BYTES) {
            batch.readRange(cachedRanges[start], disk, handler);
            return start + 1;
        }
        int end = start;
        for (; end < count && copier.hasRoom(batch.getLength(cachedRanges[end])); end++) {
            int range = cachedRanges[end];
            copier.addRange(
                    mapping.getPointer(batch.getExtent(range).address) + batch.getOffset(range),
                    batch.getLength(range));
        }
        int copiedBytes = copier.copyRanges();
        for (int index = start, offset = 0; index < end; index++) {
            int range = cachedRanges[index];
            int length = batch.getLength(range);
            if (offset + length <= copiedBytes) {
                copier.getBytes(offset, handler.getTarget(range, length), length);
                handler.handleRange(range);
            } else {
                batch.readRange(range, disk, handler);
            }
            offset += length;
        }
        return end;
    }

    /** Reads at least one of {@code deviceRanges[start..count)}, and returns the index of the first that remains. */
    private int readFromDevice(RangeBatch batch, RangeBatch.Handler handler, int start, int count) throws IOException {
        if (deviceReader == null) {
            deviceReader = deviceReaderFactory.get();
        }
        DeviceReader device = deviceReader;
        if (device == null || batch.getLength(deviceRanges[start]) > DeviceReader.MAX_RANGE_BYTES) {
            batch.readRange(deviceRanges[start], disk, handler);
            return start + 1;
        }
        int end = start;
        for (; end < count && device.hasRoom(batch.getLength(deviceRanges[end])); end++) {
            device.addRange(batch.getAddress(deviceRanges[end]), batch.getLength(deviceRanges[end]));
        }
        device.readRanges();
        for (int index = start; index < end; index++) {
            int range = deviceRanges[index];
            int length = batch.getLength(range);
            if (device.tryGetBytes(index - start, handler.getTarget(range, length), length)) {
                handler.handleRange(range);
            } else {
                batch.readRange(range, disk, handler);
            }
        }
        return end;
    }

    @Override
    public void close() {
        if (deviceReader != null) {
            deviceReader.close();
        }
    }
}
