package io.keylane.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.state.Attempt;
import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlanningTest {
    @ParameterizedTest
    @CsvSource({"1,1024", "32,1024", "12,1032", "500,1500", "2000,2000", "4096,4096", "4097,1024", "33000,1024"})
    void choosesMultipleOfPartitionCount(int partitionCount, int expectedCount) {
        assertThat(TaskAssigner.chooseKeyGroupCount(createPositions(partitionCount)))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({
        "1024,32,4,1024",
        "1032,12,6,1032",
        "1500,500,500,1500",
        "1024,32,6,970",
        "1024,4,8,512",
        "1024,32,1000,32",
        "7,32,7,0"
    })
    void balancesAndAlignsKeyGroups(int keyGroupCount, int partitionCount, int taskCount, int minAlignedCount) {
        List<SourcePosition> positions = createPositions(partitionCount);
        int[] owners = TaskAssigner.assignKeyGroups(keyGroupCount, positions, taskCount);
        int[] readers = TaskAssigner.assignPartitions(positions, taskCount).stream()
                .mapToInt(AssignedPartition::task)
                .toArray();
        assertBalanced(Arrays.stream(owners), taskCount, 1);
        assertBalanced(Arrays.stream(readers), taskCount, 1);
        assertThat(Arrays.stream(owners).distinct()).hasSize(taskCount);
        assertThat(IntStream.range(0, keyGroupCount)
                        .filter(keyGroup -> owners[keyGroup] == readers[keyGroup % partitionCount])
                        .count())
                .isGreaterThanOrEqualTo(minAlignedCount);
    }

    @ParameterizedTest
    @CsvSource({"3,1", "4,1", "5,5", "6,3", "9,3", "20,4"})
    void balancesReplicasAcrossZones(int nodeCount, int zoneCount) {
        List<StorageNodeView> nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> new StorageNodeView(
                        new NodeEndpoint("storage-" + index, "", 0),
                        "zone-" + index % zoneCount,
                        StorageNodeView.Health.AVAILABLE,
                        false,
                        false,
                        0,
                        Set.of(),
                        DiskUsage.UNKNOWN))
                .toList();
        Placement placement =
                PlacementPlanner.createPlacement(TaskAssigner.sortKeyGroups(1024, createPositions(8)), nodes);
        assertBalanced(Arrays.stream(placement.replicas()), nodeCount, 1);
        assertBalanced(IntStream.range(0, 1024).map(shard -> placement.getReplica(shard, 0)), nodeCount, 2);
        for (int offset = 0; offset < placement.replicas().length; offset += Placement.REPLICA_COUNT) {
            int[] shardNodes = Arrays.copyOfRange(placement.replicas(), offset, offset + Placement.REPLICA_COUNT);
            assertThat(shardNodes).doesNotHaveDuplicates();
            assertThat(Arrays.stream(shardNodes).map(node -> node % zoneCount).distinct())
                    .hasSize(Math.min(zoneCount, Placement.REPLICA_COUNT));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1032,12,6",
        "1080,60,6",
        "1500,500,50",
        "1024,4,2",
        "1100,100,50",
        "1026,6,6",
        "1024,12,6",
        "1024,60,6",
        "1024,500,50",
        "1025,4,2"
    })
    void keepsWorkOfSurvivorsAndMovesPartitionsWithTheirKeyGroups(
            int keyGroupCount, int partitionCount, int workerCount) {
        List<SourcePosition> positions = createPositions(partitionCount);
        TaskLayout even = TaskLayout.createEven(keyGroupCount, positions, 10 * workerCount);
        Attempt previous = new Attempt(
                1,
                "",
                true,
                createWorkers(0, workerCount, 10),
                even.keyGroupOwners(),
                even.assignPartitions(positions, Set.of()),
                workerCount,
                Map.of(),
                Map.of(),
                List.of(),
                Map.of(),
                "",
                null,
                null,
                List.of());

        TaskLayout layout = SurvivorLayout.planLayout(
                previous,
                new WorkerPool(createWorkers(1, workerCount, 10), Map.of("worker-1", 0.5)),
                positions,
                LoadHistory.EMPTY.estimateProfile(keyGroupCount, positions));

        assertSurvivorsKeep(even.keyGroupOwners(), layout.keyGroupOwners());
        assertSurvivorsKeep(even.partitionReaders(), layout.partitionReaders());
        int[] owners = layout.keyGroupOwners();
        LoadProfile profile = LoadHistory.EMPTY.estimateProfile(keyGroupCount, positions);
        double[] taskLoads = profile.computeTaskLoads(layout);
        double meanWorkerLoad = Arrays.stream(taskLoads).sum() / (workerCount - 1);
        for (int firstTask = 0; firstTask < taskLoads.length; firstTask += 10) {
            assertThat(Arrays.stream(taskLoads, firstTask, firstTask + 10).sum())
                    .as("load of the worker with task=%d", firstTask)
                    .isLessThanOrEqualTo(1.5 * meanWorkerLoad);
        }
        if (partitionCount == workerCount || keyGroupCount % partitionCount != 0) {
            // A second partition would double one worker's load, or no key group belongs to one partition.
            assertBalanced(Arrays.stream(owners), layout.taskCount(), 1);
            return;
        }
        int[] readers = layout.partitionReaders();
        assertThat(IntStream.range(0, keyGroupCount))
                .allMatch(keyGroup -> owners[keyGroup] / 10 == readers[keyGroup % partitionCount] / 10);
        // Apart from adopted partitions, an adopter exceeds its worker's least loaded task by at most one key group.
        for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
            if (even.keyGroupOwners()[keyGroup] < 10) {
                int firstTask = owners[keyGroup] / 10 * 10;
                double minLoad = Arrays.stream(taskLoads, firstTask, firstTask + 10)
                        .min()
                        .orElseThrow();
                int adopter = owners[keyGroup];
                double adoptedPartitionLoad = IntStream.range(0, partitionCount)
                        .filter(index -> even.partitionReaders()[index] < 10 && readers[index] == adopter)
                        .mapToDouble(index -> profile.partitionLoads()[index])
                        .sum();
                assertThat(taskLoads[adopter] - adoptedPartitionLoad - minLoad)
                        .isLessThan(1.001 * profile.keyGroupLoads()[keyGroup]);
            }
        }
        if (workerCount > 2) {
            assertThat(Arrays.stream(readers).filter(task -> task < 10))
                    .as("partitions of the slow worker")
                    .hasSize(partitionCount / workerCount);
            assertBalanced(
                    Arrays.stream(readers).filter(task -> task >= 10).map(task -> task / 10 - 1), workerCount - 2, 1);
        }
    }

    /** The tasks 0 to 9 are lost, so the others' indexes fall by 10. */
    private static void assertSurvivorsKeep(int[] oldTasks, int[] newTasks) {
        assertThat(IntStream.range(0, oldTasks.length))
                .allMatch(
                        index -> oldTasks[index] < 10 ? newTasks[index] >= 0 : newTasks[index] == oldTasks[index] - 10);
    }

    static List<AssignedWorker> createWorkers(int firstIndex, int endIndex, int taskCount) {
        return IntStream.range(0, endIndex - firstIndex)
                .mapToObj(index -> new AssignedWorker(
                        new NodeEndpoint("worker-" + (firstIndex + index), "", 0),
                        1,
                        IntStream.range(taskCount * index, taskCount * (index + 1))
                                .toArray()))
                .toList();
    }

    private static void assertBalanced(IntStream values, int valueCount, int maxDifference) {
        int[] counts = new int[valueCount];
        values.forEach(value -> counts[value]++);
        Arrays.sort(counts);
        assertThat(counts[valueCount - 1] - counts[0]).isLessThanOrEqualTo(maxDifference);
    }

    static List<SourcePosition> createPositions(int partitionCount) {
        return IntStream.range(0, partitionCount)
                .mapToObj(partition -> new SourcePosition("input", partition, "", 0, 0))
                .toList();
    }
}
