package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the consumer of one reader, on its own thread, until that thread is interrupted.
 *
 * <p>A consumer silently continues at its old offsets in a recreated topic, and does not expose topic ids. It can only
 * learn of a new id from a metadata update, so after each update the id is checked before any record is handed over.
 */
final class Fetcher implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Fetcher.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
    private static final long RETRY_BACKOFF_MILLIS = 100;

    private final ClientProperties properties;
    private final String topic;
    private final List<PartitionOffset> partitions;
    private final FetchQueue queue;
    private final MetadataListener metadataListener = new MetadataListener();

    Fetcher(ClientProperties properties, String topic, List<PartitionOffset> partitions, FetchQueue queue) {
        this.properties = properties;
        this.topic = topic;
        this.partitions = partitions;
        this.queue = queue;
    }

    @Override
    public void run() {
        try {
            Consumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                    properties.createConsumerConfig(), metadataListener, new ByteArrayDeserializer());
            try {
                fetchRecords(consumer);
            } finally {
                Thread.interrupted();
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
        } catch (InterruptedException | InterruptException exception) {
            queue.reportFailure(new IllegalStateException("The reader of topic '" + topic + "' is closed", exception));
        } catch (RuntimeException exception) {
            queue.reportFailure(exception);
        } catch (Error error) {
            queue.reportFailure(new IllegalStateException("The fetcher of topic '" + topic + "' failed", error));
        }
    }

    private void fetchRecords(Consumer<byte[], byte[]> consumer) throws InterruptedException {
        consumer.assign(partitions.stream()
                .map(start -> new TopicPartition(topic, start.partition()))
                .toList());
        partitions.forEach(start -> consumer.seek(new TopicPartition(topic, start.partition()), start.offset()));
        while (!Thread.interrupted()) {
            ConsumerRecords<byte[], byte[]> records = pollConsumer(consumer);
            if (metadataListener.isUpdated.getAndSet(false)) {
                checkTopicId();
            }
            queue.addBatches(createBatches(records));
        }
    }

    /** A partition may have a next offset without records or, after a consumer interceptor, only records. */
    private static List<FetchQueue.Batch> createBatches(ConsumerRecords<byte[], byte[]> records) {
        Map<TopicPartition, Long> nextOffsets = new HashMap<>();
        records.partitions().forEach(partition -> nextOffsets.put(partition, 0L));
        records.nextOffsets().forEach((partition, next) -> nextOffsets.put(partition, next.offset()));
        List<FetchQueue.Batch> batches = new ArrayList<>();
        nextOffsets.forEach((partition, nextOffset) ->
                batches.add(new FetchQueue.Batch(partition.partition(), records.records(partition), nextOffset)));
        return batches;
    }

    private ConsumerRecords<byte[], byte[]> pollConsumer(Consumer<byte[], byte[]> consumer)
            throws InterruptedException {
        try {
            return consumer.poll(POLL_TIMEOUT);
        } catch (OffsetOutOfRangeException exception) {
            checkTopicId();
            throw new ConnectorException(
                    "Kafka no longer has the next offsets %s of topic '%s': retention or truncation removed input"
                            .formatted(exception.offsetOutOfRangePartitions(), topic),
                    exception);
        }
    }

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

    /** Kafka reports metadata updates to deserializers that implement {@link ClusterResourceListener}. */
    private static final class MetadataListener extends ByteArrayDeserializer implements ClusterResourceListener {
        private final AtomicBoolean isUpdated = new AtomicBoolean();

        @Override
        public void onUpdate(ClusterResource clusterResource) {
            isUpdated.set(true);
        }
    }
}
