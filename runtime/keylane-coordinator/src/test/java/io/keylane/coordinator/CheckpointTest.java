package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.CheckpointSummary.Outcome;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.StorageJobDirective;
import io.keylane.protocol.message.ControlMessage.Takeover;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CheckpointTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3);
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
    }

    @Test
    void commitsOneCheckpointPerIntervalWithPositionsAndWatermarks() {
        long firstEpoch = cluster.getJob().getCompleted().epoch();
        cluster.runForMillis(1025);
        JobRecord job = cluster.getJob();
        long epoch = job.getCompleted().epoch();
        assertThat(epoch).isEqualTo(firstEpoch + 20);
        assertThat(job.recoveryPoint().positions())
                .extracting(SourcePosition::offset)
                .containsExactly(10 * epoch, 10 * epoch + 1, 10 * epoch + 2, 10 * epoch + 3);
        assertThat(job.recoveryPoint().keyGroupWatermarks())
                .containsExactly(Arrays.stream(job.attempt().keyGroupOwners())
                        .mapToLong(task -> 1000 * epoch + task)
                        .toArray());
        assertThat(cluster.storageNodes.get(0).directives.get(job.jobId()))
                .usingRecursiveComparison()
                .isEqualTo(new StorageJobDirective(
                        job.jobId(),
                        1,
                        job.getCompleted(),
                        epoch - 1,
                        List.of(),
                        Long.MIN_VALUE,
                        new int[0],
                        new int[0]));
        assertThat(cluster.getLeader()
                        .listCheckpoints(null, HistoryPosition.parseIdentifier("1-3"), 2)
                        .checkpoints())
                .extracting(CheckpointSummary::identifier)
                .containsExactly("1-4", "1-5");
    }

    @Test
    void declinesCheckpointsAndBoundsOpenEpochsDuringOutage() {
        workers.get(1).isAcknowledging = false;
        cluster.runForMillis(500);
        long completedEpoch = cluster.getJob().getCompleted().epoch();
        cluster.runForMillis(120_000);
        assertThat(workers.get(0).triggeredEpoch).isEqualTo(completedEpoch + 16);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STALLED);
        assertThat(cluster.getCheckpoints())
                .filteredOn(summary -> summary.outcome() == Outcome.DECLINED)
                .hasSize(15)
                .allMatch(summary -> summary.declineReason().matches(".*worker-1.*storage is slow"));

        workers.get(1).isAcknowledging = true;
        cluster.runUntilState(JobState.RUNNING, 1);
        assertThat(cluster.getJob().getCompleted().epoch()).isEqualTo(completedEpoch + 16);
    }

    @Test
    void completesEverySecondEpochWhenEachDrainExceedsTimeout() {
        ScriptedWorker worker = workers.get(1);
        worker.drainedEpoch = worker.triggeredEpoch;

        for (int drainCount = 0; drainCount < 10; drainCount++) {
            worker.drainedEpoch++;
            cluster.runForMillis(12_000);

            assertThat(cluster.getJob().getCompleted().epoch()).isGreaterThanOrEqualTo(worker.drainedEpoch - 1);
            assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STALLED);
        }
    }

    @Test
    void completesNothingBeforeTakeover() {
        workers.forEach(worker -> worker.isPublishing = false);
        cluster.runForMillis(1000);
        JobRecord before = cluster.getJob();
        workers.get(0).isTakeoverComplete = false;
        cluster.crashNode("worker-1");
        cluster.runUntilState(JobState.STARTING, 2);
        CheckpointId parent = cluster.getJob().getCompleted();
        cluster.runForMillis(3000);
        assertThat(cluster.getJob().getCompleted()).isEqualTo(parent);
        assertThat(cluster.getJob().recoveryPoint().publishedEpoch()).isLessThan(parent.epoch());
        Takeover takeover = workers.get(0).assignment.takeover();
        assertThat(takeover.streamCount()).isEqualTo(2);
        assertThat(takeover.publishedEpoch()).isEqualTo(before.recoveryPoint().publishedEpoch());
        assertThat(takeover.outboxShards()).containsExactly(new int[] {0, 1}, new int[] {2, 3});

        workers.get(0).isTakeoverComplete = true;
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(cluster.getJob().recoveryPoint().publishedEpoch()).isEqualTo(parent.epoch());
    }

    @Test
    void triggersEarlyUnderMemoryPressure() {
        long firstEpoch = cluster.getJob().getCompleted().epoch();
        workers.get(0).needsCheckpoint = true;
        cluster.runForMillis(1000);
        assertThat(cluster.getJob().getCompleted().epoch()).isGreaterThan(firstEpoch + 50);
    }

    @Test
    void continuesAttemptAndHistoryUnderNewLeader() {
        cluster.runForMillis(1000);
        List<CheckpointSummary> history = cluster.getCheckpoints();
        long epoch = cluster.getJob().getCompleted().epoch();
        cluster.crashNode(cluster.log.getLeaderName());
        cluster.runUntil(() -> cluster.getJob().getCompleted().epoch() > epoch + 1, 1000);
        cluster.runForMillis(10_000);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
        assertThat(cluster.getCheckpoints()).startsWith(history.toArray(CheckpointSummary[]::new));
    }

    @Test
    void stopsAfterPublicationAndResumesWithNewWorkers() {
        workers.get(0).isPublishing = false;
        CompletableFuture<StopResponse> stop = cluster.getLeader().stopJob(null);
        cluster.runForMillis(2000);
        assertThat(stop).isNotDone();
        assertThat(workers).allMatch(worker -> worker.directive.isStopping());

        workers.get(0).isPublishing = true;
        cluster.runUntil(stop::isDone, 1000);
        CheckpointId last = cluster.getJob().getCompleted();
        assertThat(stop.join().lastCheckpoint()).isEqualTo(last.toString());
        cluster.log.changeLeader();
        cluster.runForMillis(20_000);
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STOPPED);
        assertThat(workers).allMatch(worker -> worker.triggeredEpoch == last.epoch());

        ScriptedWorker resumed = cluster.startWorkers().get(0);
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(resumed.assignment.parent()).isEqualTo(last);
        assertThat(resumed.assignment.takeover().publishedEpoch()).isEqualTo(last.epoch());
        assertThat(resumed.directive.isStopping()).isFalse();
    }

    @Test
    void continuesAfterCancelledStop() {
        workers.get(0).isPublishing = false;
        CompletableFuture<StopResponse> stop = cluster.getLeader().stopJob(null);
        cluster.runForMillis(1000);
        long epoch = cluster.getJob().getCompleted().epoch();
        stop.cancel(false);
        cluster.runUntil(() -> cluster.getJob().getCompleted().epoch() > epoch, 1000);
        assertThat(workers.get(0).directive.isStopping()).isFalse();
    }

    @Test
    void keepsPinWhileItsLeaseIsRenewed() {
        CompletableFuture<PinnedCheckpoint> first = cluster.getLeader().pinCheckpoint(null);
        CompletableFuture<PinnedCheckpoint> second = cluster.getLeader().pinCheckpoint(null);
        cluster.runUntil(second::isDone, 1000);
        CheckpointId renewed = first.join().checkpoint();
        CheckpointId expired = second.join().checkpoint();
        cluster.log.changeLeader();
        cluster.runForMillis(50_000);
        assertThat(cluster.storageNodes.get(0).directives.get(1).pins()).containsExactly(renewed, expired);

        cluster.getLeader().renewPin(null, renewed);
        cluster.runForMillis(20_000);
        assertThat(cluster.storageNodes.get(0).directives.get(1).pins()).containsExactly(renewed);
        assertThatThrownBy(() -> cluster.getLeader().renewPin(null, expired)).hasMessageContaining("is not pinned");

        cluster.getLeader().releasePin(null, renewed);
        cluster.runUntil(() -> cluster.getJob().pins().isEmpty(), 1000);
    }
}
