package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer knows about the partitions that were added to its topic. Immutable.
 *
 * @param partitionCount 0 if unknown
 * @param firstTimestamps those of the first records of added partitions, by partition
 */
public record TopicGrowth(int partitionCount, Map<Integer, Long> firstTimestamps) {
    /** Returns the partitions of each addition. {@code readCounts} is {@link ReaderAlignment#getPartitionCounts}. */
    public List<List<Integer>> listAdditions(List<Integer> readCounts) {
        List<List<Integer>> additions = new ArrayList<>();
        for (int index = 0; index < readCounts.size(); index++) {
            int end = index + 1 < readCounts.size() ? readCounts.get(index + 1) : partitionCount;
            if (end > readCounts.get(index)) {
                additions.add(
                        IntStream.range(readCounts.get(index), end).boxed().toList());
            }
        }
        return additions;
    }

    /** Returns null if no record of {@code partitions} is known. */
    public @Nullable Long findFirstTimestamp(List<Integer> partitions) {
        return partitions.stream()
                .map(firstTimestamps::get)
                .filter(Objects::nonNull)
                .min(Long::compare)
                .orElse(null);
    }
}
