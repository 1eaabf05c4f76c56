package io.keylane.coordinator.planning;

import io.keylane.coordinator.state.Attempt;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which task does which work.
 *
 * @param partitionReaders the task of each source partition, in the order of the attempt's partitions
 */
public record TaskLayout(int taskCount, int[] keyGroupOwners, int[] partitionReaders) {
    public static TaskLayout fromAttempt(Attempt attempt) {
        return new TaskLayout(
                attempt.getTaskCount(),
                attempt.keyGroupOwners(),
                attempt.partitions().stream().mapToInt(AssignedPartition::task).toArray());
    }

    static TaskLayout createEven(int keyGroupCount, List<SourcePosition> positions, int taskCount) {
        return new TaskLayout(
                taskCount,
                TaskAssigner.assignKeyGroups(keyGroupCount, positions, taskCount),
                TaskAssigner.assignPartitions(positions, taskCount).stream()
                        .mapToInt(AssignedPartition::task)
                        .toArray());
    }

    List<AssignedPartition> assignPartitions(List<SourcePosition> positions) {
        return IntStream.range(0, positions.size())
                .mapToObj(index -> new AssignedPartition(positions.get(index), partitionReaders[index]))
                .toList();
    }
}
