package io.keylane.kafka;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.kafka.publish.OutputRecord;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Writes the parts of one Kafka record, in any order, directly into the checkpoint's buffer. It is valid during one call
 * of {@link KafkaEncoder#encodeRecord}.
 *
 * <p>The stored format is a version byte, the sized topic name, and then fields: a tag byte and sized bytes. A header
 * has its sized name before its sized value, if any. The last field is a tag and the partition, which version 1 lacks.
 */
public final class KafkaRecordWriter {
    static final byte FORMAT_VERSION = 2;
    static final byte KEY_TAG = 1;
    static final byte VALUE_TAG = 2;
    static final byte HEADER_TAG = 3;
    static final byte NULL_HEADER_TAG = 4;
    static final byte PARTITION_TAG = 5;
    static final byte TIMESTAMP_TAG = 6;

    /** Covers the bytes that Kafka's signed lengths may need beyond the stored tag and lengths of a header. */
    private static final int HEADER_OVERHEAD_BYTES = 1;

    private final ByteWriter output;
    private final int fieldsStart;
    private int headerCount;
    private long timestamp = RecordBatch.NO_TIMESTAMP;
    private int keyEnd;
    private int keyLength = OutputRecord.NULL_LENGTH;
    private @Nullable Object keyObject;
    private @Nullable Object valueObject;
    private int valueEnd;
    private int valueLength = OutputRecord.NULL_LENGTH;

    KafkaRecordWriter(byte[] topic, ByteWriter output) {
        this.output = output;
        output.writeByte(FORMAT_VERSION);
        output.writeSizedBytes(topic, 0, topic.length);
        fieldsStart = output.getSize();
    }

    /** Writes the key as UTF-8. */
    public void writeKey(String key) {
        writeKey(key, (text, writer) -> writer.writeUtf8(text));
    }

    public void writeKey(byte @Nullable [] key) {
        if (key != null) {
            writeKey(key, (bytes, writer) -> writer.writeBytes(bytes));
        }
    }

    /** Writes the bytes that {@code encoder}, such as {@code serializer::write}, appends for {@code key}. */
    public <K> void writeKey(K key, BiConsumer<? super K, ByteWriter> encoder) {
        output.writeByte(KEY_TAG);
        int start = output.beginSized();
        encoder.accept(key, output);
        keyLength = output.endSized(start);
        keyEnd = output.getSize();
        keyObject = key;
    }

    /** Writes the value as UTF-8. */
    public void writeValue(String value) {
        writeValue(value, (text, writer) -> writer.writeUtf8(text));
    }

    public void writeValue(byte @Nullable [] value) {
        if (value != null) {
            writeValue(value, (bytes, writer) -> writer.writeBytes(bytes));
        }
    }

    /** Writes the bytes that {@code encoder}, such as {@code serializer::write}, appends for {@code value}. */
    public <V> void writeValue(V value, BiConsumer<? super V, ByteWriter> encoder) {
        output.writeByte(VALUE_TAG);
        int start = output.beginLongSized();
        encoder.accept(value, output);
        valueLength = output.endLongSized(start);
        valueEnd = output.getSize();
        valueObject = value;
    }

    /** Adds a header whose value is UTF-8. */
    public void addHeader(String name, @Nullable String value) {
        addHeader(name, value == null ? null : value.getBytes(StandardCharsets.UTF_8));
    }

    public void addHeader(String name, byte @Nullable [] value) {
        headerCount++;
        output.writeByte(value == null ? NULL_HEADER_TAG : HEADER_TAG);
        output.writeString(name);
        if (value != null) {
            output.writeSizedBytes(value, 0, value.length);
        }
    }

    /**
     * Replaces the time of publication as the record's timestamp. The topic must have {@code message.timestamp.type=CreateTime} and no
     * {@code message.timestamp.before.max.ms}, because stored output may be published much later.
     *
     * @throws InvalidRecordException if {@code epochMillis} is negative
     */
    public void setTimestamp(long epochMillis) {
        if (epochMillis < 0) {
            throw new InvalidRecordException("The timestamp of a Kafka record must not be negative");
        }
        timestamp = epochMillis;
        output.writeByte(TIMESTAMP_TAG);
        output.writeVarLong(Long.BYTES);
        output.writeLong(epochMillis);
    }

    long getTimestamp() {
        return timestamp;
    }

    boolean hasKey() {
        return keyLength != OutputRecord.NULL_LENGTH;
    }

    /** Names the objects from which the written bytes were serialized. */
    void setObjects(@Nullable Object key, @Nullable Object value) {
        keyObject = key;
        valueObject = value;
    }

    int selectPartition(RecordPartitioner partitioner) {
        if (hasKey() && !partitioner.hasUserPartitioner()) {
            return partitioner.selectKeyPartition(Arrays.copyOfRange(output.getArray(), keyEnd - keyLength, keyEnd));
        }
        return partitioner.selectPartition(viewRecord(), keyObject, valueObject);
    }

    /** Returns a view of the key and the value, which is valid until the next write. */
    private OutputRecord viewRecord() {
        var record = new OutputRecord();
        record.resetRecord(output.getArray());
        record.setKey(keyEnd - keyLength, keyLength);
        record.setValue(valueEnd - valueLength, valueLength);
        return record;
    }

    /** Returns the size of the key, value and headers with their lengths. */
    long getRecordBytes() {
        return output.getSize() - fieldsStart + (long) headerCount * HEADER_OVERHEAD_BYTES;
    }

    void writePartition(int partition) {
        output.writeByte(PARTITION_TAG);
        output.writeVarLong(partition);
    }
}
