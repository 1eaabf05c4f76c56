package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Assigns the records of one topic to partitions as {@code KafkaProducer} does, and holds their buffers. */
final class TopicBuffer {
    /** Records without a key go to one partition until it has this many value bytes, or the transaction ends. */
    private static final int STICKY_BYTES = 256 << 10;

    private final String topic;
    private final @Nullable Partitioner partitioner;
    private final Compression compression;
    private final int maxBatchBytes;
    private final List<PartitionBuffer> partitions = new ArrayList<>();
    private Cluster cluster = Cluster.empty();
    private int stickyPartition;
    private long remainingStickyBytes;

    TopicBuffer(String topic, @Nullable Partitioner partitioner, Compression compression, int maxBatchBytes) {
        this.topic = topic;
        this.partitioner = partitioner;
        this.compression = compression;
        this.maxBatchBytes = maxBatchBytes;
    }

    String getTopic() {
        return topic;
    }

    List<PartitionBuffer> getPartitions() {
        return partitions;
    }

    /** Adopts added partitions, and returns whether {@code newCluster} knows the topic. */
    boolean updateCluster(Cluster newCluster) {
        cluster = newCluster;
        int partitionCount = Objects.requireNonNullElse(cluster.partitionCountForTopic(topic), 0);
        while (partitions.size() < partitionCount) {
            partitions.add(
                    new PartitionBuffer(new TopicPartition(topic, partitions.size()), compression, maxBatchBytes));
        }
        return partitionCount > 0;
    }

    int selectPartition(OutputRecord record) {
        byte[] key = record.copyKey();
        if (partitioner != null) {
            byte[] value = record.copyValue();
            return partitioner.partition(topic, key, key, value, value, cluster);
        }
        if (key != null) {
            return Utils.toPositive(Utils.murmur2(key)) % partitions.size();
        }
        if (remainingStickyBytes <= 0) {
            List<PartitionInfo> candidates = cluster.availablePartitionsForTopic(topic);
            stickyPartition = candidates.isEmpty()
                    ? 0
                    : candidates
                            .get(ThreadLocalRandom.current().nextInt(candidates.size()))
                            .partition();
            remainingStickyBytes = STICKY_BYTES;
        }
        remainingStickyBytes -= Math.max(1, record.valueLength);
        return stickyPartition;
    }

    void endTransaction() {
        remainingStickyBytes = 0;
        partitions.forEach(PartitionBuffer::endTransaction);
    }
}
