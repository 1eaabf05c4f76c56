package io.keylane.engine.output;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * How far an output stream is published: all records before record {@code recordIndex} of {@code epoch}.
 *
 * <pre>
 * version (1 byte), attempt (4), epoch (8), record index (8), stream count (4),
 * only in version 3: destination index (4) and count (4), CRC-32C of the preceding bytes (4); big-endian
 * </pre>
 *
 * @param attempt the attempt that produced the records, which may differ from the one that published them
 * @param streamCount in a start marker, the streams that the job has had; otherwise, and in version 1, which lacks it, 0
 */
public record StreamProgress(int attempt, long epoch, long recordIndex, int streamCount, DestinationTag tag) {
    /** A restore has continued the stream. A worker that finds this attempt stops the job. */
    public static final int RETIRED_ATTEMPT = Integer.MAX_VALUE;

    /** A restore has continued a job that had no stream yet. That job stops only if it writes the same output. */
    public static final int RESERVED_ATTEMPT = RETIRED_ATTEMPT - 1;

    private static final int VERSION = 3;
    private static final int UNTAGGED_VERSION = 2;
    private static final int VERSION_1_CHECKED_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES;

    public StreamProgress(int attempt, long epoch, long recordIndex) {
        this(attempt, epoch, recordIndex, 0);
    }

    public StreamProgress(int attempt, long epoch, long recordIndex, int streamCount) {
        this(attempt, epoch, recordIndex, streamCount, DestinationTag.SINGLE);
    }

    /** Returns another progress of the same attempt and destination. */
    StreamProgress withPosition(long newEpoch, long newRecordIndex) {
        return new StreamProgress(attempt, newEpoch, newRecordIndex, 0, tag);
    }

    /** @throws ConnectorException if {@code bytes} are not a progress record of a known version */
    public static StreamProgress decodeProgress(byte[] bytes) {
        int version = bytes.length == 0 ? 0 : bytes[0];
        int checkedBytes = VERSION_1_CHECKED_BYTES + (version == 1 ? 0 : version == VERSION ? 3 : 1) * Integer.BYTES;
        if (bytes.length != checkedBytes + Integer.BYTES
                || version < 1
                || version > VERSION
                || new ByteReader(bytes, checkedBytes, Integer.BYTES).readInt()
                        != computeChecksum(bytes, checkedBytes)) {
            throw new ConnectorException("An output progress record of length=%d is corrupt or not of version=1 to %d"
                    .formatted(bytes.length, VERSION));
        }
        ByteReader reader = new ByteReader(bytes, 1, checkedBytes - 1);
        return new StreamProgress(
                reader.readInt(),
                reader.readLong(),
                reader.readLong(),
                version == 1 ? 0 : reader.readInt(),
                version == VERSION ? new DestinationTag(reader.readInt(), reader.readInt()) : DestinationTag.SINGLE);
    }

    /** Returns the record index with which a marker names the restored job. */
    public static long toMarkerIndex(String instanceId) {
        return UUID.fromString(instanceId).getLeastSignificantBits();
    }

    /** Returns the last epoch of which any record may be published. It does not apply to the marker of a restore. */
    public long getLastPublishedEpoch() {
        return recordIndex > 0 ? epoch : epoch - 1;
    }

    public byte[] encodeProgress() {
        ByteWriter writer = new ByteWriter();
        boolean isTagged = !tag.equals(DestinationTag.SINGLE);
        writer.writeByte(isTagged ? VERSION : UNTAGGED_VERSION);
        writer.writeInt(attempt);
        writer.writeLong(epoch);
        writer.writeLong(recordIndex);
        writer.writeInt(streamCount);
        if (isTagged) {
            writer.writeInt(tag.index());
            writer.writeInt(tag.destinationCount());
        }
        writer.writeInt(computeChecksum(writer.getArray(), writer.getSize()));
        return writer.toByteArray();
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
