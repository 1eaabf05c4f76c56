package io.keylane.storage.log;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * The format of log records. A file is a sequence of them.
 *
 * <pre>
 * header:  payload length, CRC-32C of the payload, CRC-32C of the header (4 bytes each)
 * payload: format version, record type (1 byte each), fields (variable-width numbers), padding
 * </pre>
 *
 * Version 2 has the writer's checksum after each segment, each outbox and the position of a batch, and a part index for each
 * segment and outbox. The content of version 1 gets its checksums when it is read. Version 3 ends a batch with the kind of its epoch, and
 * is written only if that is not {@link EpochKind#JOB_WIDE}.
 *
 * <p>The header's checksum also covers the file name and the record's offset. So recovery can search for the next record
 * after a damaged one, and misplaced or stale disk blocks are never taken for records.
 */
final class LogCodec {
    static final int HEADER_BYTES = 12;

    private static final int FIRST_FORMAT_VERSION = 1;
    private static final int FORMAT_VERSION = 2;
    private static final int LANE_FORMAT_VERSION = 3;
    private static final int LANE_KIND = 1;
    private static final int CUT_KIND = 2;
    private static final int SEGMENTS_TYPE = 1;
    private static final int JOB_STATE_TYPE = 2;
    private static final int OUTBOXES_TYPE = 3;

    private LogCodec() {}

    /** Appends the record for {@code fileOffset}, padded to end at a multiple of {@code alignment}, and returns its length. */
    static int writeRecord(ByteWriter writer, LogRecord record, String fileName, long fileOffset, int alignment) {
        int start = writer.getSize();
        writer.writeBytes(new byte[HEADER_BYTES]);
        boolean isLaneEpoch = record instanceof LogRecord.Segments segments
                && segments.batch().kind() != EpochKind.JOB_WIDE;
        writer.writeByte(isLaneEpoch ? LANE_FORMAT_VERSION : FORMAT_VERSION);
        writeFields(writer, record);
        writer.writeBytes(new byte[Math.floorMod(-(fileOffset + writer.getSize() - start), alignment)]);
        int payloadLength = writer.getSize() - start - HEADER_BYTES;
        int payloadChecksum = computeChecksum(writer.getArray(), start + HEADER_BYTES, payloadLength);
        ByteBuffer.wrap(writer.getArray(), start, HEADER_BYTES)
                .putInt(payloadLength)
                .putInt(payloadChecksum)
                .putInt(computeHeaderChecksum(payloadLength, payloadChecksum, fileName, fileOffset));
        return HEADER_BYTES + payloadLength;
    }

    /** Returns the length of the intact record at index {@code start}, or -1 if there is none. */
    static int findRecordLength(byte[] bytes, int start, String fileName, long fileOffset) {
        if (bytes.length - start <= HEADER_BYTES) {
            return -1;
        }
        int length = readRecordLength(bytes, start, bytes.length - start, fileName, fileOffset);
        boolean isIntact = length > 0
                && ByteBuffer.wrap(bytes).getInt(start + Integer.BYTES)
                        == computeChecksum(bytes, start + HEADER_BYTES, length - HEADER_BYTES);
        return isIntact ? length : -1;
    }

    /** Returns the record length in the header at index {@code start}, or -1 if that is damaged or exceeds {@code maxLength}. */
    static int readRecordLength(byte[] bytes, int start, long maxLength, String fileName, long fileOffset) {
        ByteReader header = new ByteReader(bytes, start, HEADER_BYTES);
        int payloadLength = header.readInt();
        int payloadChecksum = header.readInt();
        boolean isIntact = payloadLength > 0
                && payloadLength <= maxLength - HEADER_BYTES
                && header.readInt() == computeHeaderChecksum(payloadLength, payloadChecksum, fileName, fileOffset);
        return isIntact ? HEADER_BYTES + payloadLength : -1;
    }

    /** Decodes an intact record. Throws {@link MalformedBytesException} if another format version wrote it. */
    static LogRecord readRecord(byte[] bytes, int start, int length) {
        ByteReader reader = new ByteReader(bytes, start + HEADER_BYTES, length - HEADER_BYTES);
        int version = reader.readByte();
        if (version < FIRST_FORMAT_VERSION || version > LANE_FORMAT_VERSION) {
            throw new MalformedBytesException("Cannot read a log record with formatVersion=%d: expected %d to %d"
                    .formatted(version, FIRST_FORMAT_VERSION, LANE_FORMAT_VERSION));
        }
        int type = reader.readByte();
        return switch (type) {
            case SEGMENTS_TYPE -> new LogRecord.Segments(readBatch(reader, version));
            case JOB_STATE_TYPE ->
                new LogRecord.JobState(
                        reader.readVarInt(),
                        reader.readVarInt(),
                        new JobProgress(readList(reader, () -> readCheckpoint(reader)), reader.readVarLong()));
            case OUTBOXES_TYPE -> new LogRecord.Outboxes(readList(reader, () -> readRange(reader, version)));
            default -> throw new MalformedBytesException("Cannot read a log record of unknown type=" + type);
        };
    }

    private static void writeFields(ByteWriter writer, LogRecord record) {
        if (record instanceof LogRecord.Segments segments) {
            SegmentBatch batch = segments.batch();
            writer.writeByte(SEGMENTS_TYPE);
            writeCheckpoint(writer, batch.checkpoint());
            writeCheckpoint(writer, batch.parent());
            writer.writeSignedVarLong(batch.watermark());
            writeList(writer, batch.segments(), segment -> writeSegment(writer, segment));
            writer.writeInt(batch.positionChecksum());
            if (batch.kind() != EpochKind.JOB_WIDE) {
                writer.writeByte(batch.kind() == EpochKind.CUT ? CUT_KIND : LANE_KIND);
            }
        } else if (record instanceof LogRecord.JobState state) {
            writer.writeByte(JOB_STATE_TYPE);
            writer.writeVarLong(state.highestAttempt());
            writer.writeVarLong(state.placementVersion());
            writeList(writer, state.progress().commits(), commit -> writeCheckpoint(writer, commit));
            writer.writeVarLong(state.progress().publishedEpoch());
        } else {
            writer.writeByte(OUTBOXES_TYPE);
            writeList(writer, ((LogRecord.Outboxes) record).ranges(), range -> writeRange(writer, range));
        }
    }

    private static void writeSegment(ByteWriter writer, Segment segment) {
        writer.writeVarLong(segment.shard());
        writer.writeSizedBytes(segment.entries(), 0, segment.entries().length);
        writer.writeSizedBytes(segment.outbox(), 0, segment.outbox().length);
        writePartField(writer, segment.partIndex(), segment.hasMoreParts());
        writer.writeInt(segment.checksum());
    }

    private static void writePartField(ByteWriter writer, int partIndex, boolean hasMoreParts) {
        writer.writeVarLong(2L * partIndex + (hasMoreParts ? 1 : 0));
    }

    private static SegmentBatch readBatch(ByteReader reader, int version) {
        CheckpointId checkpoint = readCheckpoint(reader);
        CheckpointId parent = readCheckpoint(reader);
        long watermark = reader.readSignedVarLong();
        List<Segment> segments = readList(reader, () -> readSegment(reader, version));
        return version == FIRST_FORMAT_VERSION
                ? new SegmentBatch(checkpoint, parent, watermark, segments)
                : new SegmentBatch(
                        checkpoint, parent, watermark, segments, reader.readInt(), readKind(reader, version));
    }

    private static EpochKind readKind(ByteReader reader, int version) {
        if (version < LANE_FORMAT_VERSION) {
            return EpochKind.JOB_WIDE;
        }
        int kind = reader.readByte();
        return switch (kind) {
            case LANE_KIND -> EpochKind.LANE;
            case CUT_KIND -> EpochKind.CUT;
            default -> throw new MalformedBytesException("Cannot read a log record with unknown epochKind=" + kind);
        };
    }

    private static Segment readSegment(ByteReader reader, int version) {
        int shard = reader.readVarInt();
        byte[] entries = reader.readSizedBytes();
        byte[] outbox = reader.readSizedBytes();
        if (version == FIRST_FORMAT_VERSION) {
            return new Segment(shard, entries, outbox);
        }
        long partField = reader.readVarLong();
        return new Segment(shard, entries, outbox, (int) (partField / 2), partField % 2 != 0, reader.readInt());
    }

    private static Outbox readOutbox(ByteReader reader, int version) {
        long epoch = reader.readVarLong();
        byte[] bytes = reader.readSizedBytes();
        if (version == FIRST_FORMAT_VERSION) {
            return new Outbox(epoch, bytes);
        }
        long partField = reader.readVarLong();
        return new Outbox(epoch, bytes, reader.readInt(), (int) (partField / 2), partField % 2 != 0);
    }

    private static void writeRange(ByteWriter writer, OutboxRange range) {
        writer.writeVarLong(range.shard());
        writeCheckpoint(writer, range.position());
        writer.writeVarLong(range.afterEpoch());
        writer.writeVarLong(range.throughEpoch());
        writeList(writer, range.outboxes(), outbox -> {
            writer.writeVarLong(outbox.epoch());
            writer.writeSizedBytes(outbox.bytes(), 0, outbox.bytes().length);
            writePartField(writer, outbox.partIndex(), outbox.hasMoreParts());
            writer.writeInt(outbox.checksum());
        });
    }

    private static OutboxRange readRange(ByteReader reader, int version) {
        return new OutboxRange(
                reader.readVarInt(),
                readCheckpoint(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                readList(reader, () -> readOutbox(reader, version)));
    }

    private static void writeCheckpoint(ByteWriter writer, CheckpointId checkpoint) {
        writer.writeVarLong(checkpoint.attempt());
        writer.writeVarLong(checkpoint.epoch());
    }

    private static CheckpointId readCheckpoint(ByteReader reader) {
        return new CheckpointId(reader.readVarInt(), reader.readVarLong());
    }

    private static <T> void writeList(ByteWriter writer, List<T> elements, Consumer<T> elementWriter) {
        writer.writeVarLong(elements.size());
        elements.forEach(elementWriter);
    }

    private static <T> List<T> readList(ByteReader reader, Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int count = reader.readVarInt(); count > 0; count--) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    private static int computeHeaderChecksum(int payloadLength, int payloadChecksum, String fileName, long fileOffset) {
        ByteWriter fields = new ByteWriter();
        fields.writeInt(payloadLength);
        fields.writeInt(payloadChecksum);
        fields.writeLong(fileOffset);
        fields.writeUtf8(fileName);
        return computeChecksum(fields.getArray(), 0, fields.getSize());
    }

    private static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
