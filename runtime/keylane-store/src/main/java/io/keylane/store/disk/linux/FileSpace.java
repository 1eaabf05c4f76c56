package io.keylane.store.disk.linux;

import java.nio.file.Path;

/** Allocates the blocks of a file before they are written. */
public final class FileSpace {
    private FileSpace() {}

    /** Extends the file to the end of the range, and changes no existing byte. A failure is left to the next write. */
    public static void tryAllocateRange(Path path, long address, long length) {
        int descriptor = Libc.open(path.toString(), Libc.O_WRONLY | Libc.O_CLOEXEC);
        if (descriptor != -1) {
            Libc.fallocate(descriptor, 0, address, length);
            Libc.close(descriptor);
        }
    }
}
