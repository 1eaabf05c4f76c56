package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.serialization.Serializer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;

/** Reads the committed records of one topic. Offsets are stored in checkpoints, not in a consumer group. */
public final class KafkaSource implements Source<ConsumerRecord<byte[], byte[]>> {
    private final ClientProperties properties;
    private final String topic;
    private final OffsetSpec start;

    private KafkaSource(Builder builder) {
        properties = builder.cluster.getProperties();
        topic = builder.topic;
        start = builder.start;
    }

    public static Builder builder(KafkaCluster cluster, String topic) {
        return new Builder(cluster, topic);
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        return AdminSession.runStartupCheck(properties, "read topic '%s'".formatted(topic), this::listStartOffsets);
    }

    /** Returns a source of the values, as {@code format} reads them. It skips records without a value. */
    public <T> Source<T> decodeValues(Serializer<T> format) {
        return decodeRecords(record -> record.value() == null ? null : format.fromBytes(record.value()));
    }

    /** Returns a source of the values, as a configured {@code serde} reads them. It skips those that are null. */
    public <T> Source<T> decodeValues(Serde<T> serde) {
        Deserializer<T> deserializer = serde.deserializer();
        return decodeRecords(record -> deserializer.deserialize(topic, record.headers(), record.value()));
    }

    /** Returns a source of the results of {@code decoder}. */
    public <T> Source<T> decodeRecords(KafkaDecoder<T> decoder) {
        return new DecodingSource<>(this, decoder);
    }

    private List<PartitionOffset> listStartOffsets(AdminSession session) {
        TopicDescription description = session.describeTopic(topic);
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        description.partitions().forEach(info -> request.put(new TopicPartition(topic, info.partition()), start));
        ListOffsetsOptions options = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
        String topicId = description.topicId().toString();
        return session
                .sendTopicRequest(
                        topic, admin -> admin.listOffsets(request, options).all())
                .entrySet()
                .stream()
                .map(entry -> new PartitionOffset(
                        entry.getKey().partition(), topicId, entry.getValue().offset()))
                .sorted(Comparator.comparingInt(PartitionOffset::partition))
                .toList();
    }

    @Override
    public SourceReader<ConsumerRecord<byte[], byte[]>> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        if (partitions.isEmpty()) {
            return new KafkaReader.Empty();
        }
        var identifiedTopic =
                new Fetcher.Topic(properties, topic, partitions.get(0).identity());
        partitions.forEach(offset -> identifiedTopic.checkId(offset.identity()));
        FetchQueue queue = new FetchQueue(wakeUp);
        return new KafkaReader(queue, Fetcher.addReader(identifiedTopic, List.copyOf(partitions), queue));
    }

    /** Collects the settings of a {@link KafkaSource}. The start position applies only to a new job. */
    public static final class Builder {
        private final KafkaCluster cluster;
        private final String topic;
        private OffsetSpec start = OffsetSpec.earliest();

        private Builder(KafkaCluster cluster, String topic) {
            this.cluster = cluster;
            this.topic = topic;
        }

        /** Starts at the oldest retained record. This is the default. */
        public Builder startAtEarliest() {
            start = OffsetSpec.earliest();
            return this;
        }

        /** Starts after the records that are visible when the job is created. */
        public Builder startAtLatest() {
            start = OffsetSpec.latest();
            return this;
        }

        public KafkaSource build() {
            return new KafkaSource(this);
        }
    }
}
