package io.keylane.kafka;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.kafka.client.ClusterMonitor;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.publish.TopicCatalog;
import io.keylane.kafka.publish.TopicSettings;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Stores records for one topic. It fixes each record's partition, and refuses what Kafka would refuse: such a record
 * would block all later output once it is committed. Several tasks may share it, if the job shares its sink.
 */
final class TopicEncoder {
    /** Covers the batch header (61 bytes), the record header (at most 21 bytes), lengths and a compression frame. */
    private static final int BATCH_OVERHEAD_BYTES = 160;

    /** Compression enlarges incompressible bytes by less than this fraction. */
    private static final int EXPANSION_DIVISOR = 128;

    private final String topic;
    private final byte[] topicBytes;
    private final TopicCatalog catalog;
    private final int maxRequestBytes;
    private final @Nullable Partitioner userPartitioner;
    private final ClusterMonitor monitor;

    /** The partitioner for one incarnation of the topic, and the last view that was compared with it. */
    private record Target(ClusterView view, Uuid topicId, RecordPartitioner partitioner) {}

    /** Its writes and {@code countsByTarget} are guarded by this object's lock. */
    private volatile Target target;

    private Map<String, Integer> countsByTarget = Map.of();

    TopicEncoder(String topic, SharedClients clients) {
        this.topic = topic;
        topicBytes = topic.getBytes(StandardCharsets.UTF_8);
        catalog = clients.catalog;
        monitor = clients.monitor;
        maxRequestBytes = clients.producerConfig.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG);
        userPartitioner = RecordPartitioner.createUserPartitioner(clients.producerConfig);
        target = createTarget(monitor.peekView());
    }

    /** A recreated topic is another target, which may have fewer partitions. */
    static String getTargetName(TopicSettings settings) {
        return getTargetName(settings.name(), settings.id());
    }

    private static String getTargetName(String topic, Uuid topicId) {
        return topic + "/" + topicId;
    }

    synchronized void setPartitionCounts(Map<String, Integer> newCountsByTarget) {
        countsByTarget = newCountsByTarget;
        catalog.clearEncodedCounts(topic);
        target = createTarget(monitor.peekView());
    }

    <T> void encodeRecord(T record, KafkaEncoder<? super T> encoder, ByteWriter output) {

        KafkaRecordWriter writer = new KafkaRecordWriter(topicBytes, output);
        encoder.encodeRecord(record, writer);
        checkRecord(writer, catalog.getSettings(topic));
        Target current = target;
        if (!isSameView(current.view, monitor.peekView())) {
            current = updateTarget();
        }
        writer.writePartition(writer.selectPartition(current.partitioner));
    }

    @SuppressWarnings("ReferenceEquality") // A view is immutable and large.
    private static boolean isSameView(ClusterView first, ClusterView second) {
        return first == second;
    }

    /** Added partitions wait for the next attempt, but the count of a deleted topic does not apply to its successor. */
    private synchronized Target updateTarget() {
        ClusterView view = monitor.peekView();
        ClusterView.Topic current = view.topics().get(topic);
        target = current == null || current.id().equals(target.topicId)
                ? new Target(view, target.topicId, target.partitioner)
                : createTarget(view);
        return target;
    }

    /** The view is newer than the catalog, which each worker reads at another time. */
    private Target createTarget(ClusterView view) {
        ClusterView.Topic current = view.topics().get(topic);
        TopicSettings settings = catalog.getSettings(topic);
        Uuid topicId = current == null ? settings.id() : current.id();
        int partitionCount = countsByTarget.getOrDefault(
                getTargetName(topic, topicId),
                current == null
                        ? settings.partitionCount()
                        : current.partitions().size());
        catalog.addEncodedCount(topic, topicId, partitionCount);
        return new Target(view, topicId, new RecordPartitioner(topic, partitionCount, userPartitioner));
    }

    private void checkRecord(KafkaRecordWriter record, TopicSettings settings) {
        long maxBatchBytes = Math.min(settings.maxMessageBytes(), maxRequestBytes);
        long maxRecordBytes = maxBatchBytes - maxBatchBytes / EXPANSION_DIVISOR - BATCH_OVERHEAD_BYTES;
        if (record.getRecordBytes() > maxRecordBytes) {
            throw new InvalidRecordException(("A record for Kafka topic '%s' has recordBytes=%d, but"
                            + " max.message.bytes and max.request.size allow at most %d")
                    .formatted(topic, record.getRecordBytes(), maxRecordBytes));
        }
        if (record.getTimestamp() != RecordBatch.NO_TIMESTAMP) {
            settings.timestamps().checkTimestamp(topic, record.getTimestamp());
        }
        if (settings.isCompacted() && !record.hasKey()) {
            throw new InvalidRecordException(
                    "A record for the compacted Kafka topic '%s' must have a key".formatted(topic));
        }
    }
}
