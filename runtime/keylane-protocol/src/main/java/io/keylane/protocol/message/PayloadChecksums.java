package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The end-to-end checksums of staged data. Its writer computes them, and storage nodes only verify and forward them. The
 * checksums of a frame or a log record would also cover bytes that had changed in one node's memory before.
 */
final class PayloadChecksums {
    private static final int SEGMENT_HEADER_BYTES = 3 * Integer.BYTES + 1;
    private static final int OUTBOX_HEADER_BYTES = Long.BYTES + Integer.BYTES + 1;
    private static final int POSITION_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

    private PayloadChecksums() {}

    static int computeForSegment(int shard, byte[] entries, byte[] outbox, int partIndex, boolean hasMoreParts) {
        ByteBuffer header = ByteBuffer.allocate(SEGMENT_HEADER_BYTES)
                .putInt(shard)
                .putInt(entries.length)
                .putInt(partIndex)
                .put((byte) (hasMoreParts ? 1 : 0));
        return computeChecksum(header.array(), entries, outbox);
    }

    static int computeForPosition(CheckpointId checkpoint, CheckpointId parent, long watermark) {
        ByteBuffer fields = ByteBuffer.allocate(POSITION_BYTES)
                .putInt(checkpoint.attempt())
                .putLong(checkpoint.epoch())
                .putInt(parent.attempt())
                .putLong(parent.epoch())
                .putLong(watermark);
        return computeChecksum(fields.array());
    }

    static int computeForOutbox(long epoch, byte[] bytes, int partIndex, boolean hasMoreParts) {
        ByteBuffer header = ByteBuffer.allocate(OUTBOX_HEADER_BYTES)
                .putLong(epoch)
                .putInt(partIndex)
                .put((byte) (hasMoreParts ? 1 : 0));
        return computeChecksum(header.array(), bytes);
    }

    private static int computeChecksum(byte[]... arrays) {
        CRC32C checksum = new CRC32C();
        for (byte[] array : arrays) {
            checksum.update(array);
        }
        return (int) checksum.getValue();
    }
}
