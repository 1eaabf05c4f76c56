package io.keylane.kafka;

import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the offsets that each partition's oldest segment may have. Kafka reports no segment boundaries, so it counts the bytes of the
 * batches from the log start. Not thread-safe.
 */
final class OldestSegments {
    private static final int FETCH_BYTES = 1 << 20;
    private static final long SCAN_MILLIS = 400;

    private final List<TopicPartition> partitions;
    private final long[] startOffsets;
    private final long[] byteCounts;
    private final long[] scannedOffsets;

    OldestSegments(List<TopicPartition> partitions) {
        this.partitions = partitions;
        startOffsets = new long[partitions.size()];
        byteCounts = new long[partitions.size()];
        scannedOffsets = new long[partitions.size()];
    }

    /**
     * Continues the scan for a limited time, and returns the offset that it has reached in each partition, or 0 if the whole partition has
     * less than {@code safeBytes}. It begins again where the log start has moved.
     */
    long[] scanBatches(
            RetryLoop retries, long[] logStartOffsets, long[] endOffsets, long segmentBytes, long safeBytes) {
        var scanner = new LogScanner(FETCH_BYTES);
        for (int index = 0; index < partitions.size(); index++) {
            int partition = index;
            if (logStartOffsets[partition] > startOffsets[partition]) {
                startOffsets[partition] = logStartOffsets[partition];
                byteCounts[partition] = 0;
                scannedOffsets[partition] = logStartOffsets[partition];
            }
            if (byteCounts[partition] < segmentBytes) {
                scanner.addRange(partitions.get(partition), scannedOffsets[partition], endOffsets[partition], batch -> {
                    byteCounts[partition] += batch.sizeInBytes();
                    scannedOffsets[partition] = batch.nextOffset();
                    return byteCounts[partition] < segmentBytes;
                });
            }
        }
        long deadlineMillis = BrokerClient.getMonotonicMillis() + SCAN_MILLIS;
        boolean isUnfinished;
        do {
            isUnfinished = scanner.advanceRanges(retries);
        } while (isUnfinished && BrokerClient.getMonotonicMillis() < deadlineMillis);
        return IntStream.range(0, partitions.size())
                .mapToLong(partition ->
                        scannedOffsets[partition] >= endOffsets[partition] && byteCounts[partition] < safeBytes
                                ? 0
                                : scannedOffsets[partition])
                .toArray();
    }
}
