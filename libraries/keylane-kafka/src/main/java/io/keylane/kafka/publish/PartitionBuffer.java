package io.keylane.kafka.publish;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/** The unconfirmed records of one partition, from which it cuts batches in Kafka's format version 2. */
final class PartitionBuffer {
    private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    private static final byte[] EMPTY_HEADER = new byte[HEADER_BYTES];

    /** A record's length, attributes, timestamp delta and offset delta. */
    private static final int MAX_RECORD_PREFIX_BYTES = 12;

    /** A buffer is released if it is larger than this multiple of a publication's bytes. */
    private static final int MAX_CAPACITY_FACTOR = 8;

    /** Is set in the length of a buffered record that starts with a timestamp of its own. */
    private static final int TIMESTAMP_FLAG = Integer.MIN_VALUE;

    /**
     * Consecutive records, in a buffer of their own.
     *
     * @param endPosition the bytes of all records that were ever appended, through this batch
     */
    record Batch(MemoryRecords bytes, int recordCount, int uncompressedBytes, long endPosition) {}

    private final Compression compression;
    private int maxBatchBytes;

    /** Each record is a 4-byte length, then its key, value and headers in Kafka's format. */
    private ByteWriter records = new ByteWriter();

    private ByteWriter batchBytes = new ByteWriter();
    /** The bytes that were appended before the start of {@code records}. */
    private long basePosition;

    private int removedBytes;
    private int batchStart;

    // Of the batch that was framed last.
    private long baseTimestamp;
    private long maxTimestamp;

    PartitionBuffer(ProducerSettings settings) {
        compression = settings.compression();
        maxBatchBytes = settings.maxBatchBytes();
    }

    void appendRecord(OutputRecord record) {
        int start = records.getSize();
        records.writeInt(0);
        int flags = 0;
        if (record.timestamp != RecordBatch.NO_TIMESTAMP) {
            flags = TIMESTAMP_FLAG;
            records.writeLong(record.timestamp);
        }
        writeField(record.array, record.keyOffset, record.keyLength);
        writeField(record.array, record.valueOffset, record.valueLength);
        records.writeSignedVarLong(record.headers.size());
        for (int index = 0; index < record.headers.size(); index++) {
            Header header = record.headers.get(index);
            byte[] name = header.key().getBytes(StandardCharsets.UTF_8);
            writeField(name, 0, name.length);
            if (header.value() == null) {
                records.writeSignedVarLong(OutputRecord.NULL_LENGTH);
            } else {
                writeField(header.value(), 0, header.value().length);
            }
        }
        ByteBuffer.wrap(records.getArray()).putInt(start, flags | (records.getSize() - start - Integer.BYTES));
    }

    /** Returns the next batch. There must be an unsent record. */
    Batch buildBatch(ProducerIdAndEpoch producer, boolean isTransactional, int sequence, long timestamp) {
        ByteReader unsent = new ByteReader(records.getArray(), batchStart, getUnsentBytes());
        int batchRecordCount = frameRecords(unsent, timestamp);
        ByteBuffer buffer = compression.type() == CompressionType.NONE
                ? ByteBuffer.wrap(batchBytes.toByteArray())
                : compressRecords();
        DefaultRecordBatch.writeHeader(
                buffer,
                /* baseOffset= */ 0,
                /* lastOffsetDelta= */ batchRecordCount - 1,
                buffer.limit(),
                RecordBatch.MAGIC_VALUE_V2,
                compression.type(),
                TimestampType.CREATE_TIME,
                baseTimestamp,
                maxTimestamp,
                producer.producerId,
                producer.epoch,
                sequence,
                isTransactional,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                batchRecordCount);
        return new Batch(
                MemoryRecords.readableRecords(buffer.position(0)),
                batchRecordCount,
                batchBytes.getSize(),
                basePosition + unsent.getPosition());
    }

    int getUnsentBytes() {
        return records.getSize() - batchStart;
    }

    int getRetainedBytes() {
        return records.getSize() - removedBytes;
    }

    boolean hasFullBatch() {
        return getUnsentBytes() >= maxBatchBytes;
    }

    /** Lets the next batch follow {@code batch}. */
    void advanceBatch(Batch batch) {
        batchStart = (int) (batch.endPosition - basePosition);
    }

    /** Halves the size limit after the broker has refused {@code batch}. Returns false if it has only one record. */
    boolean splitBatch(Batch batch) {
        maxBatchBytes = Math.min(maxBatchBytes, batch.uncompressedBytes / 2);
        return batch.recordCount > 1;
    }

    /** Removes the records through {@code batch}. */
    void removeThrough(Batch batch) {
        removedBytes = (int) (batch.endPosition - basePosition);
        releaseRemovedBytes();
    }

    /** Removes up to {@code recordCount} records. The next batch starts with the first remaining record. */
    void removeRecords(long recordCount) {
        ByteBuffer lengths = ByteBuffer.wrap(records.getArray());
        for (long count = 0; count < recordCount && removedBytes < records.getSize(); count++) {
            removedBytes += Integer.BYTES + (lengths.getInt(removedBytes) & ~TIMESTAMP_FLAG);
        }
        batchStart = removedBytes;
        releaseRemovedBytes();
    }

    private void releaseRemovedBytes() {
        int keptBytes = records.getSize() - removedBytes;
        if (removedBytes > keptBytes) {
            byte[] array = records.getArray();
            if (array.length / MAX_CAPACITY_FACTOR > Math.max(records.getSize(), HEADER_BYTES)) {
                records = new ByteWriter();
                batchBytes = new ByteWriter();
            }
            records.truncate(0);
            records.writeBytes(array, removedBytes, keptBytes);
            basePosition += removedBytes;
            batchStart -= removedBytes;
            removedBytes = 0;
        }
    }

    private void writeField(byte[] array, int offset, int length) {
        records.writeSignedVarLong(length);
        if (length > 0) {
            records.writeBytes(array, offset, length);
        }
    }

    /** Writes at least one record of {@code unsent} behind an empty batch header, and returns their number. */
    private int frameRecords(ByteReader unsent, long defaultTimestamp) {
        batchBytes.truncate(0);
        batchBytes.writeBytes(EMPTY_HEADER);
        ByteBuffer lengths = ByteBuffer.wrap(records.getArray());
        int recordCount = 0;
        while (unsent.getRemainingBytes() > 0) {
            int flaggedLength = lengths.getInt(unsent.getPosition());
            int length = flaggedLength & ~TIMESTAMP_FLAG;
            if (recordCount > 0 && length > maxBatchBytes - batchBytes.getSize() - MAX_RECORD_PREFIX_BYTES) {
                break;
            }
            unsent.skipBytes(Integer.BYTES);
            long timestamp = defaultTimestamp;
            if (length != flaggedLength) {
                timestamp = unsent.readLong();
                length -= Long.BYTES;
            }
            baseTimestamp = recordCount == 0 ? timestamp : baseTimestamp;
            maxTimestamp = recordCount == 0 ? timestamp : Math.max(maxTimestamp, timestamp);
            long timestampDelta = timestamp - baseTimestamp;
            batchBytes.writeSignedVarLong(
                    1L + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(recordCount) + length);
            batchBytes.writeByte(0); // Attributes.
            batchBytes.writeSignedVarLong(timestampDelta);
            batchBytes.writeSignedVarLong(recordCount++);
            batchBytes.writeBytes(records.getArray(), unsent.skipBytes(length), length);
        }
        return recordCount;
    }

    private ByteBuffer compressRecords() {
        var output = new ByteBufferOutputStream(HEADER_BYTES + batchBytes.getSize() / 2);
        output.position(HEADER_BYTES);
        try (OutputStream stream = compression.wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
            stream.write(batchBytes.getArray(), HEADER_BYTES, batchBytes.getSize() - HEADER_BYTES);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.buffer().flip();
    }
}
