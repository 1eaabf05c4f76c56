package io.keylane.kafka;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.kafka.publish.OutputRecord;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.common.header.internals.RecordHeader;

/** Reads what {@link KafkaRecordWriter} stored. Not thread-safe. */
final class RecordDecoder {
    /** A record of format version 1 has no partition. */
    static final int NO_PARTITION = -1;

    private final OutputRecord record = new OutputRecord();

    // Consecutive records of a topic share one String.
    private byte[] topicBytes = new byte[0];
    private String topic = "";
    private int partition;

    /** Returns a view that is valid until the next call. */
    OutputRecord decodeRecord(ByteReader reader) {
        byte version = reader.readByte();
        if (version < 1 || version > KafkaRecordWriter.FORMAT_VERSION) {
            throw new MalformedBytesException("Stored Kafka record has formatVersion=%d, expected 1 to %d"
                    .formatted(version, KafkaRecordWriter.FORMAT_VERSION));
        }
        readTopic(reader);
        record.resetRecord(reader.getArray());
        partition = NO_PARTITION;
        while (reader.getRemainingBytes() > 0) {
            byte tag = reader.readByte();
            int number = reader.readVarInt();
            switch (tag) {
                case KafkaRecordWriter.KEY_TAG -> record.setKey(reader.skipBytes(number), number);
                case KafkaRecordWriter.VALUE_TAG -> record.setValue(reader.skipBytes(number), number);
                case KafkaRecordWriter.HEADER_TAG ->
                    record.addHeader(new RecordHeader(reader.readUtf8(number), reader.readSizedBytes()));
                case KafkaRecordWriter.NULL_HEADER_TAG ->
                    record.addHeader(new RecordHeader(reader.readUtf8(number), null));
                case KafkaRecordWriter.PARTITION_TAG -> partition = number;
                case KafkaRecordWriter.TIMESTAMP_TAG -> record.setTimestamp(reader.readLong());
                default -> throw new MalformedBytesException("Stored Kafka record has an unknown tag=" + tag);
            }
        }
        return record;
    }

    String getTopic() {
        return topic;
    }

    int getPartition() {
        return partition;
    }

    private void readTopic(ByteReader reader) {
        int length = reader.readVarInt();
        int start = reader.skipBytes(length);
        if (!Arrays.equals(topicBytes, 0, topicBytes.length, reader.getArray(), start, start + length)) {
            topicBytes = Arrays.copyOfRange(reader.getArray(), start, start + length);
            topic = new String(topicBytes, StandardCharsets.UTF_8);
        }
    }
}
