package io.keylane.store.disk;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Writes whole pages of a file without the page cache, so that no write-back or reclaim follows. Thread-safe. */
final class DirectWrites implements AutoCloseable {
    /** A smaller write costs less through the page cache than with a device request of its own. */
    static final int MIN_WRITE_BYTES = 64 << 10;

    private static final int BUFFER_BYTES = 1 << 20;

    private final FileChannel channel;
    private final Queue<ByteBuffer> idleBuffers = new ConcurrentLinkedQueue<>();

    private DirectWrites(FileChannel channel) {
        this.channel = channel;
    }

    /** Returns null if the file system has no direct I/O for single pages. */
    static @Nullable DirectWrites tryOpen(Path path) {
        try {
            return Files.getFileStore(path).getBlockSize() > ExtentAllocator.PAGE_BYTES
                    ? null
                    : new DirectWrites(FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT));
        } catch (IOException | UnsupportedOperationException unsupported) {
            return null;
        }
    }

    void writePages(long address, byte[] source, int offset, int length) throws IOException {
        ByteBuffer buffer = Objects.requireNonNullElseGet(
                idleBuffers.poll(), () -> ByteBuffer.allocateDirect(BUFFER_BYTES + ExtentAllocator.PAGE_BYTES)
                        .alignedSlice(ExtentAllocator.PAGE_BYTES));
        for (int writtenBytes = 0; writtenBytes < length; ) {
            buffer.clear()
                    .put(source, offset + writtenBytes, Math.min(BUFFER_BYTES, length - writtenBytes))
                    .flip();
            writtenBytes += channel.write(buffer, address + writtenBytes);
        }
        idleBuffers.add(buffer);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
