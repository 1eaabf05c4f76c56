package io.keylane.kafka;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.MalformedBytesException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Converts a Kafka record to a record of a stream. */
@FunctionalInterface
public interface KafkaDecoder<T> {
    /**
     * Returns null to skip {@code record}. An {@link InvalidRecordException} or {@link MalformedBytesException} becomes a
     * dead letter if the job has them, and otherwise stops it. Any other exception, also a built-in format's about bytes that
     * {@code record} does not contain, restarts the job, since a registry may be
     * at fault, unless the predicate of {@code withDeadLetters} accepts it.
     */
    @Nullable
    T decodeRecord(ConsumerRecord<byte[], byte[]> record);
}
