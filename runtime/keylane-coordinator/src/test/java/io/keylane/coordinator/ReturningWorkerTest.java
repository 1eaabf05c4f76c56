package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker process that was paused during a stop continues. */
final class ReturningWorkerTest {
    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
    }

    @ParameterizedTest(name = "changesLeader={0}")
    @ValueSource(booleans = {false, true})
    void staysStoppedAfterAllOtherWorkersHaveLeft(boolean changesLeader) {
        cluster.simulation.findRunningNode("worker-1").setPaused(true);
        cluster.runUntilState(JobState.RUNNING, 2);
        if (changesLeader) {
            cluster.log.changeLeader();
        }
        cluster.runForMillis(2000);
        workers.get(0).phase = WorkerPhase.LEAVING;
        cluster.runUntilState(JobState.STOPPED, 2);
        cluster.crashNode("worker-0");

        assertOnlyNewProcessesResumeJob(2);
    }

    @Test
    void staysStoppedAfterStopWhileWaitingWorkerIsPaused() {
        stopJobWithPausedWaitingWorker();

        assertOnlyNewProcessesResumeJob(1);
    }

    @Test
    void keepsPausedWorkerListedWhenNextLeaderRenewsStop() {
        stopJobWithPausedWaitingWorker();
        cluster.log.changeLeader();
        cluster.runForMillis(2000);
        cluster.startWorker("worker-0");
        cluster.runForMillis(500);
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone, 1000);

        assertOnlyNewProcessesResumeJob(1);
    }

    private void stopJobWithPausedWaitingWorker() {
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone, 1000);
        workers.forEach(worker -> cluster.crashNode(worker.getName()));
        cluster.runForMillis(5000);
        cluster.startWorker("worker-1");
        cluster.runForMillis(500);
        cluster.simulation.findRunningNode("worker-1").setPaused(true);
        cluster.runForMillis(5000);
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone, 1000);
    }

    private void assertOnlyNewProcessesResumeJob(int stoppedAttempt) {
        cluster.simulation.findRunningNode("worker-1").setPaused(false);
        cluster.runForMillis(30_000);

        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STOPPED);
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, stoppedAttempt + 1);
    }
}
