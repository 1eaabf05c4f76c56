package io.keylane.kafka;

import io.keylane.api.serialization.MalformedBytesException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Converts a Kafka record to a record of a stream. */
@FunctionalInterface
public interface KafkaDecoder<T> {
    /**
     * Returns null to skip {@code record}. An exception becomes a dead letter if the job has them, unless its cause is a
     * network, timeout or authorization error, as from a schema registry. Otherwise a {@link MalformedBytesException} stops
     * the job, and any other exception restarts it.
     */
    @Nullable
    T decodeRecord(ConsumerRecord<byte[], byte[]> record);
}
