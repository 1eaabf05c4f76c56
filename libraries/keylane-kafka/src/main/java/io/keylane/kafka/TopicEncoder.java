package io.keylane.kafka;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.kafka.publish.TopicCatalog;
import io.keylane.kafka.publish.TopicSettings;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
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

    private volatile RecordPartitioner partitioner;

    TopicEncoder(String topic, SharedClients clients) {
        this.topic = topic;
        topicBytes = topic.getBytes(StandardCharsets.UTF_8);
        catalog = clients.catalog;
        maxRequestBytes = clients.producerConfig.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG);
        userPartitioner = RecordPartitioner.createUserPartitioner(clients.producerConfig);
        partitioner = new RecordPartitioner(topic, catalog.getSettings(topic).partitionCount(), userPartitioner);
    }

    /** A recreated topic is another target, which may have fewer partitions. */
    static String getTargetName(TopicSettings settings) {
        return settings.name() + "/" + settings.id();
    }

    void setPartitionCounts(Map<String, Integer> countsByTarget) {
        TopicSettings settings = catalog.getSettings(topic);
        partitioner = new RecordPartitioner(
                topic,
                countsByTarget.getOrDefault(getTargetName(settings), settings.partitionCount()),
                userPartitioner);
    }

    <T> void encodeRecord(T record, KafkaEncoder<? super T> encoder, ByteWriter output) {

        KafkaRecordWriter writer = new KafkaRecordWriter(topicBytes, output);
        encoder.encodeRecord(record, writer);
        checkRecord(writer, catalog.getSettings(topic));
        writer.writePartition(partitioner.selectPartition(writer.viewRecord()));
    }

    private void checkRecord(KafkaRecordWriter record, TopicSettings settings) {
        long maxBatchBytes = Math.min(settings.maxMessageBytes(), maxRequestBytes);
        long maxRecordBytes = maxBatchBytes - maxBatchBytes / EXPANSION_DIVISOR - BATCH_OVERHEAD_BYTES;
        if (record.getRecordBytes() > maxRecordBytes) {
            throw new IllegalArgumentException(("A record for Kafka topic '%s' has recordBytes=%d, but"
                            + " max.message.bytes and max.request.size allow at most %d")
                    .formatted(topic, record.getRecordBytes(), maxRecordBytes));
        }
        if (settings.isCompacted() && !record.hasKey()) {
            throw new IllegalArgumentException(
                    "A record for the compacted Kafka topic '%s' must have a key".formatted(topic));
        }
    }
}
