package io.keylane.kafka;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.kafka.publish.TopicSettings;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/** Publishes records to one topic, exactly once for {@code read_committed} consumers. */
public final class KafkaSink<T> implements Sink<T> {
    private final KafkaDestination destination;
    private final String topic;

    private final KafkaEncoder<? super T> encoder;
    private @Nullable TopicEncoder topicEncoder;

    private KafkaSink(KafkaDestination destination, String topic, KafkaEncoder<? super T> encoder) {
        this.destination = destination;
        this.topic = topic;

        this.encoder = encoder;
    }

    /** Returns a sink for {@code topic}, which must exist when a worker starts. */
    public static <T> KafkaSink<T> create(KafkaCluster cluster, String topic, KafkaEncoder<? super T> encoder) {
        cluster.getDestination().registerTopic(topic);
        return new KafkaSink<>(cluster.getDestination(), topic, encoder);
    }

    /** Returns a sink that writes each record as a value, under the key that {@code keySelector} returns for it. */
    public static <K, T> KafkaSink<T> create(
            KafkaCluster cluster,
            String topic,
            Function<? super T, ? extends K> keySelector,
            Serializer<K> keyFormat,
            Serializer<T> valueFormat) {
        return create(cluster, topic, (record, writer) -> {
            writer.<K>writeKey(keySelector.apply(record), keyFormat::write);
            writer.writeValue(record, valueFormat::write);
        });
    }

    /** Like the method for Keylane's serializers, with configured serdes. Headers that they add are written too. */
    public static <K, T> KafkaSink<T> create(
            KafkaCluster cluster,
            String topic,
            Function<? super T, ? extends K> keySelector,
            Serde<K> keySerde,
            Serde<T> valueSerde) {
        var keySerializer = keySerde.serializer();
        var valueSerializer = valueSerde.serializer();
        return create(cluster, topic, (record, writer) -> {
            Headers headers = new RecordHeaders();
            K key = keySelector.apply(record);
            writer.writeKey(keySerializer.serialize(topic, headers, key));
            writer.writeValue(valueSerializer.serialize(topic, headers, record));
            writer.setObjects(key, record);
            headers.forEach(header -> writer.addHeader(header.key(), header.value()));
        });
    }

    @Override
    public Destination getDestination() {
        return destination;
    }

    @Override
    public void open() {
        topicEncoder = destination.openTopic(topic);
    }

    @Override
    public Map<String, Integer> discoverPartitionCounts() {
        TopicSettings settings = destination.readSettings(topic);
        return Map.of(TopicEncoder.getTargetName(settings), settings.partitionCount());
    }

    @Override
    public void setPartitionCounts(Map<String, Integer> countsByTarget) {
        getTopicEncoder().setPartitionCounts(countsByTarget);
    }

    @Override
    public void encodeRecord(T record, ByteWriter writer) {
        getTopicEncoder().encodeRecord(record, encoder, writer);
    }

    private TopicEncoder getTopicEncoder() {
        if (topicEncoder == null) {
            throw new IllegalStateException("The sink of topic '%s' is not open".formatted(topic));
        }
        return topicEncoder;
    }
}
