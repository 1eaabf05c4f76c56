package io.keylane.kafka;

import io.keylane.api.serialization.MalformedBytesException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Converts a Kafka record to a record of a stream. */
@FunctionalInterface
public interface KafkaDecoder<T> {
    /**
     * Returns null to skip {@code record}. A {@link MalformedBytesException} stops the job. Any other exception restarts
     * it, because a serde cannot always tell malformed bytes from an unreachable schema registry.
     */
    @Nullable
    T decodeRecord(ConsumerRecord<byte[], byte[]> record);
}
