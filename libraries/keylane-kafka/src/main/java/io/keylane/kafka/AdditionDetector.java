package io.keylane.kafka;

import io.keylane.api.connector.PartitionBoundary;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an unplanned addition of partitions within the input of a new job that declares no former counts. Kafka does not record
 * additions, so it samples keys. Retention trims partitions unevenly, so it samples each one. Methods block.
 */
final class AdditionDetector {
    /** A key that was written with a lower count is in the partition of the present count with a probability of at most 1/2. */
    static final int MIN_KEY_COUNT = 20;

    private static final int MAX_RECORD_COUNT = 2000;
    private static final int MAX_BYTES = 8 << 20;

    private final KeySampler sampler;
    private final int partitionCount;
    private final List<PartitionBoundary> boundaries;

    AdditionDetector(SharedClients clients, String topic, int partitionCount, List<PartitionBoundary> boundaries) {
        sampler = new KeySampler(clients, topic, partitionCount);
        this.partitionCount = partitionCount;
        this.boundaries = boundaries;
    }

    /** Returns why the records from {@code startOffsets} on may have been written with counts that no boundary separates, or null. */
    @Nullable
    String findEvidence(List<Long> startOffsets) {
        String evidence = findEvidenceFromOffsets(startOffsets);
        // An import may set any retained offset, whatever the start setting.
        return evidence != null || sampler.oldestOffsets.equals(startOffsets)
                ? evidence
                : findEvidenceFromOffsets(sampler.oldestOffsets);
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
        List<Long> endOffsets =
                pending.isEmpty() ? sampler.listEndOffsets() : pending.get(0).offsets();
        return endOffsets.stream().allMatch(offset -> offset == 0)
                ? null
                : findEvidenceInKeys(startOffsets, endOffsets);
    }

    private boolean isPlannedCount(int count) {
        return boundaries.stream().anyMatch(boundary -> boundary.newPartitionCount() == count);
    }

    /** Only keys that a default partitioner has distributed over all partitions rule a later addition out. */
    private @Nullable String findEvidenceInKeys(List<Long> startOffsets, List<Long> endOffsets) {
        // The long sample of partition 0 may show a second producer, and shows the count to a job that starts at the
        // end.
        List<KeySample> samples = sampler.samplePartitions(
                partition -> startOffsets.get(partition) - (partition == 0 ? MAX_RECORD_COUNT / 2 : 0),
                endOffsets,
                partition -> new KeySample.Limits(
                        partition == 0 ? MAX_RECORD_COUNT : MIN_KEY_COUNT, MAX_RECORD_COUNT, MAX_BYTES));
        if (Arrays.stream(KeyPlacement.values()).noneMatch(placement -> samples.stream()
                .allMatch(sample -> sample.matchesPlacement(placement, samples.size())))) {
            return "its keys match no default partitioner with %d partitions".formatted(samples.size());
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
}
