package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.function.InvalidRecordException;

/**
 * The timestamps that a job may give the records of a topic. A stored record that Kafka refuses would block all later output.
 *
 * @param problem why the topic could replace or refuse any timestamp by the time of publication, or empty
 * @param maxLeadMillis the topic's {@code message.timestamp.after.max.ms}
 */
public record TimestampLimits(String problem, long maxLeadMillis) {
    public void checkTimestamp(String topic, long epochMillis) {
        if (!problem.isEmpty()) {
            throw new ConnectorException(
                    "The job sets the timestamps of Kafka topic '%s', which has %s".formatted(topic, problem));
        } else if (epochMillis - System.currentTimeMillis() > maxLeadMillis) {
            throw new InvalidRecordException(
                    "A record for Kafka topic '%s' has a timestamp that is more than message.timestamp.after.max.ms=%d in the future"
                            .formatted(topic, maxLeadMillis));
        }
    }
}
