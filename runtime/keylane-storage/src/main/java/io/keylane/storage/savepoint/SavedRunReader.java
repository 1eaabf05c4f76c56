package io.keylane.storage.savepoint;

import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.Availability;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.storage.object.ByteRanges;
import io.keylane.storage.object.ObjectName;
import io.keylane.storage.object.ObjectPrefetcher;
import io.keylane.storage.object.ObjectStoreAccess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads and verifies one run in the format of {@link RunCodec}. Not thread-safe. */
public final class SavedRunReader implements Closeable {
    private record StoredPart(byte[] header, byte[] frame, byte[] content) {}

    private final String name;
    private final ByteRanges ranges;
    private final RunCodec codec;
    private int directoryBytes;

    /** The end of the verified or skipped parts. */
    private long offset;

    /** {@code name} is that of the file or object. {@code codec} must be at the first part. */
    public SavedRunReader(String name, ByteRanges ranges, RunCodec codec) {
        this.name = name;
        this.ranges = ranges;
        this.codec = codec;
    }

    public static SavedRunReader openObject(ObjectStoreAccess access, ObjectName name, long byteCount, RunCodec codec) {
        var prefetcher = new ObjectPrefetcher(access);
        prefetcher.setSequence(Map.of(name, byteCount));
        return new SavedRunReader(name.toString(), prefetcher.openObject(name), codec);
    }

    /** Passes on the parts before the first damaged, unreadable or incomplete one. */
    public void copyIntactParts(RunCodec.PartSink sink) throws IOException {
        while (!isComplete()) {
            StoredPart part;
            try {
                part = readPart();
            } catch (IOException unreadable) {
                return;
            }
            if (part == null) {
                return;
            }
            sink.writePart(part.header, part.frame);
        }
    }

    /** Passes all pages to {@code visitor}, each with the index of its first part. */
    public void readPages(ObjIntConsumer<RunPage> visitor) throws IOException {
        while (!isComplete()) {
            int partIndex = getNextPartIndex();
            visitor.accept(readPage(partIndex), partIndex);
        }
    }

    int getNextPartIndex() {
        return codec.getNextPartIndex();
    }

    public boolean isComplete() {
        return codec.isComplete();
    }

    /** Returns the parts from {@code partIndex} on, which must not be below the next index. */
    public RunPage readPage(int partIndex) throws IOException {
        List<byte[]> parts = new ArrayList<>();
        for (long byteCount = 0; byteCount < RunPage.MAX_BYTES && !isComplete(); ) {
            if (getNextPartIndex() > 0 && getNextPartIndex() < partIndex) {
                offset += RunCodec.PART_HEADER_BYTES
                        + (long) ByteBuffer.wrap(requireIntact(readBytes(offset, Integer.BYTES)))
                                .getInt(0);
                codec.skipPart();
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
                codec.getRunId(),
                directoryBytes,
                parts);
    }

    /** Returns the number of stored bytes that precede the next part. */
    public long getOffset() {
        return offset;
    }

    private <T> T requireIntact(@Nullable T value) {
        if (value == null) {
            throw new StartupException("%s is damaged in the part at offset=%d".formatted(name, offset));
        }
        return value;
    }

    /** Returns null if the next part is damaged or incomplete. */
    private @Nullable StoredPart readPart() throws IOException {
        int headerBytes = codec.getHeaderBytes();
        byte[] header = readBytes(offset, headerBytes);
        if (header == null) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(header);
        directoryBytes = getNextPartIndex() == 0 ? fields.getInt() : directoryBytes;
        byte[] frame = readBytes(offset + headerBytes, fields.getInt());
        if (frame == null) {
            return null;
        }
        byte[] part = codec.decodePart(frame, fields.getInt(), directoryBytes);
        if (part == null) {
            return null;
        }
        offset += headerBytes + (long) frame.length;
        return new StoredPart(header, frame, part);
    }

    private byte @Nullable [] readBytes(long position, int length) throws IOException {
        return length > RunCodec.MAX_PART_BYTES ? null : ranges.readRange(position, length);
    }

    @Override
    public void close() throws IOException {
        ranges.close();
    }
}
