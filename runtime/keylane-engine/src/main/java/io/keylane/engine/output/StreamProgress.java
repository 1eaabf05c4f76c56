package io.keylane.engine.output;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.zip.CRC32C;

/**
 * How far an output stream is published: all records before record {@code recordIndex} of {@code epoch}.
 *
 * <pre>
 * version (1 byte), attempt (4), epoch (8), record index (8), CRC-32C of the preceding bytes (4); big-endian
 * </pre>
 *
 * @param attempt the attempt that produced the records, which may differ from the one that published them
 */
public record StreamProgress(int attempt, long epoch, long recordIndex) {
    private static final int VERSION = 1;
    private static final int CHECKED_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES;

    /** @throws ConnectorException if {@code bytes} are not a progress record of this version */
    public static StreamProgress decodeProgress(byte[] bytes) {
        if (bytes.length != CHECKED_BYTES + Integer.BYTES
                || bytes[0] != VERSION
                || new ByteReader(bytes, CHECKED_BYTES, Integer.BYTES).readInt() != computeChecksum(bytes)) {
            throw new ConnectorException("An output progress record of length=%d is corrupt or not of version=%d"
                    .formatted(bytes.length, VERSION));
        }
        ByteReader reader = new ByteReader(bytes, 1, CHECKED_BYTES - 1);
        return new StreamProgress(reader.readInt(), reader.readLong(), reader.readLong());
    }

    public byte[] encodeProgress() {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(VERSION);
        writer.writeInt(attempt);
        writer.writeLong(epoch);
        writer.writeLong(recordIndex);
        writer.writeInt(computeChecksum(writer.getArray()));
        return writer.toByteArray();
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, CHECKED_BYTES);
        return (int) checksum.getValue();
    }
}
