package io.keylane.store.disk.linux;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A read-only mapping of a file, in windows that are created on demand and may reach past its end. Java code never
 * dereferences it: a page fault there would block safepoints, and a device error would raise a signal. Thread-safe
 * until {@link #close}.
 */
final class FileMapping implements AutoCloseable {
    private static final int WINDOW_SHIFT = 33;

    /** Windows overlap, so that an extent is contiguous in the window of its first byte. */
    private static final long WINDOW_BYTES = (1L << WINDOW_SHIFT) + (1L << 31);

    private final int descriptor;
    private final int pageBytes = Libc.getpagesize();
    private volatile long[] windowPointers = {};

    /** The caller keeps {@code descriptor} open. */
    FileMapping(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Returns the location in memory of the file's byte at {@code address}. */
    long getPointer(long address) throws IOException {
        int window = (int) (address >>> WINDOW_SHIFT);
        long[] pointers = windowPointers;
        return (window < pointers.length ? pointers : addWindows(window + 1))[window]
                + (address & ((1L << WINDOW_SHIFT) - 1));
    }

    private synchronized long[] addWindows(int windowCount) throws IOException {
        for (int window = windowPointers.length; window < windowCount; window++) {
            long[] pointers = Arrays.copyOf(windowPointers, window + 1);
            pointers[window] = Libc.checkResult(
                    "mmap",
                    Libc.mmap(
                            0,
                            WINDOW_BYTES,
                            Libc.PROT_READ,
                            Libc.MAP_SHARED,
                            descriptor,
                            (long) window << WINDOW_SHIFT));
            windowPointers = pointers;
            // A fault on an evicted page would otherwise read the device's whole read-ahead size.
            Libc.checkResult("madvise", Libc.madvise(pointers[window], WINDOW_BYTES, Libc.MADV_RANDOM));
        }
        return windowPointers;
    }

    /** Returns whether the page cache holds the whole range. {@code scratch} is native memory at {@code scratchPointer}. */
    boolean isCached(long address, int length, ByteBuffer scratch, long scratchPointer) throws IOException {
        long pointer = getPointer(address);
        long start = pointer & -pageBytes;
        int pageCount = (int) ((pointer + length - start + pageBytes - 1) / pageBytes);
        if (pageCount > scratch.capacity()) {
            return false;
        }
        Libc.checkResult("mincore", Libc.mincore(start, pointer + length - start, scratchPointer));
        int flags = 1;
        for (int page = 0; page < pageCount; page++) {
            flags &= scratch.get(page);
        }
        return flags != 0;
    }

    /** Starts to load the range into the page cache. */
    void startLoad(long address, int length) throws IOException {
        long pointer = getPointer(address);
        long start = pointer & -pageBytes;
        Libc.checkResult("madvise", Libc.madvise(start, pointer + length - start, Libc.MADV_WILLNEED));
    }

    @Override
    public synchronized void close() {
        Arrays.stream(windowPointers).forEach(pointer -> Libc.munmap(pointer, WINDOW_BYTES));
        windowPointers = new long[0];
    }
}
