package io.keylane.kafka;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/** Reads what {@link KafkaRecordWriter} stored. Not thread-safe. */
final class RecordDecoder {
    // The producer hashes the topic name several times per record, so consecutive records share one String.
    private byte[] topicBytes = new byte[0];
    private String topic = "";

    ProducerRecord<byte[], byte[]> decodeRecord(ByteReader reader) {
        byte version = reader.readByte();
        if (version != KafkaRecordWriter.FORMAT_VERSION) {
            throw new MalformedBytesException("Stored Kafka record has formatVersion=%d, expected %d"
                    .formatted(version, KafkaRecordWriter.FORMAT_VERSION));
        }
        readTopic(reader);
        byte[] key = null;
        byte[] value = null;
        List<Header> headers = null;
        while (reader.getRemainingBytes() > 0) {
            byte tag = reader.readByte();
            switch (tag) {
                case KafkaRecordWriter.KEY_TAG -> key = reader.readSizedBytes();
                case KafkaRecordWriter.VALUE_TAG -> value = reader.readSizedBytes();
                case KafkaRecordWriter.HEADER_TAG -> {
                    headers = headers == null ? new ArrayList<>() : headers;
                    headers.add(new RecordHeader(reader.readString(), reader.readSizedBytes()));
                }
                default -> throw new MalformedBytesException("Stored Kafka record has an unknown tag=" + tag);
            }
        }
        return new ProducerRecord<>(topic, null, key, value, headers);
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
