package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** A short-lived admin client with blocking calls, which throw the {@link KafkaException} of their request. */
final class AdminSession implements AutoCloseable {
    private static final long REQUEST_TIMEOUT_SECONDS = 8;

    /** A broker may not know a new topic yet. */
    private static final int UNKNOWN_TOPIC_RETRY_COUNT = 40;

    private static final long UNKNOWN_TOPIC_BACKOFF_MILLIS = 50;

    private final ClientProperties properties;
    private final Admin admin;

    AdminSession(ClientProperties properties) {
        this.properties = properties;
        this.admin = Admin.create(properties.createAdminConfig());
    }

    <T> T sendRequest(Function<Admin, KafkaFuture<T>> request) {
        try {
            return request.apply(admin).get(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof KafkaException cause ? cause : new KafkaException(exception);
        } catch (java.util.concurrent.TimeoutException exception) {
            throw new TimeoutException(
                    "no broker answered within %d s; check the address and security.protocol"
                            .formatted(REQUEST_TIMEOUT_SECONDS),
                    exception);
        } catch (InterruptedException exception) {
            throw new InterruptException(exception);
        }
    }

    /** @throws ConnectorException if {@code topic} does not exist */
    <T> T sendTopicRequest(String topic, Function<Admin, KafkaFuture<T>> request) {
        try {
            return retryUnknownTopic(() -> sendRequest(request));
        } catch (UnknownTopicOrPartitionException exception) {
            throw new ConnectorException(
                    "Kafka topic '%s' does not exist at %s".formatted(topic, properties), exception);
        }
    }

    TopicDescription describeTopic(String topic) {
        return sendTopicRequest(topic, client -> client.describeTopics(List.of(topic))
                .allTopicNames()
                .thenApply(descriptions -> descriptions.values().iterator().next()));
    }

    List<ProducerState> describeProducers(TopicPartition partition) {
        return sendRequest(
                        client -> client.describeProducers(List.of(partition)).partitionResult(partition))
                .activeProducers();
    }

    private static <T> T retryUnknownTopic(Supplier<T> request) {
        for (int retryCount = 0; retryCount < UNKNOWN_TOPIC_RETRY_COUNT; retryCount++) {
            try {
                return request.get();
            } catch (UnknownTopicOrPartitionException exception) {
                try {
                    Thread.sleep(UNKNOWN_TOPIC_BACKOFF_MILLIS);
                } catch (InterruptedException interruption) {
                    throw new InterruptException(interruption);
                }
            }
        }
        return request.get();
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
