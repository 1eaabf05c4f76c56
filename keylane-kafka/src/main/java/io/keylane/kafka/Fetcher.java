package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.BatchConsumer;
import io.keylane.kafka.client.FetchedRecords;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the consumer of one reader, on its own thread, until that thread is interrupted. */
final class Fetcher implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Fetcher.class);
    private static final long RETRY_BACKOFF_MILLIS = 100;

    private final ClientProperties properties;
    private final String topic;
    private final List<PartitionOffset> partitions;
    private final FetchQueue queue;

    Fetcher(ClientProperties properties, String topic, List<PartitionOffset> partitions, FetchQueue queue) {
        this.properties = properties;
        this.topic = topic;
        this.partitions = partitions;
        this.queue = queue;
    }

    @Override
    public void run() {
        try {
            fetchRecords();
        } catch (InterruptedException | InterruptException exception) {
            queue.reportFailure(new IllegalStateException("The reader of topic '" + topic + "' is closed", exception));
        } catch (RuntimeException exception) {
            queue.reportFailure(exception);
        } catch (Error error) {
            queue.reportFailure(new IllegalStateException("The fetcher of topic '" + topic + "' failed", error));
        }
    }

    private void fetchRecords() throws InterruptedException {
        String topicId = partitions.get(0).identity();
        checkIdentity(topicId);
        try (var consumer = new BatchConsumer(
                new ConsumerConfig(properties.createConsumerConfig()),
                topic,
                Uuid.fromString(topicId),
                partitions.stream().collect(Collectors.toMap(PartitionOffset::partition, PartitionOffset::offset)))) {
            while (true) {
                List<FetchedRecords> records = consumer.pollRecords();
                queue.addRecords(records, consumer.getPartitionCount());
                if (consumer.pollTopicMismatch()) {
                    checkTopicId();
                }
            }
        }
    }

    /** Asks again, since the metadata of one broker may be stale. */
    private void checkTopicId() throws InterruptedException {
        while (true) {
            try (AdminSession session = new AdminSession(properties)) {
                checkIdentity(session.describeTopic(topic).topicId().toString());
                return;
            } catch (RetriableException exception) {
                LOGGER.warn("Waiting for Kafka at {}: {}", properties, exception.getMessage());
                Thread.sleep(RETRY_BACKOFF_MILLIS);
            }
        }
    }

    private void checkIdentity(String topicId) {
        for (PartitionOffset start : partitions) {
            if (!start.identity().equals(topicId)) {
                throw new ConnectorException(
                        "Kafka topic '%s' was recreated: it has topicId=%s, but the job's offsets belong to topicId=%s"
                                .formatted(topic, topicId, start.identity()));
            }
        }
    }
}
