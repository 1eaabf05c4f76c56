package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Failure;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobVersionTest {
    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
    }

    @Test
    void resumesStoppedJobOnlyOnWorkersOfNewVersion() {
        var stop = cluster.getLeader().stopJob(null);
        cluster.runUntil(stop::isDone, 1000);
        cluster.startWorker("worker-0").graphFingerprint = "other";
        cluster.runForMillis(15_000);
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(cluster.getJob().attempt().workers()).hasSize(1);
        assertThat(cluster.getJob().attempt().graphFingerprint()).isEqualTo("other");
        assertThat(workers.get(1).refusal).contains("'worker-0' resumes", "another version");
    }

    @Test
    void refusesAddedWorkerThatHasReachedOtherDestination() {
        ScriptedWorker added = cluster.startWorker("worker-2");
        added.destinationId = "foreign";
        cluster.runForMillis(10_000);

        assertThat(added.refusal).contains("id=foreign", "id=destination");
        assertThat(cluster.getJob().attempt().number()).isOne();
    }

    @Test
    void resumesStoppedJobOnlyOnWorkersWithOneDestination() {
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone, 1000);
        cluster.startWorker("worker-0").destinationId = "replacement";
        cluster.runForMillis(15_000);
        cluster.runUntilState(JobState.RUNNING, 2);

        assertThat(cluster.getJob().attempt().workers()).hasSize(1);
        assertThat(workers.get(1).refusal).contains("id=replacement", "id=destination");
    }

    @Test
    void staysStoppedAfterStopWhileNewWorkerWaitsForOthers() {
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone, 1000);
        workers.forEach(worker -> cluster.crashNode(worker.getName()));
        cluster.runForMillis(5000);
        cluster.startWorker("worker-0");
        cluster.runForMillis(500);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STOPPED);

        var stop = cluster.getLeader().stopJob(null);
        cluster.runForMillis(60_000);

        assertThat(stop).isCompleted();
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STOPPED);
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 2);
    }

    @Test
    void reportsNoEarlierFailureWhileNewWorkerWaitsForOthers() {
        workers.get(0).failure = new Failure(true, "The offset is gone", "input", 0, 7);
        cluster.runUntilState(JobState.FAILED, 1);
        workers.forEach(worker -> cluster.crashNode(worker.getName()));
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.FAILED);

        cluster.startWorker("worker-0");
        cluster.runForMillis(1000);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RESTARTING);
    }

    @ParameterizedTest(name = "rollsBack={0}")
    @ValueSource(booleans = {true, false})
    void forgetsSourceOfVersionThatCompletedNoCheckpoint(boolean rollsBack) {
        startVersion("wrong", List.of(createLimitsPosition("wrong-file", 5)), false);
        if (rollsBack) {
            startVersion("graph", List.of(), true);
            assertThat(cluster.getJob().recoveryPoint().positions()).hasSize(4);
        }
        ScriptedWorker corrected = startVersion("corrected", List.of(createLimitsPosition("correct-file", 2)), true);
        assertThat(listLimitsOffsets(corrected)).containsExactly(2L);
    }

    @Test
    void keepsStartOffsetOfUnchangedSourceUntilFirstCheckpoint() {
        startVersion("failing", List.of(createLimitsPosition("file", 5)), false);
        ScriptedWorker corrected = startVersion("corrected", List.of(createLimitsPosition("file", 9)), true);
        assertThat(listLimitsOffsets(corrected)).containsExactly(5L);
    }

    @Test
    void keepsSourceUncheckpointedThroughSkipAndEdit() {
        startVersion("wrong", List.of(createLimitsPosition("wrong-file", 5)), false);
        ClusterState state =
                ClusterState.fromBytes(cluster.log.getCommittedState().toBytes());
        JobRecord job = state.findJob("job");
        var editCheckpoint =
                new CheckpointId(job.attempt().number() + 2, job.getCompleted().epoch() + 1);

        for (Change change : List.of(
                new Change.SkipRecord(new SkippedRecord("limits", 0, 5, 0)),
                new Change.StartEdit(1, List.of()),
                new Change.CommitEdit(editCheckpoint, job.placement().version(), "", null, null))) {
            assertThat(state.applyCommand(
                            new Command("job", state.findJob("job").revision(), change)))
                    .isTrue();
            assertThat(state.findJob("job").listUncheckpointedSources())
                    .as("after %s", change)
                    .containsExactly("limits");
        }
    }

    private static SourcePosition createLimitsPosition(String identity, long offset) {
        return new SourcePosition("limits", 0, identity, offset, Long.MIN_VALUE);
    }

    private static List<Long> listLimitsOffsets(ScriptedWorker worker) {
        return worker.assignment.partitions().stream()
                .map(AssignedPartition::position)
                .filter(position -> position.source().equals("limits"))
                .map(SourcePosition::offset)
                .toList();
    }

    private ScriptedWorker startVersion(
            String fingerprint, List<SourcePosition> addedPositions, boolean isAcknowledging) {
        List<ScriptedWorker> successors = cluster.startWorkers();
        for (ScriptedWorker worker : successors) {
            worker.graphFingerprint = fingerprint;
            worker.isAcknowledging = isAcknowledging;
            worker.startPositions = Stream.concat(worker.startPositions.stream(), addedPositions.stream())
                    .toList();
        }
        cluster.runForMillis(2000);
        assertThat(cluster.getJob().attempt().graphFingerprint()).isEqualTo(fingerprint);
        return successors.get(0);
    }
}
