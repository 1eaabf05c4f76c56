package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.tagged.TaggedCodec;
import java.util.Arrays;
import java.util.SortedSet;

/**
 * What a recovery needs to continue a lane after one epoch. It starts the outbox of the lane's <b>first shard</b>, the lowest one of its first task:
 *
 * <pre>
 * 4 (1 byte), length (variable-width), this record with tagged fields, the outbox without it
 * </pre>
 *
 * The epochs of an attempt that precede the permission of lane commits have none. They are all {@link EpochKind#JOB_WIDE}.
 *
 * @param acknowledgment its {@code placementVersion} is 0
 * @param pendingJobWideEpochs the lane's {@link EpochKind#JOB_WIDE} epochs through this one that it did not know to be committed, ascending
 * @param lastOutputEpoch the lane's last epoch through this one that has output, or 0
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record CommitRecord(EpochAcknowledgment acknowledgment, long[] pendingJobWideEpochs, long lastOutputEpoch) {
    public static final int OUTBOX_FORMAT_VERSION = 4;

    /** The version and the length. */
    private static final int MAX_HEADER_BYTES = 6;

    private static final TaggedCodec<CommitRecord> CODEC = TaggedCodec.createForStorage(CommitRecord.class);

    /** Returns the last epoch through this one that the lane may have committed by itself, if Raft has committed {@code recordedEpoch}. */
    public long findAdoptableEpoch(long recordedEpoch) {
        return Arrays.stream(pendingJobWideEpochs)
                .filter(epoch -> epoch > recordedEpoch)
                .map(epoch -> epoch - 1)
                .findFirst()
                .orElse(acknowledgment.epoch());
    }

    public byte[] prependTo(byte[] outbox) {
        byte[] bytes = CODEC.toBytes(this);
        ByteWriter writer = new ByteWriter(bytes.length + outbox.length + Long.BYTES);
        writer.writeByte(OUTBOX_FORMAT_VERSION);
        writer.writeSizedBytes(bytes, 0, bytes.length);
        writer.writeBytes(outbox);
        return writer.toByteArray();
    }

    /** Returns the bytes of the record that starts {@code outbox}, or an empty array if it has none. */
    public static byte[] extractBytes(byte[] outbox) {
        return startsOutbox(outbox) ? new ByteReader(outbox, 1, outbox.length - 1).readSizedBytes() : new byte[0];
    }

    /** Returns whether {@link #extractBytes} needs more of an outbox than its {@code prefix}. */
    public static boolean needsMoreBytes(byte[] prefix) {
        if (prefix.length < MAX_HEADER_BYTES) {
            return true;
        }
        ByteReader reader = new ByteReader(prefix, 1, prefix.length - 1);
        return startsOutbox(prefix) && reader.readVarInt() > reader.getRemainingBytes();
    }

    /** Decodes a non-empty result of {@link #extractBytes}. */
    public static CommitRecord fromBytes(byte[] bytes) {
        return CODEC.fromBytes(bytes);
    }

    /** The inverse of {@link #prependTo}. An outbox without a record is returned unchanged. */
    public static byte[] removeFrom(byte[] outbox) {
        if (!startsOutbox(outbox)) {
            return outbox;
        }
        ByteReader reader = new ByteReader(outbox, 1, outbox.length - 1);
        reader.skipBytes(reader.readVarInt());
        return reader.readBytes(reader.getRemainingBytes());
    }

    static SortedSet<String> describeLayout() {
        return CODEC.describeLayout();
    }

    private static boolean startsOutbox(byte[] outbox) {
        return outbox.length > 0 && outbox[0] == OUTBOX_FORMAT_VERSION;
    }
}
