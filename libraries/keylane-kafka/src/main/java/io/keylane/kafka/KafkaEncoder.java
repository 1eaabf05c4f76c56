package io.keylane.kafka;

/** Converts a record of a stream to one Kafka record. */
@FunctionalInterface
public interface KafkaEncoder<T> {
    /** Writes the key, value and headers of {@code record}. A key or value that is not written is null. */
    void encodeRecord(T record, KafkaRecordWriter writer);
}
