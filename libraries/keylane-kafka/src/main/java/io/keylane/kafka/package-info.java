/** The Kafka source and the exactly-once Kafka sink. Jobs start at {@link io.keylane.kafka.KafkaCluster}. */
@NullMarked
package io.keylane.kafka;

import org.jspecify.annotations.NullMarked;
