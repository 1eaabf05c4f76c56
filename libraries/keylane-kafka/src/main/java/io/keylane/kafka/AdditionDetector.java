package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an unplanned addition of partitions within the input of a new job that declares no former counts. Kafka does not record
 * additions, so it samples keys. Retention trims partitions unevenly, so it samples each one. Methods block.
 */
final class AdditionDetector {
    /** A key that was written with a lower count is in the partition of the present count with a probability of at most 1/2. */
    private static final int MIN_KEY_COUNT = 20;

    private static final int MAX_RECORD_COUNT = 2000;
    private static final int MAX_BYTES = 8 << 20;

    /** The samples of a custom partitioner have their full size up to this partition count, and share that total beyond it. */
    private static final int MAX_FULL_SAMPLE_COUNT = 16;

    private static final long MAX_FIRST_RECORD_DELAY_MILLIS = 1000;
    private static final int FETCH_BYTES = 64 << 10;

    /** Bounds the delay of a worker's start. */
    private static final long TIMEOUT_MILLIS = 30_000;

    private final SharedClients clients;
    private final String topic;
    private final int partitionCount;
    private final List<PartitionBoundary> boundaries;
    private final List<Long> oldestOffsets;
    private final long deadlineMillis = BrokerClient.getMonotonicMillis() + TIMEOUT_MILLIS;

    AdditionDetector(SharedClients clients, String topic, int partitionCount, List<PartitionBoundary> boundaries) {
        this.clients = clients;
        this.topic = topic;
        this.partitionCount = partitionCount;
        this.boundaries = boundaries;
        oldestOffsets = listOffsets(OffsetQuery.Target.LOG_START);
    }

    /** Returns why the records from {@code startOffsets} on may have been written with counts that no boundary separates, or null. */
    @Nullable
    String findEvidence(List<Long> startOffsets) {
        String evidence = findEvidenceFromOffsets(startOffsets);
        // An import may set any retained offset, whatever the start setting.
        return evidence != null || oldestOffsets.equals(startOffsets)
                ? evidence
                : findEvidenceFromOffsets(oldestOffsets);
    }

    private @Nullable String findEvidenceFromOffsets(List<Long> startOffsets) {
        List<PartitionBoundary> pending = boundaries.stream()
                .filter(boundary -> IntStream.range(0, boundary.getFormerPartitionCount())
                        .anyMatch(partition ->
                                startOffsets.get(partition) < boundary.offsets().get(partition)))
                .toList();
        List<Integer> counts = Stream.concat(
                        pending.stream().map(PartitionBoundary::getFormerPartitionCount), Stream.of(partitionCount))
                .distinct()
                .toList();
        for (int count : counts.subList(1, counts.size())) {
            if (!isPlannedCount(count)) {
                return "its increase to %d partitions has no boundary".formatted(count);
            }
        }
        if (counts.get(0) == 1 || isPlannedCount(counts.get(0))) {
            return null;
        }
        List<Long> endOffsets = pending.isEmpty()
                ? listOffsets(OffsetQuery.Target.HIGH_WATERMARK)
                : pending.get(0).offsets();
        return endOffsets.stream().allMatch(offset -> offset == 0)
                ? null
                : findEvidenceInKeys(startOffsets, endOffsets);
    }

    private boolean isPlannedCount(int count) {
        return boundaries.stream().anyMatch(boundary -> boundary.newPartitionCount() == count);
    }

    /** Keys that a default partitioner has distributed over all partitions rule a later addition out. */
    private @Nullable String findEvidenceInKeys(List<Long> startOffsets, List<Long> endOffsets) {
        // The long sample of partition 0 may show a second producer, and shows the count to a job that starts at the
        // end.
        List<KeySample> samples = samplePartitions(
                partition -> startOffsets.get(partition) - (partition == 0 ? MAX_RECORD_COUNT / 2 : 0),
                endOffsets,
                partition -> new KeySample.Limits(
                        partition == 0 ? MAX_RECORD_COUNT : MIN_KEY_COUNT, MAX_RECORD_COUNT, MAX_BYTES));
        if (!matchesDefaultPartitioner(samples, samples.size())) {
            return findEvidenceForAnyPartitioner(startOffsets, endOffsets);
        }
        List<KeySample> keyed =
                samples.stream().filter(sample -> !sample.getKeys().isEmpty()).toList();
        boolean isConclusive = (keyed.isEmpty() ? samples : keyed)
                                .stream().mapToInt(KeySample::countKeys).sum()
                        >= MIN_KEY_COUNT
                && samples.stream().allMatch(sample -> !sample.isComplete() || sample.countKeys() >= MIN_KEY_COUNT);
        return isConclusive
                ? null
                : "a sample has fewer than %d keys, which cannot rule an addition out".formatted(MIN_KEY_COUNT);
    }

    /** All records of the last partition were written with the present count, and after any addition. */
    private @Nullable String findEvidenceForAnyPartitioner(List<Long> startOffsets, List<Long> endOffsets) {
        int lastPartition = endOffsets.size() - 1;
        int divisor = 1 + lastPartition / MAX_FULL_SAMPLE_COUNT;
        int recordCount = Math.max(5 * MIN_KEY_COUNT, MAX_RECORD_COUNT / divisor);
        var limits = new KeySample.Limits(recordCount, recordCount, MAX_BYTES / divisor);
        List<KeySample> heads = samplePartitions(startOffsets::get, endOffsets, partition -> limits);
        List<KeySample> tails =
                samplePartitions(partition -> endOffsets.get(partition) - recordCount, endOffsets, partition -> limits);
        KeySample lastHead = heads.get(lastPartition);
        if (matchesDefaultPartitioner(List.of(lastHead, tails.get(lastPartition)), endOffsets.size())) {
            return "some keys match no default partitioner, but none of them is in partition %d"
                    .formatted(lastPartition);
        }
        Map<Long, Integer> partitionsByKey = new HashMap<>();
        for (KeySample sample : Stream.concat(heads.stream(), tails.stream()).toList()) {
            for (long key : sample.getKeys()) {
                int firstPartition = partitionsByKey.computeIfAbsent(key, unused -> sample.partition);
                if (firstPartition != sample.partition) {
                    return "partitions %d and %d have the same key".formatted(firstPartition, sample.partition);
                }
            }
            if (lastHead.getFirstOffset() == 0
                    && sample.countKeysBefore(lastHead.getFirstTimestamp() - MAX_FIRST_RECORD_DELAY_MILLIS)
                            >= MIN_KEY_COUNT
                    && lastHead.countKeysBefore(lastHead.getFirstTimestamp() - MAX_FIRST_RECORD_DELAY_MILLIS) == 0) {
                return "partition %d begins later than partition %d".formatted(lastPartition, sample.partition);
            }
        }
        return null;
    }

    private static boolean matchesDefaultPartitioner(List<KeySample> samples, int count) {
        return Arrays.stream(KeyPlacement.values())
                .anyMatch(placement -> samples.stream().allMatch(sample -> sample.getKeys().stream()
                        .allMatch(key -> placement.selectPartition(key, count) == sample.partition)));
    }

    private List<KeySample> samplePartitions(
            IntToLongFunction getStartOffset, List<Long> endOffsets, IntFunction<KeySample.Limits> getLimits) {
        List<KeySample> samples = IntStream.range(0, endOffsets.size())
                .mapToObj(partition -> new KeySample(
                        partition,
                        Math.max(oldestOffsets.get(partition), getStartOffset.applyAsLong(partition)),
                        getLimits.apply(partition)))
                .toList();
        var scanner = new LogScanner(FETCH_BYTES);
        samples.forEach(sample -> scanner.addRange(
                new TopicPartition(topic, sample.partition),
                sample.startOffset,
                endOffsets.get(sample.partition),
                sample::addBatch));
        while (runRequests(scanner::advanceRanges)) {
            if (BrokerClient.getMonotonicMillis() > deadlineMillis) {
                throw new ConnectorException(
                        "Cannot sample the keys of topic '%s' within %d ms".formatted(topic, TIMEOUT_MILLIS));
            }
        }
        return samples;
    }

    private List<Long> listOffsets(OffsetQuery.Target target) {
        return runRequests(retries -> TopicOffsets.listOffsets(retries, topic, partitionCount, target));
    }

    private <T> T runRequests(Function<RetryLoop, T> requests) {
        return clients.runRequests("sample the keys of topic '%s'".formatted(topic), requests);
    }
}
