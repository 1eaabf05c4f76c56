package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The last committed transaction of a stream. Its file holds a version byte, these fields and a CRC-32C.
 *
 * @param sequenceNumber counts the stream's transactions, from 1
 * @param files the staged files that the transaction publishes
 * @param partName the name of each of them in its subdirectory; version 1 lacks it
 */
record CommitRecord(long sequenceNumber, byte[] progress, List<StagedFile> files, String partName) {
    private static final byte VERSION = 2;
    private static final Serializer<CommitRecord> SERIALIZER = Serializers.forStrictRecord(CommitRecord.class);

    /** A file in the owner's directory, and the subdirectory of the output that receives it. */
    record StagedFile(String name, String subdirectory) {}

    record Version1(long sequenceNumber, byte[] progress, List<StagedFile> files) {}

    /** Returns null if {@code file} is missing from its directory. */
    static @Nullable CommitRecord readFile(Path file, PartNames names) throws IOException {
        if (!DurableFiles.listDirectory(file.resolveSibling("")).contains(file)) {
            return null;
        }
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length - Integer.BYTES;
        if (length < 1
                || (bytes[0] != 1 && bytes[0] != VERSION)
                || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
            throw new ConnectorException(
                    "The commit record %s is corrupt or not of version=1 to %d".formatted(file, VERSION));
        }
        var reader = new ByteReader(bytes, 1, length - 1);
        if (bytes[0] == VERSION) {
            return SERIALIZER.read(reader);
        }
        Version1 commit = Serializers.forStrictRecord(Version1.class).read(reader);
        return new CommitRecord(
                commit.sequenceNumber, commit.progress, commit.files, names.createVersion1Name(commit.sequenceNumber));
    }

    ByteWriter encodeRecord() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(VERSION);
        SERIALIZER.write(this, writer);
        writer.writeInt(computeChecksum(writer.getArray(), writer.getSize()));
        return writer;
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
