package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RescaleTest {
    private static final int KEY_GROUP_COUNT = 16;
    private static final long LOAD_INTERVAL_MILLIS = 500;

    private final ScriptedCluster cluster = new ScriptedCluster(4, 3);
    private final List<ScriptedWorker> workers = new ArrayList<>(cluster.startWorkers());
    private final long[] recordCounts = new long[KEY_GROUP_COUNT];
    private long busyNanos;

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(1000);
    }

    @Test
    void handsOverOnlyWhenLastCheckpointIsPublished() {
        workers.get(0).isPublishing = false;
        cluster.startWorker("worker-2");
        cluster.runForMillis(3000);
        long lastEpoch = workers.get(0).triggeredEpoch;
        assertThat(workers.get(0).directive.isStopping()).isTrue();
        assertThat(getAttempt()).isEqualTo(1);

        workers.get(0).isPublishing = true;
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(workers.get(0).assignment.parent().epoch()).isEqualTo(lastEpoch);
        assertThat(workers.get(0).directive.isStopping()).isFalse();
        assertThat(cluster.getCheckpoints())
                .allMatch(summary -> summary.declineReason().isEmpty());
    }

    @Test
    void reportsConfiguredTasksOfWorkerThatMergesThem() {
        ScriptedWorker worker = cluster.startWorker("worker-2");
        worker.mergedTaskCount = 5;
        cluster.runUntilState(JobState.RUNNING, 2);

        assertThat(worker.assignment.workers().get(2).tasks()).hasSize(2);
        assertThat(cluster.getStatus().workers())
                .extracting(status -> status.taskCount())
                .containsExactly(2, 2, 10);
    }

    @Test
    void startsAttemptWhenHandoverTimesOut() {
        workers.get(0).isAcknowledging = false;
        cluster.startWorker("worker-2");
        cluster.runUntil(() -> getAttempt() == 2, 6500);
    }

    @Test
    void resumesSourcesWhenJoiningWorkerDiesDuringHandover() {
        workers.get(0).isPublishing = false;
        cluster.startWorker("worker-2");
        cluster.runUntil(() -> workers.get(0).directive.isStopping(), 2000);
        cluster.crashNode("worker-2");
        cluster.runForMillis(10_000);
        assertThat(workers.get(0).directive.isStopping()).isFalse();
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void dismissesLeavingWorkerAfterOneChangeWithItsReplacement() {
        workers.get(1).phase = WorkerPhase.LEAVING;
        cluster.runForMillis(500);
        assertThat(workers.get(1).isDismissed).isFalse();
        cluster.startWorker("worker-2");
        cluster.runUntil(() -> workers.get(1).isDismissed, 2000);
        cluster.crashNode("worker-1");
        cluster.runForMillis(5000);

        assertThat(getAttempt()).isEqualTo(2);
        assertThat(cluster.getStatus().workers())
                .extracting(WorkerStatus::name)
                .containsExactly("worker-0", "worker-2");
    }

    @Test
    void stopsWhenAllWorkersLeaveAndResumesWithWaitingNewGraph() {
        workers.forEach(worker -> worker.phase = WorkerPhase.LEAVING);
        ScriptedWorker successor = cluster.startWorker("worker-2");
        successor.graphFingerprint = "other";
        cluster.runUntilState(JobState.STOPPED, 1);
        cluster.runUntil(() -> workers.stream().allMatch(worker -> worker.isDismissed), 500);
        ScriptedCluster.WORKER_NAMES.forEach(cluster::crashNode);

        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(successor.assignment.parent().epoch()).isEqualTo(workers.get(0).triggeredEpoch);
    }

    @Test
    void joinsColdWorkersTogetherWhenAllHaveWarmedUp() {
        runWithLoad(2, 0.3, second -> -1);
        List<ScriptedWorker> joining = List.of(cluster.startWorker("worker-2"), cluster.startWorker("worker-3"));
        joining.forEach(worker -> worker.phase = WorkerPhase.COLD);
        runWithLoad(5, 0.3, second -> -1);
        joining.get(0).phase = WorkerPhase.READY;
        runWithLoad(5, 0.3, second -> -1);
        assertThat(getAttempt()).isEqualTo(1);
        assertThat(joining.get(1).warmUpAssignment.workers()).hasSize(1);
        assertThat(joining.get(1).warmUpAssignment.partitions()).hasSize(2);

        joining.get(1).phase = WorkerPhase.READY;
        runWithLoad(5, 0.3, second -> -1);
        assertThat(getAttempt()).isEqualTo(2);
        assertThat(cluster.getJob().attempt().workers()).hasSize(4);
    }

    @Test
    void extendsWaitForExpectedWorkersWithEachArrival() {
        ScriptedCluster.WORKER_NAMES.forEach(cluster::crashNode);
        cluster.runForMillis(1000);
        cluster.startWorker("worker-2");
        cluster.runForMillis(8000);
        cluster.startWorker("worker-2");
        cluster.runForMillis(8000);
        assertThat(getAttempt()).isEqualTo(1);
        cluster.runUntil(() -> getAttempt() == 2, 2500);
    }

    @Test
    void joinsColdWorkerToIdleJobWithoutWarmUp() {
        ScriptedWorker joining = cluster.startWorker("worker-2");
        joining.phase = WorkerPhase.COLD;
        cluster.runUntil(() -> joining.assignment != null, 1500);
        assertThat(joining.warmUpAssignment).isNull();
    }

    @Test
    void isolatesHotKeyGroupOnceAndKeepsThatThroughRecovery() {
        runWithLoad(25, 0.95, second -> 5);
        assertThat(getAttempt()).isEqualTo(1);
        runWithLoad(600, 0.95, second -> 5);
        assertThat(getAttempt()).isEqualTo(2);
        assertThat(countKeyGroupsOfOwner(5)).isOne();

        workers.set(1, cluster.startWorker("worker-1"));
        cluster.runUntilState(JobState.RUNNING, 3);
        assertThat(countKeyGroupsOfOwner(5)).isOne();
    }

    @Test
    void rebalancesWithoutDiscardingEpochsThatDrainSlowly() {
        runWithLoad(25, 0.95, second -> 5);
        workers.get(0).drainedEpoch = workers.get(0).triggeredEpoch;
        runWithLoad(60, 0.95, second -> 5);
        long triggeredEpoch = workers.get(0).triggeredEpoch;
        assertThat(getAttempt()).isEqualTo(1);

        workers.get(0).drainedEpoch = Long.MAX_VALUE;
        cluster.runUntilState(JobState.RUNNING, 2);

        assertThat(workers.get(0).assignment.parent().epoch()).isGreaterThanOrEqualTo(triggeredEpoch);
    }

    @Test
    void keepsAssignmentBelowSaturation() {
        runWithLoad(300, 0.59, second -> 5);
        assertThat(getAttempt()).isEqualTo(1);
    }

    @ParameterizedTest(name = "utilization={0}")
    @ValueSource(doubles = {0.61, 0.7})
    void changesAssignmentOnceAboveSaturation(double utilization) {
        runWithLoad(300, utilization, second -> 5);
        assertThat(getAttempt()).isEqualTo(2);
        assertThat(countKeyGroupsOfOwner(5)).isOne();
    }

    @Test
    void keepsAssignmentOfSaturatedJobWithEvenLoad() {
        runWithLoad(300, 1, second -> -1);
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void keepsAssignmentWhileHotKeyMovesEveryFewSeconds() {
        int[] hotKeyGroups = new Random(1).ints(200, 0, KEY_GROUP_COUNT).toArray();
        runWithLoad(600, 1, second -> hotKeyGroups[second / 4]);
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void backsOffWhileHotKeyMovesAfterEachChange() {
        runWithLoad(1000, 1, second -> getAttempt() % 4);
        // 30 s, 60 s, 120 s, 240 s and 480 s; without the back-off, every 30 s.
        assertThat(getAttempt()).isBetween(4, 6);
    }

    /** Each key group gets 1,000 records per second, and the hot one 8,000 more. */
    private void runWithLoad(int seconds, double utilization, IntUnaryOperator hotKeyGroupBySecond) {
        for (long millis = 0; millis < seconds * 1000L; millis += LOAD_INTERVAL_MILLIS) {
            cluster.runForMillis(LOAD_INTERVAL_MILLIS);
            int hotKeyGroup = hotKeyGroupBySecond.applyAsInt((int) (millis / 1000));
            Arrays.setAll(
                    recordCounts,
                    keyGroup -> recordCounts[keyGroup] + LOAD_INTERVAL_MILLIS * (keyGroup == hotKeyGroup ? 9 : 1));
            busyNanos += (long) (utilization * LOAD_INTERVAL_MILLIS * 1_000_000);
            workers.forEach(this::sendLoadReport);
        }
    }

    private void sendLoadReport(ScriptedWorker worker) {
        int[] tasks = worker.findTasks(worker.assignment);
        int[] owners = worker.assignment.keyGroupOwners();
        long[] ownedCounts = IntStream.range(0, KEY_GROUP_COUNT)
                .filter(keyGroup -> Arrays.binarySearch(tasks, owners[keyGroup]) >= 0)
                .mapToLong(keyGroup -> recordCounts[keyGroup])
                .toArray();
        worker.environment
                .getTransport()
                .sendMessage(
                        cluster.log.getLeaderName(),
                        new LoadReport(
                                worker.jobName,
                                worker.incarnation,
                                worker.assignment.attempt(),
                                cluster.simulation.getNanos(),
                                new long[] {busyNanos, busyNanos},
                                ownedCounts,
                                false,
                                false));
    }

    private long countKeyGroupsOfOwner(int keyGroup) {
        int[] owners = cluster.getJob().attempt().keyGroupOwners();
        return Arrays.stream(owners).filter(owner -> owner == owners[keyGroup]).count();
    }

    private int getAttempt() {
        return cluster.getJob().attempt().number();
    }
}
