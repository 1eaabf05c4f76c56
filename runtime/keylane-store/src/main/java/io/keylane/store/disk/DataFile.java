package io.keylane.store.disk;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.StoreException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The extents of all runs of all shards. With one file, a commit needs one fsync however many shards changed, and a run
 * is freed without regard to its neighbors. Thread-safe.
 */
public final class DataFile {
    private static final byte[] PADDING = new byte[ExtentAllocator.PAGE_BYTES];

    private static final int OVERWRITE_BYTES = 1 << 20;
    private static final int MAX_UNSYNCED_OVERWRITE_BYTES = 16 << 20;

    /** Java has no error numbers, so a failed write counts as one on a full disk if it lacked this much space to spare. */
    private static final int FULL_DISK_MARGIN_BYTES = 1 << 20;

    private final StoreDisk disk;
    private final ExtentAllocator allocator = new ExtentAllocator();
    private final Map<Long, Long> withheldLengthsByAddress = new TreeMap<>();
    private final Counter readCount;
    private final Counter deviceReadCount;
    private final Counter readBytes;
    private final AtomicLong ownDeviceReadCount = new AtomicLong();
    private volatile boolean isGrowthAvoided;

    public DataFile(StoreDisk disk, MeterRegistry meters) {
        this.disk = disk;
        readCount = meters.counter("keylane.store.disk.reads");
        deviceReadCount = meters.counter("keylane.store.device.reads");
        readBytes = meters.counter("keylane.store.disk.read.bytes");
    }

    /** Appends zeros up to a page boundary. The kernel would have to read a page that is only partly overwritten. */
    public static void padToPage(ByteWriter writer) {
        writer.writeBytes(PADDING, 0, (int) ExtentAllocator.roundToPages(writer.getSize()) - writer.getSize());
    }

    public static long roundToPages(long length) {
        return ExtentAllocator.roundToPages(length);
    }

    public synchronized long allocateExtent(long length) {
        return allocator.allocateExtent(length);
    }

    /** While {@code isAvoided}, new tables are shortened to fit the free extents. */
    public void setGrowthAvoided(boolean isAvoided) {
        isGrowthAvoided = isAvoided;
    }

    /** Returns the size that the next table should not exceed. */
    public long findMaxTableBytes() {
        if (!isGrowthAvoided) {
            return Long.MAX_VALUE;
        }
        synchronized (this) {
            long length = allocator.findLargestFreeLength();
            return length > ExtentAllocator.MIN_USABLE_BYTES ? length : Long.MAX_VALUE;
        }
    }

    /** Returns the part of the free extents that new tables may be unable to use. */
    public synchronized long getFragmentBytes() {
        return allocator.getFragmentBytes();
    }

    /** Returns the part of the free extents that tables of the usual size can use. */
    public synchronized long sumLargeFreeBytes() {
        return allocator.sumLargeFreeBytes();
    }

    /** Marks the extents of a stored run as allocated. If one is outside the file or not free, it marks none. */
    public synchronized void reserveExtents(List<Extent> extents) {
        checkRange(
                0,
                extents.stream()
                        .mapToLong(extent -> extent.address + extent.byteCount)
                        .max()
                        .orElse(0));
        int reservedCount = 0;
        try {
            for (Extent extent : extents) {
                allocator.reserveExtent(extent.address, extent.byteCount);
                reservedCount++;
            }
        } catch (StoreException e) {
            extents.subList(0, reservedCount).forEach(extent -> freeExtent(extent.address, extent.byteCount));
            throw e;
        }
    }

    /** Allocates all that is free within the file, because it may belong to a run that could not be opened. */
    public synchronized void withholdFreeSpace() {
        for (var range = allocator.reserveFreeRange(0, Long.MAX_VALUE);
                range != null;
                range = allocator.reserveFreeRange(range.getKey(), Long.MAX_VALUE)) {
            withheldLengthsByAddress.put(range.getKey(), range.getValue());
        }
        long endAddress = allocator.getEndAddress();
        long tailBytes = disk.getDataBytes() - endAddress;
        if (tailBytes > 0) {
            allocator.reserveExtent(endAddress, tailBytes);
            withheldLengthsByAddress.put(endAddress, tailBytes);
        }
    }

    public synchronized boolean hasWithheldSpace() {
        return !withheldLengthsByAddress.isEmpty();
    }

    public synchronized void releaseWithheldSpace() {
        withheldLengthsByAddress.forEach(allocator::freeExtent);
        withheldLengthsByAddress.clear();
    }

    /** The caller guarantees that no reader and no durable manifest refers to the extent. */
    public synchronized void freeExtent(long address, long length) {
        allocator.freeExtent(address, length);
    }

    /** Returns the free end of the file to the file system, unless it is small beside both the file and the free space. */
    public synchronized void truncateFreeSpace() {
        long endAddress = allocator.getEndAddress();
        if (disk.getDataBytes() > endAddress + Math.min(endAddress / 8, disk.getFreeBytes())) {
            disk.truncateData(endAddress);
        }
    }

    /** Writes zeros to all that is free now, and cuts off the free end. {@code onProgress} may throw to cancel it. */
    public void overwriteFreeSpace(Runnable onProgress) {
        byte[] zeros = new byte[OVERWRITE_BYTES];
        long unsyncedBytes = 0;
        for (var range = reserveRangeToOverwrite(0);
                range != null;
                range = reserveRangeToOverwrite(range.getKey() + range.getValue())) {
            disk.writeData(range.getKey(), zeros, 0, Math.toIntExact(range.getValue()));
            freeExtent(range.getKey(), range.getValue());
            unsyncedBytes += range.getValue();
            // A large burst of writes would delay the node's log.
            if (unsyncedBytes >= MAX_UNSYNCED_OVERWRITE_BYTES) {
                disk.syncData();
                unsyncedBytes = 0;
            }
            onProgress.run();
        }
        disk.syncData();
    }

    private synchronized Map.@Nullable Entry<Long, Long> reserveRangeToOverwrite(long minAddress) {
        var range = allocator.reserveFreeRange(minAddress, OVERWRITE_BYTES);
        if (range == null && disk.getDataBytes() > allocator.getEndAddress()) {
            disk.truncateData(allocator.getEndAddress());
        }
        return range;
    }

    /** Reports corruption unless the range is within the file. */
    public void checkRange(long address, long length) {
        long dataBytes = disk.getDataBytes();
        if (address < 0 || address > dataBytes - length) {
            throw StoreException.createCorruption(
                    "address=%d, length=%d is outside dataBytes=%d".formatted(address, length, dataBytes));
        }
    }

    public synchronized long getAllocatedBytes() {
        return allocator.getAllocatedBytes();
    }

    /** Writes the writer's bytes, padded to whole pages. */
    public void writePages(long address, ByteWriter writer) {
        padToPage(writer);
        try {
            disk.writeData(address, writer.getArray(), 0, writer.getSize());
        } catch (StoreException e) {
            throw disk.getFreeBytes() - writer.getSize() < FULL_DISK_MARGIN_BYTES
                    ? StoreException.createDiskFull(e)
                    : e;
        }
    }

    /** Writes the writer's bytes to a new extent, and returns its address. A failure allocates nothing. */
    public long writeExtent(ByteWriter writer) {
        int length = writer.getSize();
        long address = allocateExtent(length);
        try {
            writePages(address, writer);
        } catch (StoreException e) {
            freeExtent(address, length);
            throw e;
        }
        return address;
    }

    /** Passes each range of {@code batch} to {@code handler}, in any order. */
    public void readRanges(RangeBatch batch, RangeBatch.Handler handler) {
        int count = disk.readRanges(batch, handler);
        deviceReadCount.increment(count);
        ownDeviceReadCount.addAndGet(count);
        readCount.increment(batch.getRangeCount());
        readBytes.increment((double) batch.getByteCount());
    }

    /** Unlike the meter, this does not depend on the registry. */
    public long getDeviceReadCount() {
        return ownDeviceReadCount.get();
    }

    /** Reads a range of {@code extent} to the start of {@code target}. */
    public void readBytes(Extent extent, int offset, byte[] target, int length) {
        RangeBatch batch = new RangeBatch(1);
        batch.addRange(extent, offset, length);
        readRanges(batch, (range, rangeLength) -> target);
    }

    /** Reads and verifies a range that ends with its checksum. */
    public byte[] readVerifiedBytes(long address, int length, int salt) {
        byte[] bytes = new byte[length];
        readBytes(new Extent(address, length), 0, bytes, length);
        Checksums.verifyChecksum(bytes, 0, length, salt, address);
        return bytes;
    }

    /** Reads a range without the page cache, which could conceal damage on the device. */
    public byte[] readFromDevice(long address, int length) {
        byte[] bytes = new byte[length];
        disk.readFromDevice(address, bytes);
        return bytes;
    }
}
