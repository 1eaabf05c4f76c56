package io.keylane.transfer.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of files in chunks of whole lines. Its position has a checksum of all that precedes it. */
final class LineChunks implements Closeable {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int MAX_LINE_BYTES = 128 << 20;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final Pattern POSITION = Pattern.compile("(\\d{1,9}):(\\d{1,18}):\\d+");

    /** The first {@code length} bytes are at {@code offset} of {@code file}. {@code position} follows them. */
    record Chunk(Path file, long offset, byte[] bytes, int length, String position) {
        /** Returns the failure for the line at index {@code start}. Lines are counted only now. */
        StartupException describeFailure(int start, String cause) throws IOException {
            long lineNumber = 1;
            try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
                int previous = 0;
                for (long index = 0; index < offset + start; index++) {
                    int next = input.read();
                    lineNumber += next == '\r' || (next == '\n' && previous != '\r') ? 1 : 0;
                    previous = next;
                }
            }
            return new StartupException("%s:%d: %s".formatted(file, lineNumber, cause));
        }
    }

    private final List<Path> files;
    private final CRC32C checksum = new CRC32C();
    private final CRC32C earlierFilesChecksum = new CRC32C();
    private @Nullable FileChannel channel;
    private int fileIndex;
    private long offset;
    private long finishedFileBytes;

    LineChunks(List<Path> files) {
        this.files = files;
    }

    /**
     * Moves from the start to the {@code position} of a chunk, and returns whether the input before it is unchanged. It
     * compares the {@link #describeVersion versions} of earlier files, and the bytes of the current one.
     */
    boolean seekPosition(String position) throws IOException {
        Matcher matcher = POSITION.matcher(position);
        if (!matcher.matches() || Integer.parseInt(matcher.group(1)) >= files.size()) {
            return false;
        }
        while (fileIndex < Integer.parseInt(matcher.group(1))) {
            finishFile();
        }
        long targetOffset = Long.parseLong(matcher.group(2));
        while (offset < targetOffset) {
            byte[] bytes = readBytes((int) Math.min(CHUNK_BYTES, targetOffset - offset));
            if (bytes.length == 0) {
                return false;
            }
            consumeBytes(bytes, bytes.length);
        }
        return getPosition().equals(position);
    }

    /** Returns null after the last file. */
    @Nullable
    Chunk readChunk() throws IOException {
        for (int capacity = CHUNK_BYTES; fileIndex < files.size(); ) {
            byte[] bytes = readBytes(capacity);
            int length = bytes.length;
            while (bytes.length == capacity && length > 0 && bytes[length - 1] != '\n' && bytes[length - 1] != '\r') {
                length--;
            }
            if (bytes.length == 0) {
                finishFile();
            } else if (length > 0) {
                long chunkOffset = offset;
                consumeBytes(bytes, length);
                if (chunkOffset == 0 && Arrays.mismatch(bytes, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length) {
                    Arrays.fill(bytes, 0, BYTE_ORDER_MARK.length, (byte) ' ');
                }
                return new Chunk(files.get(fileIndex), chunkOffset, bytes, length, getPosition());
            } else if (capacity >= MAX_LINE_BYTES) {
                throw new Chunk(files.get(fileIndex), offset, bytes, 0, "")
                        .describeFailure(0, "the line is longer than the limit of %d bytes".formatted(MAX_LINE_BYTES));
            } else {
                capacity *= 2;
            }
        }
        return null;
    }

    long getReadBytes() {
        return finishedFileBytes + offset;
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    private String getPosition() {
        return fileIndex + ":" + offset + ":" + (earlierFilesChecksum.getValue() ^ checksum.getValue());
    }

    private void consumeBytes(byte[] bytes, int length) {
        checksum.update(bytes, 0, length);
        offset += length;
    }

    /** Returns fewer bytes only at the end of the file. */
    private byte[] readBytes(int maxLength) throws IOException {
        FileChannel openChannel = channel == null ? FileChannel.open(files.get(fileIndex)) : channel;
        channel = openChannel;
        byte[] bytes = new byte[(int) Math.min(maxLength, Math.max(0, openChannel.size() - offset))];
        new DataInputStream(Channels.newInputStream(openChannel.position(offset))).readFully(bytes);
        return bytes;
    }

    private void finishFile() throws IOException {
        close();
        Path file = files.get(fileIndex++);
        finishedFileBytes += Files.size(file);
        earlierFilesChecksum.update(describeVersion(file).getBytes(UTF_8));
        checksum.reset();
        offset = 0;
    }

    /** Names, sizes and modification times alone can be equal, as for the files of one archive. */
    static String describeVersion(Path file) throws IOException {
        return "%s %s %s %s"
                .formatted(
                        file.getFileName(),
                        Files.size(file),
                        Files.getLastModifiedTime(file),
                        PrivateFiles.readFileId(file));
    }
}
