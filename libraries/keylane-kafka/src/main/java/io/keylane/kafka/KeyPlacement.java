package io.keylane.kafka;

import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Kafka does not record when partitions were added. The keys at a job's start position can only rule a later addition out: they show
 * that a known partitioner already had the present count.
 */
final class KeyPlacement {
    /** A key that was written with a lower count is in the partition of the present count with a probability of at most 1/2. */
    private static final int MIN_KEY_COUNT = 20;

    private static final int MAX_RECORD_COUNT = 2000;
    private static final int MAX_BYTES = 8 << 20;

    private final Set<ByteBuffer> keys = new HashSet<>();
    private int recordCount;
    private long byteCount;

    private KeyPlacement() {}

    /** Returns whether the default partitioner of Kafka's Java producer or of librdkafka selects {@code partition}. */
    static boolean isDefaultPartition(byte[] key, int partition, int partitionCount) {
        return computeChecksum(key) % partitionCount == partition
                || RecordPartitioner.hashKey(key, partitionCount) == partition;
    }

    /** Returns whether the records from {@code startOffset} of partition 0 on may have been written with several counts. It blocks. */
    static boolean mayHaveMovedKeys(RetryLoop retries, String topic, int partitionCount, long startOffset) {
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        Map<TopicPartition, Long> endOffsets =
                OffsetQuery.listOffsets(retries, partitions, OffsetQuery.Target.HIGH_WATERMARK);
        if (partitionCount == 1 || endOffsets.values().stream().allMatch(offset -> offset == 0)) {
            return false;
        }
        var sample = new KeyPlacement();
        LogScanner.scanBatches(
                retries,
                partitions.get(0),
                Math.max(0, startOffset - MAX_RECORD_COUNT / 2),
                Objects.requireNonNull(endOffsets.get(partitions.get(0))),
                sample::addBatch);
        return !sample.hasOnlyNullKeys() && !sample.matchesPartitionCount(partitionCount);
    }

    private boolean hasOnlyNullKeys() {
        return keys.isEmpty() && recordCount >= MIN_KEY_COUNT;
    }

    private boolean matchesPartitionCount(int partitionCount) {
        return keys.size() >= MIN_KEY_COUNT
                && (keys.stream().allMatch(key -> RecordPartitioner.hashKey(Utils.toArray(key), partitionCount) == 0)
                        || keys.stream().allMatch(key -> computeChecksum(Utils.toArray(key)) % partitionCount == 0));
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
        return recordCount >= MAX_RECORD_COUNT || byteCount >= MAX_BYTES;
    }
}
