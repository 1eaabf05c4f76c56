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
 */
record CommitRecord(long sequenceNumber, byte[] progress, List<StagedFile> files) {
    private static final byte VERSION = 1;
    private static final Serializer<CommitRecord> SERIALIZER = Serializers.forStrictRecord(CommitRecord.class);

    /** A file in the owner's directory, and the subdirectory of the output that receives it. */
    record StagedFile(String name, String subdirectory) {}

    /** Returns null if {@code file} is missing from its directory. */
    static @Nullable CommitRecord readFile(Path file) throws IOException {
        if (!DurableFiles.listDirectory(file.resolveSibling("")).contains(file)) {
            return null;
        }
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length - Integer.BYTES;
        if (length < 1
                || bytes[0] != VERSION
                || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
            throw new ConnectorException(
                    "The commit record %s is corrupt or not of version=%d".formatted(file, VERSION));
        }
        return SERIALIZER.read(new ByteReader(bytes, 1, length - 1));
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
