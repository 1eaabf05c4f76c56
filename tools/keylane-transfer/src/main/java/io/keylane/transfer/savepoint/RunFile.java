package io.keylane.transfer.savepoint;

import com.github.luben.zstd.util.ZstdVersion;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Compression;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.store.StoreException;
import io.keylane.store.run.PartVerifier;
import io.keylane.store.run.RunParts;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One run of a savepoint, for writing or for reading. A file that is being written has a suffix. Not thread-safe.
 *
 * <pre>
 * file: length of the run's directory (4 bytes), part*
 * part: frame length, original length (4 bytes each), a Zstandard frame with the bytes as the store has them
 * </pre>
 *
 * The parts' own checksums cover the run's id and their index, so an intact part in the wrong file or position is detected.
 *
 * <p>All writers of a run put the same bytes at the same offsets, and none shortens the file below its final size. So a
 * process that was taken for dead cannot damage the file of its successor.
 */
final class RunFile implements Closeable {
    /** Concurrent writers must agree on this, because it determines the frames. */
    static final String COMPRESSOR_VERSION = ZstdVersion.VERSION;

    private static final int PART_HEADER_BYTES = 2 * Integer.BYTES;
    private static final String PARTIAL_SUFFIX = ".partial";
    private static final Pattern NAME_PATTERN = Pattern.compile("shard-\\d{5,}-[0-9a-f]{16}\\.run(\\.partial)?");

    /** Far above the largest part. It keeps a damaged length from exhausting the heap. */
    private static final int MAX_PART_BYTES = 256 << 20;

    private final Path file;
    private final long runId;
    private final FileChannel channel;
    private @Nullable PartVerifier verifier;
    private int directoryBytes;

    /** The end of the verified or skipped parts. */
    private long offset;

    private RunFile(Path file, long runId, FileChannel channel) {
        this.file = file;
        this.runId = runId;
        this.channel = channel;
    }

    static Path getPath(Path directory, int shard, long runId) {
        return directory.resolve(String.format(Locale.ROOT, "shard-%05d-%016x.run", shard, runId));
    }

    static Path getPartialPath(Path file) {
        return file.resolveSibling(file.getFileName() + PARTIAL_SUFFIX);
    }

    static boolean isRunFile(Path file) {
        return NAME_PATTERN.matcher(file.getFileName().toString()).matches();
    }

    static RunFile openForReading(Path file, long runId) throws IOException {
        return new RunFile(file, runId, FileChannel.open(file));
    }

    /** Passes all pages of {@code file} to {@code visitor}, each with the index of its first part. */
    static void readPages(Path file, long runId, ObjIntConsumer<RunPage> visitor) throws IOException {
        try (RunFile reader = openForReading(file, runId)) {
            while (!reader.isComplete()) {
                int partIndex = reader.getNextPartIndex();
                visitor.accept(reader.readPage(partIndex), partIndex);
            }
        }
    }

    /** Reads all of {@code file}, and returns whether its checksums match. */
    static boolean isIntact(Path file, long runId) throws IOException {
        try (RunFile reader = openForReading(file, runId)) {
            reader.skipIntactParts();
            return reader.isComplete();
        }
    }

    private void skipIntactParts() throws IOException {
        boolean isIntact = true;
        while (isIntact && !isComplete()) {
            isIntact = readPart() != null;
        }
    }

    /** Continues after the intact parts that an earlier process has written. */
    static RunFile openForWriting(Path file, long runId) throws IOException {
        RunFile result = new RunFile(
                file,
                runId,
                FileChannel.open(
                        getPartialPath(file),
                        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
        try {
            result.skipIntactParts();
            result.channel.position(result.offset);
            result.truncateIfComplete();
            return result;
        } catch (IOException exception) {
            result.close();
            throw exception;
        }
    }

    int getNextPartIndex() {
        return verifier == null ? 0 : verifier.getNextPartIndex();
    }

    boolean isComplete() {
        return verifier != null && verifier.isComplete();
    }

    /** Appends the next parts. A damaged one throws the store's corruption, and is not written. */
    void appendPage(RunPage page) throws IOException {
        directoryBytes = page.directoryBytes();
        for (byte[] part : page.parts()) {
            byte[] frame = Compression.compressBytes(new byte[0], part);
            ByteBuffer header = ByteBuffer.allocate(getHeaderBytes());
            if (verifier == null) {
                header.putInt(directoryBytes);
            }
            header.putInt(frame.length).putInt(part.length).flip();
            verifyPart(part);
            ByteBuffer[] buffers = {header, ByteBuffer.wrap(frame)};
            while (buffers[1].hasRemaining()) {
                offset += channel.write(buffers);
            }
        }
        truncateIfComplete();
    }

    /** Removes the rest of a torn write. */
    private void truncateIfComplete() throws IOException {
        if (isComplete()) {
            channel.truncate(offset);
        }
    }

    /** Makes a complete {@code file} durable, and gives it its name. The caller syncs the directory. */
    static void finishFile(Path file) throws IOException {
        try {
            if (!Files.exists(file)) {
                PrivateFiles.forcePath(getPartialPath(file));
                Files.move(getPartialPath(file), file, StandardCopyOption.ATOMIC_MOVE);
            }
        } catch (NoSuchFileException exception) {
            // Another writer may have finished the file.
            if (!Files.exists(file)) {
                throw exception;
            }
        }
    }

    /** Returns the parts from {@code partIndex} on, which must not be below the next index. */
    RunPage readPage(int partIndex) throws IOException {
        List<byte[]> parts = new ArrayList<>();
        for (long byteCount = 0; byteCount < RunPage.MAX_BYTES && !isComplete(); ) {
            if (verifier != null && verifier.getNextPartIndex() < partIndex) {
                offset += PART_HEADER_BYTES
                        + (long) ByteBuffer.wrap(requireIntact(readBytes(offset, Integer.BYTES)))
                                .getInt(0);
                verifier.skipNextPart();
                continue;
            }
            byte[] part = requireIntact(readPart());
            if (getNextPartIndex() > partIndex) {
                parts.add(part);
                byteCount += part.length;
            }
        }
        return new RunPage(
                Availability.AVAILABLE, CheckpointId.INITIAL, CheckpointId.INITIAL, runId, directoryBytes, parts);
    }

    private <T> T requireIntact(@Nullable T value) {
        if (value == null) {
            throw new StartupException("%s is damaged in the part at offset=%d".formatted(file, offset));
        }
        return value;
    }

    /** Returns null if the next part is damaged or incomplete. */
    private byte @Nullable [] readPart() throws IOException {
        int headerBytes = getHeaderBytes();
        byte[] header = readBytes(offset, headerBytes);
        if (header == null) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(header);
        directoryBytes = verifier == null ? fields.getInt() : directoryBytes;
        byte[] frame = readBytes(offset + headerBytes, fields.getInt());
        int partBytes = fields.getInt();
        if (frame == null || partBytes < 0 || partBytes > MAX_PART_BYTES) {
            return null;
        }
        try {
            byte[] part = Compression.decompressBytes(frame, 0, partBytes);
            verifyPart(part);
            offset += headerBytes + (long) frame.length;
            return part;
        } catch (StoreException | MalformedBytesException corruption) {
            return null;
        }
    }

    private int getHeaderBytes() {
        return PART_HEADER_BYTES + (verifier == null ? Integer.BYTES : 0);
    }

    private void verifyPart(byte[] part) {
        if (verifier == null) {
            verifier = new PartVerifier(RunParts.getSalt(runId), part, directoryBytes);
        } else {
            verifier.verifyNextPart(part);
        }
    }

    private byte @Nullable [] readBytes(long position, int length) throws IOException {
        return length > MAX_PART_BYTES ? null : FileRanges.readRange(channel, position, length);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
