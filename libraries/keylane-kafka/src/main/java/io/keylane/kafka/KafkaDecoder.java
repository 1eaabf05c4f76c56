package io.keylane.kafka;

import io.keylane.api.serialization.MalformedBytesException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Converts a Kafka record to a record of a stream. */
@FunctionalInterface
public interface KafkaDecoder<T> {
    /**
     * Returns null to skip {@code record}. An exception that describes invalid data, such as {@link
     * MalformedBytesException} or {@link IllegalArgumentException}, becomes a dead letter if the job has them. Otherwise a
     * {@link MalformedBytesException} stops the job. Any other exception restarts it, since a registry may be at fault.
     */
    @Nullable
    T decodeRecord(ConsumerRecord<byte[], byte[]> record);
}
