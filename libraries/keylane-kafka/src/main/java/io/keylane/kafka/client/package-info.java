/**
 * Fetches and produces whole record batches, without {@code KafkaConsumer} and {@code KafkaProducer}, whose work per record
 * costs several times as much (journal/kafka-batches.md). Connections, security, metadata, messages and compression are
 * those of kafka-clients. Only this package and {@code publish} use its classes outside the supported API, so it is tied to the version
 * that the distribution contains. Jobs must not use it.
 */
@NullMarked
package io.keylane.kafka.client;

import org.jspecify.annotations.NullMarked;
