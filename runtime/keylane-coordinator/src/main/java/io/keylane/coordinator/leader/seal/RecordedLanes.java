package io.keylane.coordinator.leader.seal;

import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides the recovery point of an attempt with lane commits by lane. */
public final class RecordedLanes {
    private RecordedLanes() {}

    /** Returns what the recovery point has of one lane. Storage may have deleted its commit record. */
    public static EpochAcknowledgment rebuildAcknowledgment(JobRecord job, int laneIndex) {
        RecoveryPoint point = job.recoveryPoint();
        int[] tasks = job.attempt().workers().get(laneIndex).tasks();
        Set<List<Object>> partitions = job.attempt().partitions().stream()
                .filter(partition -> Arrays.stream(tasks).anyMatch(task -> task == partition.task()))
                .map(partition -> toPartitionKey(partition.position()))
                .collect(Collectors.toSet());
        int[] owners = job.attempt().keyGroupOwners();
        return new EpochAcknowledgment(
                point.getWorkerEpoch(laneIndex),
                point.placementVersion(),
                point.positions().stream()
                        .filter(position -> partitions.contains(toPartitionKey(position)))
                        .map(position -> position.withIdentity(""))
                        .toList(),
                Arrays.stream(tasks)
                        .mapToLong(task -> IntStream.range(0, owners.length)
                                .filter(keyGroup -> owners[keyGroup] == task)
                                .mapToLong(keyGroup -> point.keyGroupWatermarks()[keyGroup])
                                .min()
                                .orElseThrow())
                        .toArray(),
                EpochSummary.EMPTY.addRecordCounts(
                        Objects.requireNonNull(job.laneCommits()).recordCounts().get(laneIndex)),
                point.vector() == null
                        ? new int[0]
                        : point.vector().workers().get(laneIndex).cursorLags(),
                new long[0],
                List.of(),
                EpochKind.LANE);
    }

    private static List<Object> toPartitionKey(SourcePosition position) {
        return List.of(position.source(), position.partition());
    }
}
