package io.keylane.store.disk;

import io.keylane.store.StoreException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The free space of the data file. An extent is a whole number of pages, so a torn write cannot damage a neighbor.
 * Allocation takes the lowest address that fits, which lets the end of the file become free. Not thread-safe.
 *
 * <p>Invariant: no two free extents are adjacent, and none ends at {@code endAddress}.
 */
final class ExtentAllocator {
    static final int PAGE_BYTES = 4096;

    /** Tables are not shortened for a smaller free extent, and may leave this much of a larger one unused. */
    static final int MIN_USABLE_BYTES = 4 * PAGE_BYTES;

    /** Larger free extents share one size class. */
    private static final long MAX_CLASS_BYTES = 128L * PAGE_BYTES;

    private final NavigableMap<Long, Long> freeLengthsByAddress = new TreeMap<>();
    private final NavigableMap<Long, NavigableMap<Long, Long>> freeExtentsByClass = new TreeMap<>();
    private long endAddress;
    private long allocatedBytes;
    private long fragmentBytes;

    static long roundToPages(long length) {
        return (length + PAGE_BYTES - 1) & -PAGE_BYTES;
    }

    long allocateExtent(long length) {
        long roundedLength = roundToPages(length);
        long address = endAddress;
        for (var sizeClass : freeExtentsByClass
                .tailMap(Math.min(roundedLength, MAX_CLASS_BYTES))
                .values()) {
            for (var extent : sizeClass.entrySet()) {
                if (extent.getValue() >= roundedLength) {
                    address = Math.min(address, extent.getKey());
                    break;
                }
            }
        }
        reserveExtent(address, roundedLength);
        return address;
    }

    /** Marks the given extent as allocated. It must be free. */
    void reserveExtent(long address, long length) {
        long end = address + roundToPages(length);
        if (address >= endAddress) {
            addFreeExtent(endAddress, address);
            endAddress = end;
        } else {
            var free = freeLengthsByAddress.floorEntry(address);
            if (free == null || free.getKey() + free.getValue() < end) {
                throw StoreException.createCorruption(
                        "extent at address=%d, length=%d overlaps another".formatted(address, length));
            }
            removeFreeExtent(free.getKey(), free.getValue());
            addFreeExtent(free.getKey(), address);
            addFreeExtent(end, free.getKey() + free.getValue());
        }
        allocatedBytes += end - address;
    }

    void freeExtent(long address, long length) {
        long start = address;
        long end = address + roundToPages(length);
        allocatedBytes -= end - start;
        var previous = freeLengthsByAddress.floorEntry(start);
        if (previous != null && previous.getKey() + previous.getValue() == start) {
            removeFreeExtent(previous.getKey(), previous.getValue());
            start = previous.getKey();
        }
        Long nextLength = freeLengthsByAddress.get(end);
        if (nextLength != null) {
            removeFreeExtent(end, nextLength);
            end += nextLength;
        }
        if (end == endAddress) {
            endAddress = start;
        } else {
            addFreeExtent(start, end);
        }
    }

    /** Allocates the first free range at or above {@code minAddress}, up to {@code maxLength}. Returns null if there is none. */
    Map.@Nullable Entry<Long, Long> reserveFreeRange(long minAddress, long maxLength) {
        var free = freeLengthsByAddress.floorEntry(minAddress);
        if (free == null || free.getKey() + free.getValue() <= minAddress) {
            free = freeLengthsByAddress.higherEntry(minAddress);
        }
        if (free == null) {
            return null;
        }
        long address = Math.max(minAddress, free.getKey());
        long length = Math.min(maxLength, free.getKey() + free.getValue() - address);
        reserveExtent(address, length);
        return Map.entry(address, length);
    }

    long getEndAddress() {
        return endAddress;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the part of the free extents that new tables may be unable to use. */
    long getFragmentBytes() {
        return fragmentBytes;
    }

    /** Returns the space for tables that cannot be shortened. They leave about half a table of each large extent unused. */
    long sumLargeFreeBytes() {
        return getSizeClass(MAX_CLASS_BYTES).values().stream()
                .mapToLong(length -> length - MAX_CLASS_BYTES / 4)
                .sum();
    }

    /** Returns the length of the largest free extent below the end, up to {@code MAX_CLASS_BYTES}, or 0. */
    long findLargestFreeLength() {
        for (var sizeClass : freeExtentsByClass.descendingMap().entrySet()) {
            if (!sizeClass.getValue().isEmpty()) {
                return sizeClass.getKey();
            }
        }
        return 0;
    }

    private void addFreeExtent(long start, long end) {
        if (start < end) {
            freeLengthsByAddress.put(start, end - start);
            fragmentBytes += Math.min(end - start, MIN_USABLE_BYTES);
            getSizeClass(end - start).put(start, end - start);
        }
    }

    private void removeFreeExtent(long address, long length) {
        freeLengthsByAddress.remove(address);
        fragmentBytes -= Math.min(length, MIN_USABLE_BYTES);
        getSizeClass(length).remove(address);
    }

    private NavigableMap<Long, Long> getSizeClass(long length) {
        return freeExtentsByClass.computeIfAbsent(Math.min(length, MAX_CLASS_BYTES), key -> new TreeMap<>());
    }
}
