package io.keylane.storage.runtime;

import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes whole blocks with direct I/O. A log is rarely read, so caching it would only cost CPU time and evict the
 * store's pages. The blocks still need an fsync. Not thread-safe.
 */
final class DirectWriter implements Closeable {
    static final int BLOCK_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(DirectWriter.class);
    private static final int BUFFER_BYTES = 2 << 20;

    private final ByteBuffer buffer =
            ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    private @Nullable FileChannel channel;
    private boolean isSupported = true;

    /**
     * Writes to {@code path}, which exists and stays open until {@link #close}. {@code fileOffset} and {@code length}
     * are multiples of {@link #BLOCK_BYTES}. Returns false, and writes nothing, if direct I/O is not supported.
     */
    boolean tryWriteBlocks(Path path, long fileOffset, byte[] bytes, int offset, int length) throws IOException {
        if (channel == null && isSupported) {
            channel = tryOpenChannel(path, WRITE);
            isSupported = channel != null;
        }
        FileChannel openChannel = channel;
        if (openChannel == null) {
            return false;
        }
        for (int writtenBytes = 0; writtenBytes < length; ) {
            buffer.clear().put(bytes, offset + writtenBytes, Math.min(BUFFER_BYTES, length - writtenBytes));
            writtenBytes += openChannel.write(buffer.flip(), fileOffset + writtenBytes);
        }
        return true;
    }

    static @Nullable FileChannel tryOpenChannel(Path path, OpenOption mode) {
        try {
            long blockBytes = Files.getFileStore(path).getBlockSize();
            if (blockBytes > 0 && BLOCK_BYTES % blockBytes == 0) {
                return FileChannel.open(path, mode, ExtendedOpenOption.DIRECT);
            }
            LOGGER.info("The log uses the page cache: blockBytes={} does not divide {}", blockBytes, BLOCK_BYTES);
        } catch (IOException | UnsupportedOperationException exception) {
            LOGGER.info("The log uses the page cache: cannot open {} for direct I/O: {}", path, exception.toString());
        }
        return null;
    }

    /** Closes the current file. The next write opens one again. */
    @Override
    public void close() throws IOException {
        FileChannel openChannel = channel;
        channel = null;
        if (openChannel != null) {
            openChannel.close();
        }
    }
}
