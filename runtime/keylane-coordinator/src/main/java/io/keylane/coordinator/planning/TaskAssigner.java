package io.keylane.coordinator.planning;

import io.keylane.protocol.KeyGroupCounts;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns key groups and source partitions to tasks.
 *
 * <p>If the key group count is a multiple of the partition count, keyed input puts key group g in partition
 * {@code g % partitionCount}. The key groups are sorted by that partition and cut into one equal range per task, and a
 * partition is read by the task that owns the middle of its key groups. So no record changes its task if the task count
 * divides the partition count. With more tasks than partitions, a partition feeds consecutive tasks, which are on the
 * same worker.
 */
public final class TaskAssigner {
    /** More partitions are usually files, and each key group costs the storage nodes memory. */
    private static final int MAX_ALIGNMENT_FACTOR = 4;

    private TaskAssigner() {}

    /** Returns the smallest multiple of the first source's partition count that is at least 1,024, or 1,024 above 4,096 partitions. */
    public static int chooseKeyGroupCount(List<SourcePosition> positions) {
        return alignKeyGroupCount(KeyGroupCounts.DEFAULT_COUNT, positions);
    }

    /** Rounds {@code minCount} up to a multiple of the first source's partition count, unless that has over four times as many. */
    public static int alignKeyGroupCount(int minCount, List<SourcePosition> positions) {
        int partitionCount = countFirstSourcePartitions(positions);
        return partitionCount > MAX_ALIGNMENT_FACTOR * minCount
                ? minCount
                : (minCount + partitionCount - 1) / partitionCount * partitionCount;
    }

    /** Returns the task of each key group. Requires {@code taskCount <= keyGroupCount}. */
    static int[] assignKeyGroups(int keyGroupCount, List<SourcePosition> positions, int taskCount) {
        int[] keyGroups = sortKeyGroups(keyGroupCount, positions);
        int[] owners = new int[keyGroupCount];
        for (int rank = 0; rank < keyGroupCount; rank++) {
            owners[keyGroups[rank]] = (int) ((2L * rank + 1) * taskCount / (2L * keyGroupCount));
        }
        return owners;
    }

    /** Returns the key groups in the order of their tasks, which is the same for every task count. */
    public static int[] sortKeyGroups(int keyGroupCount, List<SourcePosition> positions) {
        int partitionCount = countFirstSourcePartitions(positions);
        return IntStream.range(0, Math.min(partitionCount, keyGroupCount))
                .flatMap(partition -> IntStream.iterate(
                        partition, keyGroup -> keyGroup < keyGroupCount, keyGroup -> keyGroup + partitionCount))
                .toArray();
    }

    /** Requires {@code positions} to be in partition order within each source. */
    static List<AssignedPartition> assignPartitions(List<SourcePosition> positions, int taskCount) {
        Map<String, List<SourcePosition>> positionsBySource = positions.stream()
                .collect(Collectors.groupingBy(SourcePosition::source, LinkedHashMap::new, Collectors.toList()));
        List<AssignedPartition> partitions = new ArrayList<>();
        for (List<SourcePosition> sourcePositions : positionsBySource.values()) {
            for (int index = 0; index < sourcePositions.size(); index++) {
                int task = (int) ((2L * index + 1) * taskCount / (2L * sourcePositions.size()));
                partitions.add(new AssignedPartition(sourcePositions.get(index), task));
            }
        }
        return partitions;
    }

    static int countFirstSourcePartitions(List<SourcePosition> positions) {
        long partitionCount = positions.stream()
                .filter(position -> position.source().equals(positions.get(0).source()))
                .count();
        return (int) Math.max(1, partitionCount);
    }
}
