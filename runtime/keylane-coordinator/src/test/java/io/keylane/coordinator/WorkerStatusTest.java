package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.JobState;
import io.keylane.protocol.Failure;
import io.keylane.protocol.GraphVertex;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import io.keylane.protocol.message.ControlMessage.WorkerStatistics;
import io.keylane.protocol.message.HealthMessage.FollowerReport;
import io.keylane.protocol.message.HealthMessage.HealthReport;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import io.keylane.protocol.message.Message;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the leader concludes from the statistics, the speed and the departure of workers. */
final class WorkerStatusTest {
    private final ScriptedCluster cluster = new ScriptedCluster(5, 3);
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(1000);
    }

    @ParameterizedTest(name = "sourceLag={0}")
    @CsvSource({"100000, 1", "0, 2"})
    void excludesWorkerAtHalfSpeedOnlyWhileJobHasBacklog(long sourceLag, int expectedWorkerCount) {
        for (int second = 0; second < 14; second++) {
            sendStatistics(sourceLag);
            sendSample(workers.get(0), new ProcessorSample(0, 1, 0, 4));
            sendSample(workers.get(1), new ProcessorSample(0.5, 1, 0, 4));
            cluster.runForMillis(1000);
        }

        assertThat(cluster.getJob().attempt().workers()).hasSize(expectedWorkerCount);
        assertThat(cluster.getJob().attempt().hasWorkerName("worker-0")).isTrue();
    }

    @Test
    void claimsNoIdleInputWithoutStatistics() {
        assertThat(cluster.getStatus().diagnosis()).isEqualTo("Healthy: rate unknown");

        sendStatistics(0);
        cluster.runForMillis(100);

        assertThat(cluster.getStatus().diagnosis()).isEqualTo("Healthy: 1,000 records/s");
    }

    @Test
    void blamesPartitionOnlyForTimeWithCheckpoints() {
        workers.forEach(worker -> worker.maxWatermark = 0);
        workers.get(0).isAcknowledging = false;
        runWithStatistics(40);
        workers.get(0).isAcknowledging = true;
        runWithStatistics(3);
        assertThat(listCauses()).containsExactly(Finding.Cause.HEALTHY);

        runWithStatistics(30);
        assertThat(listCauses()).containsExactly(Finding.Cause.WATERMARK_STUCK);
    }

    @Test
    void doesNotShowWorkerAsLostThatReturnedAndLeftWithoutTasks() {
        cluster.startWorker("worker-2");
        cluster.runUntilState(JobState.RUNNING, 2);
        cluster.crashNode("worker-2");
        cluster.runUntilState(JobState.RUNNING, 3);

        ScriptedWorker returned = cluster.startWorker("worker-2");
        returned.phase = WorkerPhase.LEAVING;
        cluster.runUntil(() -> returned.isDismissed, 2000);
        cluster.crashNode("worker-2");
        cluster.runForMillis(5000);
        cluster.log.changeLeader();
        cluster.runForMillis(5000);

        assertThat(listCauses()).containsExactly(Finding.Cause.HEALTHY);
    }

    @Test
    void recordsNoLossOfWorkerThatLeftDuringBackoff() {
        for (int attempt = 1; attempt <= 7; attempt++) {
            cluster.runUntilState(JobState.RUNNING, attempt);
            workers.get(0).failure = new Failure(false, "IllegalStateException: example", "operator", 3, 42);
            cluster.runUntilState(JobState.RESTARTING, attempt);
        }

        workers.get(1).phase = WorkerPhase.LEAVING;
        cluster.runUntil(() -> workers.get(1).isDismissed, 1000);
        cluster.crashNode("worker-1");
        cluster.runUntilState(JobState.RUNNING, 8);

        assertThat(cluster.getStatus().incidents())
                .extracting(Incident::cause)
                .containsExactly(Incident.Cause.WORKER_LEFT);
    }

    @Test
    void doesNotCallRestartedWorkerLostWhileItWaitsForOthers() {
        ScriptedCluster.WORKER_NAMES.forEach(cluster::crashNode);
        cluster.runForMillis(5000);

        cluster.startWorker("worker-0");
        cluster.runForMillis(500);

        assertThat(cluster.getStatus().reason()).startsWith("Worker 'worker-0' has restarted");
    }

    @Test
    void namesFollowerWithStalledDisk() {
        String followerName = ScriptedCluster.COORDINATOR_NAMES.stream()
                .filter(name -> !name.equals(cluster.log.getLeaderName()))
                .findFirst()
                .orElseThrow();

        cluster.getCoordinator(cluster.log.getLeaderName())
                .handleMessage(followerName, new FollowerReport(5, List.of(), "has a stalled disk", 60_000, 1));

        assertThat(cluster.getStatus().diagnosis())
                .startsWith("Degraded: coordinator '%s' has a stalled disk".formatted(followerName));
    }

    @Test
    void namesLeaderWithFullDisk() {
        String leaderName = cluster.log.getLeaderName();

        cluster.log.setFailure(leaderName, "has a full disk");

        assertThat(cluster.getStatus().diagnosis())
                .startsWith("Degraded: coordinator '%s' has a full disk".formatted(leaderName));

        cluster.log.setFailure(leaderName, "");

        assertThat(listCauses()).doesNotContain(Finding.Cause.COORDINATOR_DOWN);
    }

    private List<Finding.Cause> listCauses() {
        return cluster.getStatus().findings().stream().map(Finding::cause).toList();
    }

    private void runWithStatistics(int seconds) {
        for (int second = 0; second < seconds; second++) {
            sendStatistics(0);
            cluster.runForMillis(1000);
        }
    }

    private void sendStatistics(long sourceLag) {
        List<GraphVertex> graph = List.of(
                new GraphVertex("Read", ScriptedWorker.SOURCE, List.of()),
                new GraphVertex("EventTime", "", List.of(0)));
        var figures = new Measurements(500, sourceLag, 0, 0, 0, 0, 0, 0.5);
        workers.forEach(worker -> sendMessage(
                worker,
                new WorkerStatistics(worker.jobName, graph, figures, List.of(), Long.MAX_VALUE, Map.of(), null)));
    }

    private void sendSample(ScriptedWorker worker, ProcessorSample sample) {
        sendMessage(worker, new HealthReport(worker.jobName, worker.incarnation, 0, List.of(), sample, 0));
    }

    private void sendMessage(ScriptedWorker worker, Message message) {
        worker.environment.getTransport().sendMessage(cluster.log.getLeaderName(), message);
    }
}
