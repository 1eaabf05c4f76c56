package io.keylane.kafka;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.BatchProducer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.jspecify.annotations.Nullable;

/** The output side of a {@link KafkaCluster}. The first sink that opens checks the topics of all, with one client. */
final class KafkaDestination implements Destination {
    private final ClientProperties properties;
    private final String progressTopic;
    private final boolean allowsUnsafeTopics;
    private final Set<String> topics = new LinkedHashSet<>();
    private final Map<String, TopicLimits> limitsByTopic = new HashMap<>();

    KafkaDestination(ClientProperties properties, String progressTopic, boolean allowsUnsafeTopics) {
        this.properties = properties;
        this.progressTopic = progressTopic;
        this.allowsUnsafeTopics = allowsUnsafeTopics;
    }

    synchronized void registerTopic(String topic) {
        if (topic.equals(progressTopic)) {
            throw new IllegalArgumentException("Output topic='%s' must differ from progressTopic".formatted(topic));
        }
        topics.add(topic);
    }

    synchronized TopicLimits loadLimits(String topic) {
        if (!limitsByTopic.containsKey(topic)) {
            limitsByTopic.putAll(AdminSession.runStartupCheck(properties, "write topics " + topics, this::checkTopics));
        }
        return Objects.requireNonNull(limitsByTopic.get(topic));
    }

    private Map<String, TopicLimits> checkTopics(AdminSession session) {
        OutputChecker checker = new OutputChecker(session, allowsUnsafeTopics);
        checker.checkTransactionVersion();
        long maxProducerBytes = properties.computeMaxProducerBytes();
        Map<String, TopicLimits> limits = new HashMap<>();
        topics.forEach(topic -> limits.put(topic, checker.checkOutputTopic(topic, maxProducerBytes)));
        checker.prepareProgressTopic(progressTopic);
        warmUpClients();
        return limits;
    }

    /** Loads the classes of the producer and the consumer now, while the worker's start delays no running job. */
    private void warmUpClients() {
        Map<String, Object> config = properties.createProducerConfig();
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "unused");
        new BatchProducer(new ProducerConfig(config)).close();
        new ProgressLog(properties, progressTopic, "").fetchOnce();
    }

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex) {
        String transactionalId = "keylane-" + jobInstanceId + "-" + streamIndex;
        return KafkaStreamWriter.openWriter(
                properties,
                transactionalId,
                new ProgressLog(properties, progressTopic, transactionalId),
                listWrittenTopics());
    }

    private synchronized List<String> listWrittenTopics() {
        return Stream.concat(Stream.of(progressTopic), topics.stream()).toList();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KafkaDestination destination
                && properties.equals(destination.properties)
                && progressTopic.equals(destination.progressTopic);
    }

    @Override
    public int hashCode() {
        return Objects.hash(properties, progressTopic);
    }

    @Override
    public String toString() {
        return "Kafka(%s, propertyNames=%s, progressTopic=%s)"
                .formatted(
                        properties,
                        properties.userProperties().keySet().stream().sorted().toList(),
                        progressTopic);
    }
}
