package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.Failure;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import io.keylane.protocol.testing.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MembershipTest {
    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(1000);
    }

    @Test
    void replacesKilledWorkerAfterDisconnectTimeout() {
        cluster.crashNode("worker-1");
        cluster.runUntil(() -> workers.get(0).assignment.attempt() == 2, 600);
        assertThat(workers.get(0).assignment.workers()).hasSize(1);
        assertThat(workers.get(0).assignment.parent())
                .isEqualTo(cluster.getJob().getCompleted());
        assertThat(cluster.getCheckpoints()).last().matches(summary -> summary.declineReason()
                .contains("'worker-1' was lost"));
    }

    @Test
    void replacesWorkerAsSoonAsItRefusesConnections() {
        cluster.crashNode("worker-1");
        cluster.runUntil(() -> workers.get(0).assignment.attempt() == 2, 120);
    }

    @Test
    void rejoinsWorkersThatWereLostTogetherInOneHandover() {
        List<String> zone = List.of("worker-2", "worker-3");
        zone.forEach(cluster::startWorker);
        cluster.runUntilState(JobState.RUNNING, 2);
        zone.forEach(name -> cluster.simulation.findRunningNode(name).setPaused(true));
        cluster.runForMillis(70_000);
        int attempt = cluster.getJob().attempt().number();

        for (String name : zone) {
            cluster.simulation.findRunningNode(name).setPaused(false);
            cluster.runForMillis(6000);
        }

        cluster.runUntilState(JobState.RUNNING, attempt + 1);
        assertThat(cluster.getJob().attempt().workers()).hasSize(4);
    }

    @Test
    void replacesPausedWorkerAndLetsItRejoin() {
        SimulatedNode paused = cluster.simulation.findRunningNode("worker-1");
        paused.setPaused(true);
        cluster.runForMillis(1300);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
        cluster.runUntil(() -> cluster.getJob().attempt().number() == 2, 400);

        paused.setPaused(false);
        cluster.runUntilState(JobState.RUNNING, 3);
        assertThat(cluster.getJob().attempt().workers()).hasSize(2);
    }

    @Test
    void replacesIncarnationAtOnceAndIgnoresItsDelayedRegistration() {
        ScriptedWorker successor = cluster.startWorker("worker-1");
        cluster.runUntil(() -> successor.assignment != null, 50);
        cluster.simulation
                .getNetwork()
                .deliverMessage(
                        "worker-1", cluster.log.getLeaderName(), workers.get(1).createRegistration());
        cluster.runForMillis(10_000);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(2);
    }

    @Test
    void refusesReplacedProcessThatKeepsRunning() {
        ScriptedWorker successor = cluster.startWorker("worker-1");
        cluster.runUntilState(JobState.RUNNING, 2);
        List<Long> refusedIncarnations = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof RegistrationRefusal refusal) {
                refusedIncarnations.add(refusal.incarnation());
            }
            return message;
        });

        for (int round = 0; round < 5; round++) {
            cluster.getLeader().handleDisconnect("worker-1");
            cluster.getLeader().handleMessage("worker-1", workers.get(1).createRegistration());
            cluster.runForMillis(200);
        }

        assertThat(refusedIncarnations).containsOnly(workers.get(1).incarnation);
        assertThat(cluster.getJob().attempt().findWorker("worker-1", successor.incarnation))
                .isNotNegative();
    }

    @Test
    void delaysNoWorkerAfterRepeatedCrashesOfAll() {
        for (int attempt = 2; attempt < 6; attempt++) {
            cluster.startWorkers();
            cluster.runUntilState(JobState.RUNNING, attempt);
        }
        assertThat(cluster.getStatus().incidents())
                .hasSize(8)
                .allMatch(incident -> incident.readmissionDelayMillis() == 0);
    }

    @Test
    void ignoresDisconnectThatReportsFollow() {
        cluster.getLeader().handleDisconnect("worker-0");
        cluster.runForMillis(5000);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
    }

    @Test
    void declaresNobodyDeadAfterOwnPause() {
        // One worker's reports are lost while no coordinator runs; the other's are queued.
        cluster.simulation.getNetwork().isolateNode("worker-1");
        ScriptedCluster.COORDINATOR_NAMES.forEach(
                name -> cluster.simulation.findRunningNode(name).setPaused(true));
        cluster.runForMillis(30_000);
        ScriptedCluster.COORDINATOR_NAMES.forEach(
                name -> cluster.simulation.findRunningNode(name).setPaused(false));
        cluster.runForMillis(1000);
        cluster.simulation.getNetwork().healPartitions();
        cluster.runForMillis(5000);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
    }

    @Test
    void continuesAttemptWhenAllWorkersReturn() {
        cluster.simulation.getNetwork().partition(ScriptedCluster.WORKER_NAMES, ScriptedCluster.COORDINATOR_NAMES);
        cluster.runForMillis(20_000);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RESTARTING);
        cluster.simulation.getNetwork().healPartitions();
        cluster.runForMillis(5000);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
    }

    @Test
    void joinsSeveralWorkersInOneAttempt() {
        cluster.startWorker("worker-2");
        cluster.runForMillis(700);
        cluster.startWorker("worker-3");
        cluster.runForMillis(10_000);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(2);
        assertThat(cluster.getJob().attempt().workers()).hasSize(4);
    }

    @Test
    void refusesOtherGraphAndTooManyTasksWhileJobRuns() {
        ScriptedWorker otherGraph = cluster.startWorker("worker-2");
        otherGraph.graphFingerprint = "other";
        ScriptedWorker tooLarge = cluster.startWorker("worker-3");
        tooLarge.taskCount = 13;
        cluster.runForMillis(10_000);
        assertThat(otherGraph.refusal).contains("job graph", "differ from those of the running worker");
        assertThat(otherGraph.requiredSources)
                .isEqualTo(workers.get(0).createRegistration().listSourceNames());
        assertThat(tooLarge.requiredSources).isEmpty();
        assertThat(tooLarge.refusal).contains("keyGroupCount=16");
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
    }

    @Test
    void resumesWithNewGraphStatesAndTaskCount() {
        List<ScriptedWorker> successors = cluster.startWorkers();
        for (ScriptedWorker worker : successors) {
            worker.graphFingerprint = "other";
            worker.taskCount = 5;
            worker.schemas =
                    List.of(ScriptedWorker.createSchema("added", "long"), StateSchema.confirmRemoval("operator"));
        }
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(cluster.getJob().attempt().getTaskCount()).isEqualTo(10);
        assertThat(successors.get(0).assignment.catalog().schemas())
                .extracting(StateSchema::state)
                .containsExactly("count", "added");
        assertThat(successors.get(0).assignment.jobInstanceId())
                .isEqualTo(workers.get(0).assignment.jobInstanceId());
    }

    @Test
    void refusesChangedStateFormat() {
        List<ScriptedWorker> successors = cluster.startWorkers();
        successors.forEach(worker -> worker.schemas = List.of(ScriptedWorker.createSchema("count", "double")));
        cluster.runForMillis(1000);
        assertThat(successors.get(0).refusal).contains("operator='operator'", "state='count'", "'long'", "'double'");
    }

    @Test
    void keepsCommittedStartOffsetsAndReadsNewPartitionFromItsBeginning() {
        ScriptedWorker first = cluster.startWorker("worker-2");
        first.jobName = "latest";
        first.startPositions = ScriptedWorker.createPositions(1, "topic-id", 50);
        first.isAcknowledging = false;
        cluster.runUntil(() -> first.assignment != null, 20_000);
        assertThat(first.assignment.jobId()).isEqualTo(2);

        ScriptedWorker second = cluster.startWorker("worker-2");
        second.jobName = "latest";
        second.startPositions = ScriptedWorker.createPositions(2, "topic-id", 90);
        cluster.runUntil(() -> second.assignment != null, 20_000);
        assertThat(second.assignment.partitions())
                .extracting(partition -> partition.position().offset())
                .containsExactly(50L, 0L);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
        assertThatThrownBy(() -> cluster.getLeader().getStatus(null)).hasMessageContaining("[job, latest]");
    }

    @Test
    void failsOnlyJobWhosePartitionsExceedLogEntry() {
        ScriptedWorker large = cluster.startWorker("worker-2");
        large.jobName = "large";
        large.startPositions = ScriptedWorker.createPositions(7, "x".repeat(1 << 20), 0);

        cluster.runUntil(
                () -> cluster.getLeader().listJobNames().contains("large")
                        && cluster.getLeader().getStatus("large").jobState() == JobState.FAILED,
                20_000);

        assertThat(cluster.getLeader().getStatus("large").reason()).contains("input partitions", "at most");
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void failsWhenInputIsReplaced() {
        cluster.startWorker("worker-1").startPositions = ScriptedWorker.createPositions(4, "recreated", 0);
        cluster.runUntilState(JobState.FAILED, 1);
        assertThat(cluster.getStatus().reason()).contains("'recreated'", "'topic-id'");
    }

    @Test
    void resumesWithoutStartOffsets() {
        ScriptedWorker worker = cluster.startWorker("worker-1");
        worker.startPositions = ScriptedWorker.createPositions(4, "topic-id", PartitionOffset.UNKNOWN_OFFSET);
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(worker.assignment.partitions())
                .noneMatch(assigned -> assigned.position().isOffsetUnknown());
    }

    @Test
    void waitsForStartOffsetsOfNewSource() {
        ScriptedWorker worker = cluster.startWorker("worker-1");
        worker.startPositions = List.of(
                new SourcePosition("added", 0, "id", PartitionOffset.UNKNOWN_OFFSET, Long.MIN_VALUE),
                ScriptedWorker.createPositions(1, "topic-id", 0).get(0));
        cluster.runForMillis(5000);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
        assertThat(cluster.getStatus().failure().message()).contains("start offset", "'added'");

        var knownStart = new SourcePosition("added", 0, "id", 7, Long.MIN_VALUE);
        worker.startPositions = List.of(knownStart, worker.startPositions.get(1));
        cluster.getLeader().handleMessage("worker-1", worker.createRegistration());
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(worker.assignment.partitions())
                .anyMatch(assigned -> assigned.position().equals(knownStart));
    }

    @Test
    void restartsWithExponentialBackoffThatResets() {
        Failure failure = new Failure(false, "IllegalStateException: example", "operator", 3, 42);
        for (int attempt = 1; attempt <= 9; attempt++) {
            workers.get(0).failure = failure;
            cluster.runUntilState(JobState.RESTARTING, attempt);
            assertThat(cluster.getStatus().failure()).isEqualTo(failure);
            cluster.runForMillis(Math.min(10_000, 100L << (attempt - 1)) - 5);
            assertThat(cluster.getJob().attempt().number()).isEqualTo(attempt);
            int nextAttempt = attempt + 1;
            cluster.runUntil(() -> workers.get(0).assignment.attempt() == nextAttempt, 100);
        }
        cluster.runForMillis(31_000);
        assertThat(cluster.getStatus().failure()).isNull();
        workers.get(0).failure = failure;
        cluster.runUntil(() -> cluster.getJob().attempt().number() == 11, 400);
    }

    @Test
    void staysFailedUntilNewWorkerProcessRegisters() {
        workers.get(0).failure = new Failure(true, "The offset is gone", "input", 0, 7);
        cluster.runUntilState(JobState.FAILED, 1);
        cluster.log.changeLeader();
        cluster.runForMillis(60_000);
        assertThat(cluster.getStatus().reason()).isEqualTo("The offset is gone");
        assertThat(cluster.getLeader().stopJob(null)).isCompletedExceptionally();

        cluster.startWorker("worker-0");
        cluster.runUntilState(JobState.RUNNING, 2);
    }

    @Test
    void startsAttemptWhenRunningWorkerRegistersNewPartition() {
        workers.get(0).startPositions = ScriptedWorker.createPositions(5, "topic-id", 90);
        cluster.getLeader().handleMessage("worker-0", workers.get(0).createRegistration());
        cluster.runUntilState(JobState.RUNNING, 2);
        cluster.runForMillis(10_000);

        long parentEpoch = workers.get(1).assignment.parent().epoch();
        assertThat(workers.get(1).assignment.partitions())
                .extracting(partition -> partition.position().offset())
                .containsExactly(
                        10 * parentEpoch, 10 * parentEpoch + 1, 10 * parentEpoch + 2, 10 * parentEpoch + 3, 0L);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(2);
    }

    @Test
    void givesAllWorkersNewSinkPartitionsInOneAttemptAndNeverFewer() {
        workers.get(0).sinkPartitionCounts = Map.of("output", 3);
        cluster.getLeader().handleMessage("worker-0", workers.get(0).createRegistration());
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(workers.get(1).assignment.sinkPartitionCounts()).containsEntry("output", 3);
        long parentEpoch = workers.get(1).assignment.parent().epoch();
        assertThat(workers.get(1).assignment.takeover().streams())
                .extracting(StreamPosition::lastOutputEpoch)
                .containsExactly(parentEpoch, parentEpoch);

        cluster.startWorker("worker-0");
        cluster.runUntilState(JobState.RUNNING, 3);
        assertThat(workers.get(1).assignment.sinkPartitionCounts()).containsEntry("output", 3);
    }

    @Test
    void keepsFormerPartitionCountUntilReadersHavePassedAddition() {
        ScriptedWorker restarted = cluster.startWorker("worker-0");
        restarted.startPositions = ScriptedWorker.createPositions(5, "topic-id", 0);
        cluster.runUntilState(JobState.RUNNING, 2);
        ScriptedWorker other = cluster.startWorker("worker-1");
        String source = restarted.startPositions.get(0).source();
        other.alignments = Map.of(source, new ControlMessage.AlignmentReport(false, null, false));
        cluster.runUntilState(JobState.RUNNING, 3);
        assertThat(other.assignment.partitions()).hasSize(5);
        assertThat(other.assignment.formerPartitionCounts()).isEqualTo(Map.of(source, List.of(4)));
        assertThat(countReaders(other)).isEqualTo(1);

        restarted.alignments = Map.of(source, new ControlMessage.AlignmentReport(true, null, false));
        cluster.runUntilState(JobState.RUNNING, 4);
        assertThat(other.assignment.formerPartitionCounts()).isEmpty();
        assertThat(countReaders(other)).isEqualTo(4);
    }

    @Test
    void spreadsAddedPartitionsOfSourceWhoseKeysNeverMove() {
        workers.forEach(worker -> worker.alignedSources = List.of());
        workers.get(0).startPositions = ScriptedWorker.createPositions(5, "topic-id", 0);
        cluster.getLeader().handleMessage("worker-0", workers.get(0).createRegistration());
        cluster.runUntilState(JobState.RUNNING, 2);

        assertThat(workers.get(0).assignment.formerPartitionCounts()).isEmpty();
        assertThat(countReaders(workers.get(0))).isEqualTo(4);
    }

    @Test
    void givesPossiblyMovedSourceOneReaderOnlyInNewJob() {
        ScriptedWorker restarted = cluster.startWorker("worker-0");
        restarted.possiblyMovedSources = List.of(ScriptedWorker.SOURCE);
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(countReaders(restarted)).isEqualTo(4);

        var newCluster = new ScriptedCluster(2, 3);
        ScriptedWorker first = newCluster.startWorkers().get(0);
        first.possiblyMovedSources = List.of(ScriptedWorker.SOURCE);
        newCluster.runUntilState(JobState.RUNNING, 1);
        assertThat(countReaders(first)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesSourceOneReaderInNewJobIfItHasGrownSinceWorkerSampledIt(boolean hasExtendedRegistration) {
        var newCluster = new ScriptedCluster(2, 3);
        List<ScriptedWorker> newWorkers = newCluster.startWorkers();
        var grownPositions = ScriptedWorker.createPositions(5, "topic-id", 0);
        for (ScriptedWorker worker : hasExtendedRegistration ? newWorkers : newWorkers.subList(0, 1)) {
            var extended = worker.createRegistration().withPartitions(grownPositions, Map.of(), Map.of());
            worker.startPositions = grownPositions;
            worker.possiblyMovedSources = hasExtendedRegistration ? extended.possiblyMovedSources() : List.of();
        }
        newCluster.runUntilState(JobState.RUNNING, 1);

        assertThat(countReaders(newWorkers.get(0))).isEqualTo(1);
    }

    @Test
    void continuesMergeAfterRollbackOfVersionWithoutItsSource() {
        var grownPositions = ScriptedWorker.createPositions(5, "topic-id", 0);
        cluster.startWorker("worker-0").startPositions = grownPositions;
        cluster.runUntilState(JobState.RUNNING, 2);
        cluster.runForMillis(1000);
        for (ScriptedWorker worker : cluster.startWorkers()) {
            worker.graphFingerprint = "without-input";
            worker.schemas = List.of(worker.schemas.get(0), StateSchema.confirmRemoval(ScriptedWorker.SOURCE));
            worker.alignedSources = List.of();
            worker.startPositions = List.of(new SourcePosition("other", 0, "other-id", 0, Long.MIN_VALUE));
        }
        cluster.runUntilState(JobState.RUNNING, 3);
        cluster.runForMillis(1000);

        List<ScriptedWorker> rolledBack = cluster.startWorkers();
        for (ScriptedWorker worker : rolledBack) {
            worker.schemas = List.of(worker.schemas.get(0), StateSchema.confirmRemoval("other"));
            worker.startPositions = grownPositions;
        }
        cluster.runUntilState(JobState.RUNNING, 4);

        assertThat(rolledBack.get(0).assignment.formerPartitionCounts())
                .isEqualTo(Map.of(ScriptedWorker.SOURCE, List.of(4)));
    }

    private static long countReaders(ScriptedWorker worker) {
        return worker.assignment.partitions().stream()
                .map(ControlMessage.AssignedPartition::task)
                .distinct()
                .count();
    }

    @Test
    void namesNoOutputStreamsOfParentAttemptWithoutSink() {
        List<ScriptedWorker> withoutSink = cluster.startWorkers();
        withoutSink.forEach(worker -> worker.hasSink = false);
        cluster.runUntilState(JobState.RUNNING, 2);
        List<ScriptedWorker> withSink = cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 3);

        assertThat(withoutSink.get(0).assignment.takeover().outboxShards()).hasSize(2);
        assertThat(withSink.get(0).assignment.takeover().outboxShards()).isEmpty();
    }

    @Test
    void resumesFromLastCheckpointWhenWorkersAreReplacedBeforeDisconnectHintsArrive() {
        var stop = cluster.getLeader().stopJob(null);
        cluster.runUntil(stop::isDone, 1000);

        List<ScriptedWorker> successors =
                ScriptedCluster.WORKER_NAMES.stream().map(cluster::startWorker).toList();
        cluster.runForMillis(1000);

        // The first registration may start one attempt with the other worker's dead process.
        assertThat(cluster.getJob().attempt().number()).isBetween(2, 3);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
        assertThat(successors).allSatisfy(worker -> {
            assertThat(worker.assignment.attempt())
                    .isEqualTo(cluster.getJob().attempt().number());
            assertThat(worker.assignment.parent()).hasToString(stop.join().lastCheckpoint());
        });
    }
}
