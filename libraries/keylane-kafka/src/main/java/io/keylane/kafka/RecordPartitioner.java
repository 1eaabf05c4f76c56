package io.keylane.kafka;

import io.keylane.kafka.publish.OutputRecord;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Assigns the records of one topic to a fixed number of partitions, as {@code KafkaProducer} does.  Threads race only for a sticky partition. */
final class RecordPartitioner {
    /** Records without a key go to one partition until it has this many bytes. */
    private static final int STICKY_BYTES = 16 << 10;

    private final String topic;
    private final int partitionCount;
    private final @Nullable Partitioner partitioner;
    private final Cluster cluster;
    private int stickyPartition;
    private long remainingStickyBytes;

    /** {@code partitioner} is the user's, or null. It sees all partitions as available, since a record is published later. */
    RecordPartitioner(String topic, int partitionCount, @Nullable Partitioner partitioner) {
        this.topic = topic;
        this.partitionCount = partitionCount;
        this.partitioner = partitioner;
        Node[] replicas = {Node.noNode()};
        List<PartitionInfo> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new PartitionInfo(topic, index, Node.noNode(), replicas, replicas))
                .toList();
        cluster = new Cluster(null, List.of(), partitions, Set.of(), Set.of());
    }

    static @Nullable Partitioner createUserPartitioner(ProducerConfig config) {
        return config.getConfiguredInstance(ProducerConfig.PARTITIONER_CLASS_CONFIG, Partitioner.class);
    }

    /** Returns the partition that Kafka's default partitioner selects for {@code key}. */
    static int hashKey(byte[] key, int partitionCount) {
        return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
    }

    /** Returns the partition of {@code key} if there is no user's partitioner. */
    int selectKeyPartition(byte[] key) {
        return hashKey(key, partitionCount);
    }

    boolean hasUserPartitioner() {
        return partitioner != null;
    }

    /** For a stored record of version 1, whose writer gave the user's partitioner only bytes. */
    int selectPartition(OutputRecord record) {
        return selectPartition(record, record.copyKey(), record.copyValue());
    }

    /** @throws IllegalArgumentException if the user's partitioner selects no partition of the topic */
    int selectPartition(OutputRecord record, @Nullable Object keyObject, @Nullable Object valueObject) {
        byte[] key = record.copyKey();
        if (partitioner != null) {
            byte[] value = record.copyValue();
            int partition = partitioner.partition(topic, keyObject, key, valueObject, value, cluster);
            if (partition < 0 || partition >= partitionCount) {
                throw new IllegalArgumentException(
                        "partitioner.class returned partition=%d, but topic '%s' has partitionCount=%d"
                                .formatted(partition, topic, partitionCount));
            }
            return partition;
        }
        if (key != null) {
            return selectKeyPartition(key);
        }
        if (remainingStickyBytes <= 0) {
            stickyPartition = ThreadLocalRandom.current().nextInt(partitionCount);
            remainingStickyBytes = STICKY_BYTES;
        }
        remainingStickyBytes -= Math.max(1, record.getValueLength());
        return stickyPartition;
    }
}
