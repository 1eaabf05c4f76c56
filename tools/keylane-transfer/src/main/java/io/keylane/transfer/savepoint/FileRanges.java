package io.keylane.transfer.savepoint;

import com.sun.nio.file.ExtendedOpenOption;
import io.keylane.storage.object.ByteRanges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Reads ranges of a file. Not thread-safe. */
final class FileRanges implements ByteRanges {
    /** A multiple of each block size that direct reads are used with. */
    private static final int WINDOW_BYTES = 1 << 20;

    private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(2 * WINDOW_BYTES).alignedSlice(WINDOW_BYTES));

    private final FileChannel channel;
    private final boolean isDirect;
    private byte[] window = new byte[0];
    private long windowPosition;

    private FileRanges(FileChannel channel, boolean isDirect) {
        this.channel = channel;
        this.isDirect = isDirect;
    }

    static FileRanges openCached(Path file) throws IOException {
        return new FileRanges(FileChannel.open(file), false);
    }

    /**
     * Bypasses the page cache if the file system has direct I/O. After a failed fsync, the cache still has pages that
     * the disk lacks.
     */
    static FileRanges openDirect(Path file) throws IOException {
        try {
            return WINDOW_BYTES % Math.max(1, Files.getFileStore(file).getBlockSize()) == 0
                    ? new FileRanges(FileChannel.open(file, StandardOpenOption.READ, ExtendedOpenOption.DIRECT), true)
                    : openCached(file);
        } catch (IOException | UnsupportedOperationException unsupported) {
            return openCached(file);
        }
    }

    @Override
    public byte @Nullable [] readRange(long position, int length) throws IOException {
        if (position < 0 || length < 0 || position + length > channel.size()) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            long nextPosition = position + buffer.position();
            if ((isDirect ? readThroughWindow(buffer, nextPosition) : channel.read(buffer, nextPosition)) <= 0) {
                return null;
            }
        }
        return buffer.array();
    }

    private int readThroughWindow(ByteBuffer target, long position) throws IOException {
        if (position < windowPosition || position >= windowPosition + window.length) {
            ByteBuffer aligned = ALIGNED_BUFFER.get().clear().limit(WINDOW_BYTES);
            windowPosition = position - position % WINDOW_BYTES;
            window = new byte[Math.max(0, channel.read(aligned, windowPosition))];
            aligned.flip().get(window);
        }
        int start = (int) (position - windowPosition);
        int byteCount = Math.min(target.remaining(), window.length - start);
        if (byteCount > 0) {
            target.put(window, start, byteCount);
        }
        return byteCount;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
