package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Kafka does not record when partitions were added. The keys at a job's start position can only rule a later addition out: they show
 * that a known partitioner already had the present count. Retention trims partitions unevenly, so each one is sampled.
 */
final class KeyPlacement {
    /** A key that was written with a lower count is in the partition of the present count with a probability of at most 1/2. */
    private static final int MIN_KEY_COUNT = 20;

    private static final int MAX_RECORD_COUNT = 2000;
    private static final int MAX_BYTES = 8 << 20;
    private static final int FETCH_BYTES = 64 << 10;

    private final int partition;
    private final Set<ByteBuffer> keys = new HashSet<>();
    private int recordCount;
    private long byteCount;

    private KeyPlacement(int partition) {
        this.partition = partition;
    }

    /** Returns whether the default partitioner of Kafka's Java producer or of librdkafka selects {@code partition}. */
    static boolean isDefaultPartition(byte[] key, int partition, int partitionCount) {
        return computeChecksum(key) % partitionCount == partition
                || RecordPartitioner.hashKey(key, partitionCount) == partition;
    }

    /** Returns 64 bits whose low ones are independent of the key's partition. */
    static long computeLongHash(byte[] key) {
        long hash = ((long) Utils.murmur2(key) << Integer.SIZE | computeChecksum(key)) * 0x9E3779B97F4A7C15L;
        return hash ^ (hash >>> Integer.SIZE);
    }

    /** Returns whether the records from {@code starts} on, which has all partitions in order, may have been written with several counts. It blocks. */
    static boolean mayHaveMovedKeys(RetryLoop retries, String topic, List<PartitionOffset> starts) {
        int partitionCount = starts.size();
        List<TopicPartition> partitions = starts.stream()
                .map(start -> new TopicPartition(topic, start.partition()))
                .toList();
        Map<TopicPartition, Long> endOffsets =
                OffsetQuery.listOffsets(retries, partitions, OffsetQuery.Target.HIGH_WATERMARK);
        if (partitionCount == 1 || endOffsets.values().stream().allMatch(offset -> offset == 0)) {
            return false;
        }
        boolean matchesJavaPartitioner = true;
        boolean matchesChecksumPartitioner = true;
        long totalKeyCount = 0;
        long totalRecordCount = 0;
        for (TopicPartition partition : partitions) {
            int index = partition.partition();
            var sample = new KeyPlacement(index);
            // The earlier records of partition 0 show the producers' count to a job that starts at the end.
            long startOffset = Math.max(0, starts.get(index).offset() - (index == 0 ? MAX_RECORD_COUNT / 2 : 0));
            LogScanner.scanBatches(
                    retries,
                    partition,
                    startOffset,
                    Objects.requireNonNull(endOffsets.get(partition)),
                    FETCH_BYTES,
                    sample::addBatch);
            for (ByteBuffer key : sample.keys) {
                matchesJavaPartitioner &= RecordPartitioner.hashKey(Utils.toArray(key), partitionCount) == index;
                matchesChecksumPartitioner &= computeChecksum(Utils.toArray(key)) % partitionCount == index;
            }
            if (!(matchesJavaPartitioner || matchesChecksumPartitioner) || !sample.isConclusive()) {
                return true;
            }
            totalKeyCount += sample.keys.size();
            totalRecordCount += sample.recordCount;
        }
        return (totalKeyCount == 0 ? totalRecordCount : totalKeyCount) < MIN_KEY_COUNT;
    }

    /** An incomplete sample has all records of its partition. */
    private boolean isConclusive() {
        return !isComplete() || (keys.isEmpty() ? recordCount : keys.size()) >= MIN_KEY_COUNT;
    }

    private static long computeChecksum(byte[] key) {
        CRC32 checksum = new CRC32();
        checksum.update(key);
        return checksum.getValue();
    }

    /** Returns whether the sample needs more records. */
    private boolean addBatch(RecordBatch batch) {
        try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
            while (!batch.isControlBatch() && !isComplete() && records.hasNext()) {
                Record record = records.next();
                recordCount++;
                byteCount += record.sizeInBytes();
                if (record.hasKey()) {
                    keys.add(ByteBuffer.wrap(Utils.toArray(record.key())));
                }
            }
        }
        return !isComplete();
    }

    private boolean isComplete() {
        // Only partition 0 gets a long sample, which may also show a second producer.
        return recordCount >= MAX_RECORD_COUNT
                || byteCount >= MAX_BYTES
                || (partition > 0 && (keys.isEmpty() ? recordCount : keys.size()) >= MIN_KEY_COUNT);
    }
}
