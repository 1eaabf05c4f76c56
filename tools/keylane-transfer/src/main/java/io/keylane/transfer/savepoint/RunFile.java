package io.keylane.transfer.savepoint;

import com.github.luben.zstd.util.ZstdVersion;
import io.keylane.api.serialization.MalformedBytesException;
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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one run of a savepoint. A file that a {@link RunFileWriter} has not finished has a suffix. Not thread-safe.
 *
 * <pre>
 * file: length of the run's directory (4 bytes), part*
 * part: frame length, original length (4 bytes each), a Zstandard frame with the bytes as the store has them
 * </pre>
 *
 * The parts' own checksums cover the run's id and their index, so an intact part in the wrong file or position is detected.
 */
final class RunFile implements Closeable {
    /** The machines of one savepoint must agree on this, because it determines the size of a file. */
    static final String COMPRESSOR_VERSION = ZstdVersion.VERSION;

    private static final int PART_HEADER_BYTES = 2 * Integer.BYTES;
    private static final String PARTIAL_SUFFIX = ".partial";
    private static final Pattern NAME_PATTERN =
            Pattern.compile("shard-\\d{5,}-[0-9a-f]{16}\\.run((\\.[0-9a-f-]+)?\\.partial)?");

    /** Far above the largest part. It keeps a damaged length from exhausting the heap. */
    private static final int MAX_PART_BYTES = 256 << 20;

    /** Verifies the parts of one run in their order. */
    static final class PartSequence {
        private final long runId;
        private @Nullable PartVerifier verifier;

        PartSequence(long runId) {
            this.runId = runId;
        }

        int getNextPartIndex() {
            return verifier == null ? 0 : verifier.getNextPartIndex();
        }

        boolean isComplete() {
            return verifier != null && verifier.isComplete();
        }

        int getHeaderBytes() {
            return PART_HEADER_BYTES + (verifier == null ? Integer.BYTES : 0);
        }

        void verifyPart(byte[] part, int directoryBytes) {
            if (verifier == null) {
                verifier = new PartVerifier(RunParts.getSalt(runId), part, directoryBytes);
            } else {
                verifier.verifyNextPart(part);
            }
        }
    }

    /** Receives the bytes of a part as the file has them. */
    interface PartVisitor {
        void visitPart(byte[] header, byte[] frame) throws IOException;
    }

    private record StoredPart(byte[] header, byte[] frame, byte[] content) {}

    private final Path file;
    private final FileRanges ranges;
    private final PartSequence sequence;
    private int directoryBytes;

    /** The end of the verified or skipped parts. */
    private long offset;

    private RunFile(Path file, long runId, FileRanges ranges) {
        this.file = file;
        this.sequence = new PartSequence(runId);
        this.ranges = ranges;
    }

    static Path getPath(Path directory, int shard, long runId) {
        return directory.resolve(String.format(Locale.ROOT, "shard-%05d-%016x.run", shard, runId));
    }

    static Path createPartialPath(Path file) {
        return file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + PARTIAL_SUFFIX);
    }

    static Path getFinalPath(Path partialFile) {
        return partialFile.resolveSibling(partialFile.getFileName().toString().replaceFirst("\\.run.*", ".run"));
    }

    static boolean isPartialFile(Path file) {
        return isRunFile(file) && file.toString().endsWith(PARTIAL_SUFFIX);
    }

    static boolean isRunFile(Path file) {
        return NAME_PATTERN.matcher(file.getFileName().toString()).matches();
    }

    static RunFile openForReading(Path file, long runId) throws IOException {
        return new RunFile(file, runId, FileRanges.openCached(file));
    }

    /** Passes all pages of {@code file}, as the disk has them, to {@code visitor}, each with the index of its first part. */
    static void readPages(Path file, long runId, ObjIntConsumer<RunPage> visitor) throws IOException {
        try (RunFile reader = new RunFile(file, runId, FileRanges.openDirect(file))) {
            while (!reader.isComplete()) {
                int partIndex = reader.getNextPartIndex();
                visitor.accept(reader.readPage(partIndex), partIndex);
            }
        }
    }

    /** Reads all of {@code file} from the disk, and returns whether its checksums match. */
    static boolean isIntact(Path file, long runId) throws IOException {
        try (RunFile reader = new RunFile(file, runId, FileRanges.openDirect(file))) {
            return reader.readIntactParts((header, frame) -> {}).isComplete();
        }
    }

    /** Visits the parts before the first damaged, unreadable or incomplete one. */
    PartSequence readIntactParts(PartVisitor visitor) throws IOException {
        while (!isComplete()) {
            StoredPart part;
            try {
                part = readPart();
            } catch (IOException unreadable) {
                break;
            }
            if (part == null) {
                break;
            }
            visitor.visitPart(part.header, part.frame);
        }
        return sequence;
    }

    int getNextPartIndex() {
        return sequence.getNextPartIndex();
    }

    boolean isComplete() {
        return sequence.isComplete();
    }

    /** Returns the parts from {@code partIndex} on, which must not be below the next index. */
    RunPage readPage(int partIndex) throws IOException {
        List<byte[]> parts = new ArrayList<>();
        for (long byteCount = 0; byteCount < RunPage.MAX_BYTES && !isComplete(); ) {
            PartVerifier verifier = sequence.verifier;
            if (verifier != null && verifier.getNextPartIndex() < partIndex) {
                offset += PART_HEADER_BYTES
                        + (long) ByteBuffer.wrap(requireIntact(readBytes(offset, Integer.BYTES)))
                                .getInt(0);
                verifier.skipNextPart();
                continue;
            }
            byte[] part = requireIntact(readPart()).content;
            if (getNextPartIndex() > partIndex) {
                parts.add(part);
                byteCount += part.length;
            }
        }
        return new RunPage(
                Availability.AVAILABLE,
                CheckpointId.INITIAL,
                CheckpointId.INITIAL,
                sequence.runId,
                directoryBytes,
                parts);
    }

    private <T> T requireIntact(@Nullable T value) {
        if (value == null) {
            throw new StartupException("%s is damaged in the part at offset=%d".formatted(file, offset));
        }
        return value;
    }

    /** Returns null if the next part is damaged or incomplete. */
    private @Nullable StoredPart readPart() throws IOException {
        int headerBytes = sequence.getHeaderBytes();
        byte[] header = readBytes(offset, headerBytes);
        if (header == null) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(header);
        directoryBytes = sequence.verifier == null ? fields.getInt() : directoryBytes;
        byte[] frame = readBytes(offset + headerBytes, fields.getInt());
        int partBytes = fields.getInt();
        if (frame == null || partBytes < 0 || partBytes > MAX_PART_BYTES) {
            return null;
        }
        try {
            byte[] part = Compression.decompressBytes(frame, 0, partBytes);
            sequence.verifyPart(part, directoryBytes);
            offset += headerBytes + (long) frame.length;
            return new StoredPart(header, frame, part);
        } catch (StoreException | MalformedBytesException corruption) {
            return null;
        }
    }

    private byte @Nullable [] readBytes(long position, int length) throws IOException {
        return length > MAX_PART_BYTES ? null : ranges.readRange(position, length);
    }

    @Override
    public void close() throws IOException {
        ranges.close();
    }
}
