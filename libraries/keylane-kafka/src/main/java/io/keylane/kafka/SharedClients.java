package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClientConfig;
import io.keylane.kafka.client.ClientPool;
import io.keylane.kafka.client.ClusterMonitor;
import io.keylane.kafka.client.RetryLoop;
import io.keylane.kafka.publish.TopicCatalog;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;

/** What all sources and sinks with equal properties share in one process. Each task builds its own job graph. Thread-safe. */
final class SharedClients {
    private static final long ADMIN_TIMEOUT_MILLIS = 8000;
    private static final Map<ClientProperties, SharedClients> INSTANCES = new ConcurrentHashMap<>();

    private final ClientProperties properties;
    final ClusterMonitor monitor;
    final ConsumerConfig consumerConfig;
    final ProducerConfig producerConfig;
    final ClientPool consumers;
    final ClientPool producers;
    final TopicCatalog catalog = new TopicCatalog();
    private final ClientPool admins;

    private SharedClients(ClientProperties properties) {
        this.properties = properties;
        var adminConfig =
                new ClientConfig(new AdminClientConfig(properties.createAdminConfig()), properties.createAdminConfig());
        consumerConfig = new ConsumerConfig(properties.createConsumerConfig());
        producerConfig = new ProducerConfig(properties.createProducerConfig());
        monitor = new ClusterMonitor(adminConfig);
        admins = new ClientPool(adminConfig, monitor);
        consumers = new ClientPool(new ClientConfig(consumerConfig, properties.createConsumerConfig()), monitor);
        producers = new ClientPool(new ClientConfig(producerConfig, properties.createProducerConfig()), monitor);
    }

    static SharedClients forProperties(ClientProperties properties) {
        return INSTANCES.computeIfAbsent(properties, SharedClients::new);
    }

    /**
     * Runs blocking requests under one deadline. {@code purpose} completes the sentence "Cannot ...".
     *
     * @throws ConnectorUnavailableException if Kafka does not answer in time, or a permission is missing
     * @throws ConnectorException if Kafka refuses a request for another reason
     */
    <T> T runRequests(String purpose, Function<RetryLoop, T> requests) {
        String operation = "%s on Kafka at %s".formatted(purpose, properties.bootstrapServers());
        try (BrokerClient client = admins.openClient()) {
            return requests.apply(new RetryLoop(client, operation, ADMIN_TIMEOUT_MILLIS));
        } catch (RetriableException exception) {
            throw new ConnectorUnavailableException(String.valueOf(exception.getMessage()), exception);
        } catch (KafkaException | ConnectorException exception) {
            Throwable cause = exception;
            while (cause.getCause() != null && cause.getCause().getMessage() != null) {
                cause = cause.getCause();
            }
            String reason =
                    (cause instanceof ClassNotFoundException ? "the class path lacks " : "") + cause.getMessage();
            String message = "Cannot %s: %s".formatted(operation, reason);
            throw cause instanceof AuthorizationException
                    ? new ConnectorUnavailableException(message, exception)
                    : new ConnectorException(message, exception);
        }
    }
}
