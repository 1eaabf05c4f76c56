package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.state.Change.HaltJob;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.Failure;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class LeaderFaultTest {
    static LongStream generateSeeds() {
        return LongStream.range(0, 60);
    }

    @Test
    void failsPermanentlyWhenAllCoordinatorsLostTheirLogs() {
        ScriptedCluster cluster = new ScriptedCluster(4, 3);
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(1000);
        cluster.startCoordinatorsWithEmptyLog();
        cluster.startWorkers();
        cluster.runUntilState(JobState.FAILED, 0);
        assertThat(cluster.getStatus().reason()).contains("lost committed log entries", "storage node 'storage-0'");

        List<ScriptedWorker> workers = cluster.startWorkers();
        cluster.runForMillis(30_000);
        assertThat(workers).allMatch(worker -> worker.assignment == null);
    }

    @Test
    void reportsNoLaterTriggerTimeForCheckpointOfFormerLeader() {
        ScriptedCluster cluster = new ScriptedCluster(7, 3);
        List<ScriptedWorker> workers = cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        workers.forEach(worker -> worker.isAcknowledging = false);
        cluster.runForMillis(2000);
        long lastEpoch = workers.get(0).triggeredEpoch;
        long changeEpochMillis = workers.get(0).environment.getEpochMillis();

        cluster.log.changeLeader();
        cluster.runForMillis(1000);
        workers.forEach(worker -> worker.isAcknowledging = true);
        cluster.runForMillis(1000);

        assertThat(cluster.getCheckpoints())
                .filteredOn(checkpoint -> checkpoint.epoch() == lastEpoch)
                .singleElement()
                .matches(checkpoint -> checkpoint.triggerEpochMillis() < changeEpochMillis);
    }

    @Test
    void failsWhenWorkerIsAheadOfLog() {
        ScriptedCluster cluster = new ScriptedCluster(5, 3);
        ScriptedWorker worker = cluster.startWorkers().get(0);
        cluster.runUntilState(JobState.RUNNING, 1);
        worker.completedEpoch += 100;
        cluster.runUntilState(JobState.FAILED, 1);
        assertThat(cluster.getStatus().reason()).contains("a worker has attempt=1");
    }

    @Test
    void ignoresHaltThatFormerLeaderDerivedFromStaleState() {
        ScriptedCluster cluster = new ScriptedCluster(6, 3);
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        ClusterState staleState =
                ClusterState.fromBytes(cluster.log.getCommittedState().toBytes());
        cluster.runForMillis(1000);

        List<Command> proposals = new ArrayList<>();
        ReplicatedLog recordingLog = new ReplicatedLog() {
            @Override
            public void start(Listener listener) {
                listener.restoreSnapshot(staleState.toBytes());
                listener.handleLeadership(0);
            }

            @Override
            public void proposeCommand(byte[] command) {
                proposals.add(Command.fromBytes(command));
            }
        };
        Coordinator staleLeader =
                new Coordinator(cluster.simulation.startNode("stale"), CoordinatorSettings.DEFAULTS, recordingLog);
        staleLeader.start();
        StorageJobReport ahead = new StorageJobReport(
                1, 1, 1, cluster.getJob().getCompleted(), new int[0], new int[0], List.of(), null, false);
        staleLeader.handleMessage(
                "storage-0",
                new StorageReport(
                        SimulatedNode.createEndpoint("storage-0"),
                        "",
                        1,
                        List.of(ahead),
                        0,
                        "",
                        ScrubReport.EMPTY,
                        List.of(),
                        DiskUsage.UNKNOWN,
                        0));
        cluster.runUntil(() -> !proposals.isEmpty(), 1000);

        assertThat(proposals.get(0).change()).isInstanceOf(HaltJob.class);
        assertThat(cluster.log.getCommittedState().applyCommand(proposals.get(0)))
                .isFalse();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsOneHistoryUnderRandomFaults(long seed) {
        ScriptedCluster cluster = new ScriptedCluster(seed, 4);
        SplittableRandom random = cluster.simulation.createRandom();
        cluster.simulation.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
        cluster.log.setConditions(SimulatedLog.Conditions.UNRELIABLE);
        Set<CheckpointId> completed = new HashSet<>(Set.of(CheckpointId.INITIAL));
        cluster.log.addCommitObserver(command -> {
            assertThat(cluster.getJob().lifecycle()).isNotInstanceOf(Lifecycle.LogLost.class);
            completed.add(cluster.getJob().getCompleted());
        });
        Map<Integer, CheckpointId> parents = new HashMap<>();
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof WorkerDirective directive) {
                assertThat(completed.contains(directive.completed()))
                        .as("%s is committed", directive)
                        .isTrue();
            } else if (message instanceof Assignment assignment) {
                assertThat(parents.computeIfAbsent(assignment.attempt(), attempt -> assignment.parent()))
                        .isEqualTo(assignment.parent());
            }
            return message;
        });
        List<ScriptedWorker> workers = new ArrayList<>(cluster.startWorkers());

        for (int step = 0; step < 40; step++) {
            String coordinator = ScriptedCluster.COORDINATOR_NAMES.get(random.nextInt(3));
            int workerIndex = random.nextInt(workers.size());
            switch (random.nextInt(8)) {
                case 0 -> cluster.log.changeLeader();
                case 1 -> cluster.startCoordinator(coordinator);
                case 2 ->
                    cluster.simulation.getNetwork().partition(List.of(coordinator), ScriptedCluster.COORDINATOR_NAMES);
                case 3 ->
                    cluster.simulation
                            .getNetwork()
                            .isolateNode(workers.get(workerIndex).getName());
                case 4 ->
                    workers.set(
                            workerIndex,
                            cluster.startWorker(workers.get(workerIndex).getName()));
                case 5 -> workers.get(workerIndex).failure = new Failure(false, "example", "", -1, -1);
                default -> cluster.simulation.getNetwork().healPartitions();
            }
            cluster.runForMillis(random.nextInt(3000));
        }
        cluster.simulation.getNetwork().healPartitions();
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
        cluster.log.setConditions(SimulatedLog.Conditions.RELIABLE);
        cluster.runForMillis(30_000);

        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
        long nowMillis = workers.get(0).environment.getEpochMillis();
        cluster.runForMillis(cluster.getStatus().incidents().stream()
                .mapToLong(incident -> incident.epochMillis() + incident.readmissionDelayMillis() + 2000 - nowMillis)
                .reduce(0, Math::max));
        assertThat(cluster.getJob().attempt().workers()).hasSize(2);
        assertThat(cluster.getCheckpoints().stream()
                        .map(summary -> new CheckpointId(summary.attempt(), summary.epoch()))
                        .toList())
                .isSorted()
                .doesNotHaveDuplicates();
        CompletableFuture<StopResponse> stop = cluster.getLeader().stopJob(null);
        cluster.runForMillis(2000);
        assertThat(stop).isCompleted();
        for (String name : ScriptedCluster.COORDINATOR_NAMES) {
            assertThat(cluster.getCoordinator(name).getState().toBytes())
                    .isEqualTo(cluster.log.getCommittedState().toBytes());
        }
    }

    @Test
    void sendsNoPlacementToStorageNodeThatIsAheadOfLog() {
        ScriptedCluster cluster = new ScriptedCluster(4, 3);
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(1000);
        cluster.startCoordinatorsWithEmptyLog();
        // A restarted storage node reports no placement, and would delete the shards that a new one omits.
        cluster.storageNodes.forEach(ScriptedStorageNode::forgetPlacements);
        List<String> placementReceivers = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof PlacementUpdate) {
                placementReceivers.add(receiver);
            }
            return message;
        });

        cluster.startWorkers();
        cluster.runUntilState(JobState.FAILED, 0);
        cluster.runForMillis(1000);

        assertThat(placementReceivers).isEmpty();
    }
}
