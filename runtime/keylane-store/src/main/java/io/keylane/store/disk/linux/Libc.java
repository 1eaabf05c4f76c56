package io.keylane.store.disk.linux;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The C library of Linux on x86-64 and AArch64. A pointer is a {@code long}, and a failed call returns -1. */
final class Libc {
    static final int EINTR = 4;
    static final int EAGAIN = 11;
    static final int EINVAL = 22;
    static final int O_RDONLY = 0;
    static final int O_WRONLY = 1;
    static final int O_CLOEXEC = 0x80000;
    static final int O_DIRECT = Platform.isIntel() ? 0x4000 : 0x10000;
    static final int PROT_READ = 1;
    static final int MAP_SHARED = 1;
    static final int MADV_RANDOM = 1;
    static final int MADV_WILLNEED = 3;
    static final int MADV_HUGEPAGE = 14;

    /** Direct I/O needs no larger alignment of buffers, offsets and lengths. */
    static final int MAX_SECTOR_BYTES = 4096;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private Libc() {}

    static native int open(String path, int flags);

    static native int close(int descriptor);

    static native int fallocate(int descriptor, int mode, long offset, long length);

    static native int getpid();

    static native int getpagesize();

    static native long mmap(long address, long length, int protection, int flags, int descriptor, long offset);

    static native int munmap(long address, long length);

    static native int madvise(long address, long length, int advice);

    static native int mincore(long address, long length, long vector);

    static native long syscall(long number, long first, long second, long third, long fourth, long fifth, long sixth);

    /** Returns {@code result} unless it reports a failure of {@code function}. */
    static long checkResult(String function, long result) throws IOException {
        if (result == -1) {
            throw new IOException("%s failed with errno=%d".formatted(function, Native.getLastError()));
        }
        return result;
    }

    /** Returns zeroed native memory in native byte order. It is valid for as long as the buffer is reachable. */
    static ByteBuffer allocateBuffer(int capacity) {
        int alignedCapacity = (capacity + MAX_SECTOR_BYTES - 1) & -MAX_SECTOR_BYTES;
        return ByteBuffer.allocateDirect(alignedCapacity + MAX_SECTOR_BYTES)
                .alignedSlice(MAX_SECTOR_BYTES)
                .order(ByteOrder.nativeOrder());
    }

    static long getAddress(ByteBuffer buffer) {
        return Pointer.nativeValue(Native.getDirectBufferPointer(buffer));
    }
}
