package io.keylane.coordinator.planning;

import io.keylane.coordinator.state.Attempt;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which task does which work.
 *
 * @param partitionReaders the task of each source partition, in the order of the attempt's partitions
 */
public record TaskLayout(int taskCount, int[] keyGroupOwners, int[] partitionReaders) {
    /** Marks work that is not assigned yet, while a layout is planned. */
    static final int NO_TASK = -1;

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

    TaskLayout copyLayout() {
        return new TaskLayout(taskCount, keyGroupOwners.clone(), partitionReaders.clone());
    }

    /** The reader of the first partition of each of {@code mergedSources} also gets all others. */
    List<AssignedPartition> assignPartitions(List<SourcePosition> positions, Set<String> mergedSources) {
        Map<String, Integer> firstReaders = new HashMap<>();
        List<AssignedPartition> partitions = new ArrayList<>();
        for (int index = 0; index < positions.size(); index++) {
            SourcePosition position = positions.get(index);
            int reader = partitionReaders[index];
            int firstReader = firstReaders.computeIfAbsent(position.source(), source -> reader);
            partitions.add(
                    new AssignedPartition(position, mergedSources.contains(position.source()) ? firstReader : reader));
        }
        return List.copyOf(partitions);
    }
}
