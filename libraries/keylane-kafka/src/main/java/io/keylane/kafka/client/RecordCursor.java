package io.keylane.kafka.client;

import io.keylane.api.serialization.ByteReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes fetched records on the thread that processes them, so that each is still in the CPU's cache then. Batches are
 * decompressed through a small window, which grows only for a larger record. Not thread-safe.
 */
public final class RecordCursor implements AutoCloseable {
    private static final int WINDOW_BYTES = 16 << 10;
    private static final int MAX_LENGTH_BYTES = 5;
    private static final int RECORD_OVERHEAD_BYTES = 400;
    private static final int HEADER_OVERHEAD_BYTES = 100;

    private final BufferSupplier buffers = BufferSupplier.create();
    private final byte[] smallWindow = new byte[WINDOW_BYTES];
    private final ByteReader window = new ByteReader(smallWindow, 0, 0);
    private final ByteReader fields = new ByteReader(smallWindow, 0, 0);
    private Iterator<DefaultRecordBatch> batches = Collections.emptyIterator();
    private TopicPartition partition = new TopicPartition("", 0);
    private long startOffset;

    private InputStream input = InputStream.nullInputStream();
    private int remainingRecordCount;
    private long baseOffset;
    private long baseTimestamp;
    private TimestampType timestampType = TimestampType.CREATE_TIME;
    private Optional<Integer> leaderEpoch = Optional.empty();

    /** Returns about the heap that a decoded record needs. */
    public static long estimateBytes(ConsumerRecord<byte[], byte[]> record) {
        return estimateHeaderBytes(record)
                + RECORD_OVERHEAD_BYTES
                + record.serializedKeySize()
                + record.serializedValueSize();
    }

    public static long estimateHeaderBytes(ConsumerRecord<byte[], byte[]> record) {
        long byteCount = 0;
        for (Header header : record.headers()) {
            byteCount += HEADER_OVERHEAD_BYTES + (header.value() == null ? 0 : header.value().length);
        }
        return byteCount;
    }

    /** The previous records must have been read to their end. */
    public void openRecords(FetchedRecords records) {
        batches = records.getBatches().iterator();
        partition = records.getPartition();
        startOffset = records.getStartOffset();
    }

    /** Returns the next record, or null after the last one. */
    public @Nullable ConsumerRecord<byte[], byte[]> readRecord() {
        while (remainingRecordCount > 0 || openNextBatch()) {
            remainingRecordCount--;
            fillWindow(MAX_LENGTH_BYTES);
            int length = readLength(window);
            fillWindow(length);
            fields.reset(window.getArray(), window.skipBytes(length), length);
            fields.readByte(); // Attributes.
            long timestampDelta = fields.readSignedVarLong();
            long offset = baseOffset + fields.readSignedVarLong();
            if (offset >= startOffset) {
                ConsumerRecord<byte[], byte[]> record = decodeRecord(
                        offset, baseTimestamp + (timestampType == TimestampType.CREATE_TIME ? timestampDelta : 0));
                releaseLargeWindow();
                return record;
            }
        }
        return null;
    }

    @Override
    public void close() {
        closeInput();
    }

    /** A large window has exactly one record, and the cursor may stay open long after it. */
    private void releaseLargeWindow() {
        if (window.getArray().length > WINDOW_BYTES) {
            window.reset(smallWindow, 0, 0);
            fields.reset(smallWindow, 0, 0);
        }
    }

    private boolean openNextBatch() {
        closeInput();
        while (batches.hasNext()) {
            DefaultRecordBatch batch = batches.next();
            remainingRecordCount = batch.countOrNull();
            if (remainingRecordCount > 0) {
                input = batch.recordInputStream(buffers);
                window.reset(smallWindow, 0, 0);
                baseOffset = batch.baseOffset();
                timestampType = batch.timestampType();
                baseTimestamp =
                        timestampType == TimestampType.CREATE_TIME ? batch.baseTimestamp() : batch.maxTimestamp();
                leaderEpoch = Optional.of(batch.partitionLeaderEpoch()).filter(epoch -> epoch >= 0);
                return true;
            }
        }
        return false;
    }

    private void closeInput() {
        try {
            input.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        input = InputStream.nullInputStream();
    }

    /** Afterwards the window has {@code byteCount} bytes, or the rest of the batch. */
    private void fillWindow(int byteCount) {
        int keptBytes = window.getRemainingBytes();
        if (keptBytes < byteCount) {
            byte[] array = byteCount > WINDOW_BYTES ? new byte[byteCount] : smallWindow;
            System.arraycopy(window.getArray(), window.getPosition(), array, 0, keptBytes);
            try {
                window.reset(array, 0, keptBytes + input.readNBytes(array, keptBytes, array.length - keptBytes));
            } catch (IOException exception) {
                throw new UncheckedIOException(
                        "Cannot decompress the batch at offset=%d of partition %s".formatted(baseOffset, partition),
                        exception);
            }
        }
    }

    private ConsumerRecord<byte[], byte[]> decodeRecord(long offset, long timestamp) {
        byte[] key = readField();
        byte[] value = readField();
        RecordHeaders headers = new RecordHeaders();
        for (int headerCount = readLength(fields); headerCount > 0; headerCount--) {
            headers.add(fields.readUtf8(readLength(fields)), readField());
        }
        return new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                offset,
                timestamp,
                timestampType,
                key == null ? ConsumerRecord.NULL_SIZE : key.length,
                value == null ? ConsumerRecord.NULL_SIZE : value.length,
                key,
                value,
                headers,
                leaderEpoch);
    }

    private byte @Nullable [] readField() {
        int length = readLength(fields);
        return length < 0 ? null : fields.readBytes(length);
    }

    private static int readLength(ByteReader reader) {
        return Math.toIntExact(reader.readSignedVarLong());
    }
}
