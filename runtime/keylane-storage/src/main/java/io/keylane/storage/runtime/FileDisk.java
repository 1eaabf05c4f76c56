package io.keylane.storage.runtime;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on the file system. It keeps the last written file open, so fsync reports that file's errors. */
public final class FileDisk implements Disk, Closeable {
    /** The JDK copies each heap buffer into a direct buffer of the same size, and caches that per thread. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** A direct write waits for the device, which a small append does not repay. */
    private static final int MIN_DIRECT_BYTES = 64 << 10;

    private final Path directory;
    private final DirectWriter directWriter = new DirectWriter();

    /** With a heap buffer, JDK 17 would cache an aligned one that a later, larger read of the thread fails to free. */
    private final ByteBuffer directReadBuffer = ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + DirectWriter.BLOCK_BYTES)
            .alignedSlice(DirectWriter.BLOCK_BYTES);

    private volatile String openName = "";
    private boolean isDirectReadSupported = true;
    private @Nullable FileChannel openChannel;

    /** Creates {@code directory} if necessary. */
    public FileDisk(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        syncPath(directory.resolve(".."));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).toList();
        }
    }

    @Override
    public long getFileSize(String name) throws IOException {
        return Files.size(directory.resolve(name));
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public byte[] readBytes(String name, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        try (FileChannel channel = FileChannel.open(directory.resolve(name), READ)) {
            for (int position = 0; position < length; ) {
                int byteCount = channel.read(wrapRange(bytes, position, length), offset + position);
                if (byteCount < 0) {
                    throw new EOFException("File %s ends before offset=%d".formatted(name, offset + length));
                }
                position += byteCount;
            }
        }
        return bytes;
    }

    @Override
    public byte[] readFromDevice(String name, long offset, int length) throws IOException {
        try (FileChannel channel =
                isDirectReadSupported ? DirectWriter.tryOpenChannel(directory.resolve(name), READ) : null) {
            if (channel == null) {
                isDirectReadSupported = false;
                return readBytes(name, offset, length);
            }
            byte[] bytes = new byte[length];
            ByteBuffer buffer = directReadBuffer;
            for (int position = 0; position < length; position += MAX_TRANSFER_BYTES) {
                int byteCount = Math.min(MAX_TRANSFER_BYTES, length - position);
                buffer.clear().limit((byteCount + DirectWriter.BLOCK_BYTES - 1) & -DirectWriter.BLOCK_BYTES);
                if (channel.read(buffer, offset + position) < byteCount) {
                    throw new EOFException("File %s ends before offset=%d".formatted(name, offset + length));
                }
                buffer.get(0, bytes, position, byteCount);
            }
            return bytes;
        }
    }

    @Override
    public void appendBytes(String name, byte[] bytes, int length) throws IOException {
        FileChannel channel = getChannel(name);
        int position = 0;
        if (length >= MIN_DIRECT_BYTES) {
            // The partial blocks at both ends go through the page cache, so no block is written in both ways.
            long fileBytes = channel.size();
            position = Math.floorMod(-fileBytes, DirectWriter.BLOCK_BYTES);
            appendRange(channel, bytes, 0, position);
            int directBytes = (length - position) & -DirectWriter.BLOCK_BYTES;
            if (directWriter.tryWriteBlocks(
                    directory.resolve(name), fileBytes + position, bytes, position, directBytes)) {
                position += directBytes;
            }
        }
        appendRange(channel, bytes, position, length);
    }

    @Override
    public void appendAndSync(String name, byte[] bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(directory.resolve(name), CREATE, APPEND)) {
            appendRange(channel, bytes, 0, bytes.length);
            channel.force(false);
        }
    }

    @Override
    public int getBlockBytes() {
        return DirectWriter.BLOCK_BYTES;
    }

    private static void appendRange(FileChannel channel, byte[] bytes, int start, int end) throws IOException {
        for (int position = start; position < end; ) {
            position += channel.write(wrapRange(bytes, position, end));
        }
    }

    @Override
    public void truncateFile(String name, long size) throws IOException {
        getChannel(name).truncate(size);
    }

    @Override
    public void syncFile(String name) throws IOException {
        // fdatasync also writes the file size.
        getChannel(name).force(false);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        synchronized (this) {
            if (name.equals(openName)) {
                close();
            }
        }
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        syncPath(directory);
    }

    @Override
    public synchronized void close() throws IOException {
        FileChannel channel = openChannel;
        openChannel = null;
        try (channel) {
            directWriter.close();
        }
    }

    private synchronized FileChannel getChannel(String name) throws IOException {
        if (openChannel == null || !name.equals(openName)) {
            close();
            openChannel = FileChannel.open(directory.resolve(name), CREATE, APPEND);
            openName = name;
        }
        return openChannel;
    }

    private static ByteBuffer wrapRange(byte[] bytes, int position, int limit) {
        return ByteBuffer.wrap(bytes, position, Math.min(limit - position, MAX_TRANSFER_BYTES));
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
