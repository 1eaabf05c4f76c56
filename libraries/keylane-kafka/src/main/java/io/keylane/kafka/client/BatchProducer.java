package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/**
 * A transactional producer that collects records and sends them on the caller's thread. It never aborts: after any
 * exception it must be closed, and the next producer's fencing or the transaction timeout ends its transaction.
 *
 * <p>Thread ownership: one thread at a time, except for {@link #cancelCalls}. Methods block.
 */
public final class BatchProducer implements AutoCloseable {
    private final BrokerClient client;
    private final TransactionSession session;
    private final BatchSender sender;
    private final @Nullable Partitioner partitioner;
    private final Compression compression;
    private final int maxBatchBytes;
    private final long maxBlockMillis;
    private final Map<String, TopicBuffer> buffersByTopic = new HashMap<>();

    /** The topic of the previous record. */
    private @Nullable TopicBuffer currentBuffer;

    public BatchProducer(ProducerConfig config) {
        compression = createCompression(config);
        maxBatchBytes = Math.min(
                config.getInt(ProducerConfig.BATCH_SIZE_CONFIG), config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG));
        maxBlockMillis = config.getLong(ProducerConfig.MAX_BLOCK_MS_CONFIG);
        partitioner = config.getConfiguredInstance(ProducerConfig.PARTITIONER_CLASS_CONFIG, Partitioner.class);
        client = new BrokerClient(config);
        session = new TransactionSession(client, config);
        sender = new BatchSender(client, session, config);
    }

    /**
     * Returns once all earlier producers of the transactional id are fenced and their transactions have ended. The
     * metadata of {@code topics} is loaded meanwhile.
     */
    public void fenceProducers(List<String> topics) {
        topics.forEach(client::addTopic);
        session.fenceProducers();
    }

    public void appendRecord(String topic, OutputRecord record) {
        TopicBuffer buffer = getBuffer(topic);
        buffer.getPartitions().get(buffer.selectPartition(record)).appendRecord(record);
    }

    public void appendRecord(String topic, int partition, OutputRecord record) {
        getBuffer(topic).getPartitions().get(partition).appendRecord(record);
    }

    /** Sends the appended records, at least one, and commits them. */
    public void commitTransaction() {
        List<PartitionBuffer> buffers = new ArrayList<>();
        buffersByTopic.values().forEach(buffer -> buffers.addAll(buffer.getPartitions()));
        sender.sendRecords(buffers);
        session.commitTransaction();
        buffersByTopic.values().forEach(TopicBuffer::endTransaction);
        currentBuffer = null;
    }

    /** Makes the current and each later blocking call fail. Any thread may call it. */
    public void cancelCalls() {
        client.cancelCalls();
    }

    @Override
    public void close() {
        client.close();
        if (partitioner != null) {
            partitioner.close();
        }
    }

    private TopicBuffer getBuffer(String topic) {
        TopicBuffer buffer = currentBuffer;
        if (buffer == null || !buffer.getTopic().equals(topic)) {
            buffer = buffersByTopic.computeIfAbsent(
                    topic, unused -> new TopicBuffer(topic, partitioner, compression, maxBatchBytes));
            if (!buffer.updateCluster(client.getCluster())) {
                awaitMetadata(buffer);
            }
            currentBuffer = buffer;
        }
        return buffer;
    }

    private void awaitMetadata(TopicBuffer buffer) {
        client.addTopic(buffer.getTopic());
        var retries = new RetryLoop(client, "find topic '%s'".formatted(buffer.getTopic()), maxBlockMillis);
        do {
            retries.recordError(Errors.UNKNOWN_TOPIC_OR_PARTITION, null);
            retries.waitBeforeRetry();
        } while (!buffer.updateCluster(client.getCluster()));
    }

    private static Compression createCompression(ProducerConfig config) {
        CompressionType type = CompressionType.forName(config.getString(ProducerConfig.COMPRESSION_TYPE_CONFIG));
        return switch (type) {
            case GZIP ->
                Compression.gzip()
                        .level(config.getInt(ProducerConfig.COMPRESSION_GZIP_LEVEL_CONFIG))
                        .build();
            case LZ4 ->
                Compression.lz4()
                        .level(config.getInt(ProducerConfig.COMPRESSION_LZ4_LEVEL_CONFIG))
                        .build();
            case ZSTD ->
                Compression.zstd()
                        .level(config.getInt(ProducerConfig.COMPRESSION_ZSTD_LEVEL_CONFIG))
                        .build();
            case NONE, SNAPPY -> Compression.of(type).build();
        };
    }
}
