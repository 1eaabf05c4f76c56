package io.keylane.store.disk.linux;

import com.sun.jna.Platform;
import java.nio.ByteBuffer;

/**
 * Copies many ranges of a {@link FileMapping} into one buffer with one system call. The kernel takes any page fault, so
 * a slow device blocks only this thread, and a device error only shortens the copy. Not thread-safe.
 */
final class CacheCopier {
    static final int MAX_RANGE_BYTES = 32 << 10;

    private static final int MAX_RANGE_COUNT = 128;

    /** Small enough to stay in the CPU cache until the ranges are used. */
    private static final int BUFFER_BYTES = 128 << 10;

    private static final int IOVEC_BYTES = 16;
    private static final long PROCESS_VM_WRITEV = Platform.isIntel() ? 311 : 271;

    private final int processId = Libc.getpid();
    private final ByteBuffer buffer = Libc.allocateBuffer(BUFFER_BYTES);

    /** The vector of the target, followed by those of the sources. */
    private final ByteBuffer vectors = Libc.allocateBuffer((1 + MAX_RANGE_COUNT) * IOVEC_BYTES);

    private final long vectorsPointer = Libc.getAddress(vectors);
    private int rangeCount;
    private int byteCount;

    CacheCopier() {
        vectors.putLong(0, Libc.getAddress(buffer)).putLong(Long.BYTES, BUFFER_BYTES);
    }

    boolean hasRoom(int length) {
        return rangeCount < MAX_RANGE_COUNT && length <= BUFFER_BYTES - byteCount;
    }

    void addRange(long pointer, int length) {
        int offset = ++rangeCount * IOVEC_BYTES;
        vectors.putLong(offset, pointer).putLong(offset + Long.BYTES, length);
        byteCount += length;
    }

    /** Copies the added ranges back to back and forgets them. Returns the bytes before the first failure. */
    int copyRanges() {
        // The sources are the local side of the call, because the kernel pins each page of the remote side.
        vectors.putLong(Long.BYTES, byteCount);
        long copiedBytes = Libc.syscall(
                PROCESS_VM_WRITEV, processId, vectorsPointer + IOVEC_BYTES, rangeCount, vectorsPointer, 1, 0);
        rangeCount = 0;
        byteCount = 0;
        return (int) Math.max(0, copiedBytes);
    }

    /** Returns whether the kernel and its system call filter allow the copy. */
    boolean isPermitted() {
        addRange(vectorsPointer, 1);
        return copyRanges() == 1;
    }

    void getBytes(int offset, byte[] target, int length) {
        buffer.get(offset, target, 0, length);
    }
}
