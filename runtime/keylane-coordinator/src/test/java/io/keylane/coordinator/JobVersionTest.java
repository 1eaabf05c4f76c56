package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.Failure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
}
