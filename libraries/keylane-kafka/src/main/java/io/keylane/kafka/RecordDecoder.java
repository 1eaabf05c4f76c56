package io.keylane.kafka;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.kafka.client.BatchProducer;
import io.keylane.kafka.client.OutputRecord;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.common.header.internals.RecordHeader;

/** Reads what {@link KafkaRecordWriter} stored. Not thread-safe. */
final class RecordDecoder {
    private final OutputRecord record = new OutputRecord();

    // Consecutive records of a topic share one String.
    private byte[] topicBytes = new byte[0];
    private String topic = "";

    void appendRecord(ByteReader reader, BatchProducer producer) {
        byte version = reader.readByte();
        if (version != KafkaRecordWriter.FORMAT_VERSION) {
            throw new MalformedBytesException("Stored Kafka record has formatVersion=%d, expected %d"
                    .formatted(version, KafkaRecordWriter.FORMAT_VERSION));
        }
        readTopic(reader);
        record.resetRecord(reader.getArray());
        while (reader.getRemainingBytes() > 0) {
            byte tag = reader.readByte();
            int length = reader.readVarInt();
            switch (tag) {
                case KafkaRecordWriter.KEY_TAG -> record.setKey(reader.skipBytes(length), length);
                case KafkaRecordWriter.VALUE_TAG -> record.setValue(reader.skipBytes(length), length);
                case KafkaRecordWriter.HEADER_TAG ->
                    record.addHeader(new RecordHeader(reader.readUtf8(length), reader.readSizedBytes()));
                default -> throw new MalformedBytesException("Stored Kafka record has an unknown tag=" + tag);
            }
        }
        producer.appendRecord(topic, record);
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
