package io.keylane.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.SourcePosition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LoadBalancerTest {
    private static final int HOT_CARD_KEY_GROUP = 700;
    private static final int HOT_MERCHANT_KEY_GROUP = 77;

    @ParameterizedTest
    @CsvSource({"1024,32,16", "1024,128,64", "1500,500,500", "1024,32,500", "1024,32,1000"})
    void relievesTasksOfHotKeysAndKeepsAlignment(int keyGroupCount, int partitionCount, int taskCount) {
        List<SourcePosition> positions = PlanningTest.createPositions(partitionCount);
        LoadProfile profile = createProfile(keyGroupCount, partitionCount, 0.1);
        TaskLayout even = TaskLayout.createEven(keyGroupCount, positions, taskCount);

        TaskLayout balanced =
                LoadBalancer.balanceLayout(even, positions, profile, createPool(1, even.taskCount()), List.of());

        int[] owners = balanced.keyGroupOwners();
        assertThat(Arrays.stream(owners).distinct()).hasSize(taskCount);
        assertThat(Arrays.stream(owners).filter(owner -> owner == owners[HOT_CARD_KEY_GROUP]))
                .hasSize(1);
        assertThat(profile.computeMaxLoad(balanced)).isLessThanOrEqualTo(profile.computeMaxLoad(even));
        if (taskCount <= partitionCount) {
            assertThat(balanced.partitionReaders()[HOT_CARD_KEY_GROUP % partitionCount] == owners[HOT_CARD_KEY_GROUP])
                    .as("the card's task reads its partition, which is below twice the mean load only with 16 tasks")
                    .isEqualTo(taskCount == 16);
            // Only the two bundles with a hot key group are split.
            assertThat(countUnaligned(balanced)).isLessThanOrEqualTo(2L * keyGroupCount / partitionCount);
        }
    }

    @Test
    void movesWholePartitionsWhileThatHelps() {
        List<SourcePosition> positions = PlanningTest.createPositions(64);
        LoadProfile profile = createProfile(1024, 64, 0.05);
        TaskLayout even = TaskLayout.createEven(1024, positions, 8);

        TaskLayout balanced =
                LoadBalancer.balanceLayout(even, positions, profile, createPool(1, even.taskCount()), List.of());

        assertThat(countUnaligned(balanced)).isZero();
        double meanLoad =
                Arrays.stream(profile.computeTaskLoads(even)).average().orElseThrow();
        assertThat(profile.computeMaxLoad(even)).isGreaterThan(1.2 * meanLoad);
        assertThat(profile.computeMaxLoad(balanced)).isLessThanOrEqualTo(1.1 * meanLoad);
    }

    @Test
    void keepsEvenLayoutForEvenOrUnknownLoad() {
        List<SourcePosition> positions = PlanningTest.createPositions(32);
        int[] expectedOwners = TaskLayout.createEven(1024, positions, 8).keyGroupOwners();
        LoadHistory even = new LoadHistory(positions, List.of(createProfile(1024, 32, 0)), 0.15);
        LoadHistory otherPartitions =
                new LoadHistory(PlanningTest.createPositions(16), List.of(createProfile(1024, 16, 0.3)), 0.15);

        for (LoadHistory history : List.of(even, otherPartitions, LoadHistory.EMPTY)) {
            assertThat(history.planLayout(1024, positions, createPool(8, 1)).keyGroupOwners())
                    .isEqualTo(expectedOwners);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 49, 43})
    void givesHotPartitionItsOwnWorker(int workerCount) {
        List<SourcePosition> positions = PlanningTest.createPositions(100);
        var history = new LoadHistory(positions, List.of(createProfile(1100, 100, 0.05)), 0.15);
        WorkerPool pool = createPool(workerCount, 10);
        TaskLayout even = TaskLayout.createEven(1100, positions, pool.countTasks());

        TaskLayout layout = history.planLayout(1100, positions, pool);

        int[] owners = layout.keyGroupOwners();
        int reader = layout.partitionReaders()[HOT_CARD_KEY_GROUP % 100];
        assertThat(Arrays.stream(owners).distinct()).hasSize(pool.countTasks());
        assertThat(owners[HOT_CARD_KEY_GROUP]).isNotEqualTo(reader);
        assertThat(owners[HOT_CARD_KEY_GROUP]).isEqualTo(even.keyGroupOwners()[HOT_CARD_KEY_GROUP]);
        assertThat(owners).containsOnlyOnce(owners[HOT_CARD_KEY_GROUP]);
        assertThat(Arrays.stream(layout.partitionReaders()).filter(task -> task / 10 == reader / 10))
                .hasSize(1);
        assertThat(IntStream.range(0, 1100).filter(keyGroup -> owners[keyGroup] / 10 == reader / 10))
                .hasSize(11)
                .allMatch(keyGroup -> keyGroup % 100 == HOT_CARD_KEY_GROUP % 100);
        assertThat(history.findRelievedReader(layout, even, pool)).isEqualTo("worker-0");
        assertThat(history.findRelievedReader(layout, layout, pool)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"100,50,10,0.05", "100,50,4,0.05", "100,50,10,0", "12,6,10,0.05"})
    void keepsKeyGroupsOnWorkerOfTheirPartition(int partitionCount, int workerCount, int taskCount, double hotShare) {
        List<SourcePosition> positions = PlanningTest.createPositions(partitionCount);
        int keyGroupCount = TaskAssigner.chooseKeyGroupCount(positions);
        var history = new LoadHistory(positions, List.of(createProfile(keyGroupCount, partitionCount, hotShare)), 0.15);

        TaskLayout layout = history.planLayout(keyGroupCount, positions, createPool(workerCount, taskCount));

        assertThat(IntStream.range(0, keyGroupCount)
                        .filter(keyGroup -> layout.keyGroupOwners()[keyGroup] / taskCount
                                != layout.partitionReaders()[keyGroup % partitionCount] / taskCount))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"100,50,0", "100,6,0.05", "2,6,0.05"})
    void isolatesNoPartitionWithoutDominantKeyGroup(int partitionCount, int workerCount, double hotShare) {
        List<Bundle> bundles = Bundle.listBundles(1100, PlanningTest.createPositions(partitionCount));

        assertThat(HotPartition.findPartition(bundles, createProfile(1100, partitionCount, hotShare), workerCount))
                .isNull();
    }

    private static WorkerPool createPool(int workerCount, int tasksPerWorker) {
        return new WorkerPool(PlanningTest.createWorkers(0, workerCount, tasksPerWorker), Map.of());
    }

    /** Each event has two keys, of which the first selects the partition. One of each kind has {@code hotShare}. */
    private static LoadProfile createProfile(int keyGroupCount, int partitionCount, double hotShare) {
        long eventRate = 2_000_000;
        double[] recordRates = new double[keyGroupCount];
        Arrays.fill(recordRates, 2 * (1 - hotShare) * eventRate / keyGroupCount);
        recordRates[HOT_CARD_KEY_GROUP] += hotShare * eventRate;
        recordRates[HOT_MERCHANT_KEY_GROUP] += hotShare * eventRate;
        long[] offsetDeltas = new long[partitionCount];
        Arrays.fill(offsetDeltas, (long) ((1 - hotShare) * eventRate / partitionCount));
        offsetDeltas[HOT_CARD_KEY_GROUP % partitionCount] += (long) (hotShare * eventRate);
        return LoadProfile.fromMeasurements(recordRates, offsetDeltas);
    }

    private static long countUnaligned(TaskLayout layout) {
        int[] readers = layout.partitionReaders();
        return IntStream.range(0, layout.keyGroupOwners().length)
                .filter(keyGroup -> layout.keyGroupOwners()[keyGroup] != readers[keyGroup % readers.length])
                .count();
    }
}
