package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.DashboardResponse;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.JobSample;
import io.keylane.coordinator.admin.KeyStatus;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.coordinator.monitoring.DashboardAssets;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Compares the figures of the dashboard with the faults of one cluster that has elastic checkpoints and local recovery. */
class DashboardIT extends FraudClusterFixture {
    private static final int RECORDS_PER_SECOND = 2000;
    private static final int WORKER_COUNT = 3;
    private static final Duration DISPLAY_TIMEOUT = Duration.ofSeconds(30);
    private static final long OUTAGE_MILLIS = 23_000;

    private final SoftAssertions softly = new SoftAssertions();
    private ClusterClient client;

    @Test
    void showsTrueFiguresThroughFaults() throws Exception {
        var workload = createTopics("smoke", "--events", "2000000");
        startCluster(
                        workload,
                        "--workers",
                        Integer.toString(WORKER_COUNT),
                        "--worker-jvm-option=-Xmx512m",
                        "--storage-jvm-option=-Xmx512m",
                        "--tasks-per-worker",
                        "1",
                        "--set",
                        "job.key-groups=16",
                        "--set",
                        "checkpoint.mode=elastic",
                        "--set",
                        "worker.local-recovery=true")
                .requireSuccess();
        client = cluster.createClient(null);
        checker.startCommand("produce", workload, "--rate", Integer.toString(RECORDS_PER_SECOND));
        // The tasks' totals must far exceed the records of one second.
        Keylane.waitUntil("input is committed", () -> sumCommittedOffsets() > 30 * RECORDS_PER_SECOND);

        checkRateAfterReturn(checkMovedTasks());
        checkGapOfKafkaOutage();
        checkLossOfAllWorkers();
        softly.assertAll();
    }

    /** Returns the name of the killed worker. */
    private String checkMovedTasks() {
        String workerName = findHotCard(waitForStatus(
                        "the hot card is listed", status -> findHotCard(status).isPresent()))
                .orElseThrow()
                .worker();
        cluster.killNode(workerName);
        waitForStatus("the task has moved", status -> countWorkersWithTasks(status, 2) == 1);

        softly.assertThat(Polling.waitUntil(DISPLAY_TIMEOUT, () -> {
                    StatusResponse status = client.getStatusWithKeys();
                    return status.busiestTasks().size() == WORKER_COUNT
                            && status.busiestTasks().stream()
                                    .allMatch(task -> !task.worker().equals(workerName))
                            && findHotCard(status)
                                    .filter(key -> !key.worker().equals(workerName))
                                    .isPresent();
                }))
                .as("dashboard-6: the moved task and its hot key are listed")
                .isTrue();
        return workerName;
    }

    private void checkRateAfterReturn(String workerName) throws Exception {
        long startMillis = System.currentTimeMillis();
        long startCount = sumCommittedOffsets();
        cluster.startNode(workerName);
        waitForStatus("the task has returned", status -> countWorkersWithTasks(status, 1) == WORKER_COUNT);
        Thread.sleep(4000);

        long shownCount = listSamplesSince(startMillis).stream()
                .mapToLong(sample -> Math.max(0, sample.measurements().recordsPerSecond()))
                .sum();
        long readCount = sumCommittedOffsets() - startCount;
        softly.assertThat(shownCount)
                .as("dashboard-5: the sum of the rates, for %d committed records", readCount)
                .isBetween(readCount / 2, readCount + 5 * RECORDS_PER_SECOND);
    }

    private void checkGapOfKafkaOutage() throws Exception {
        Keylane.sendSignal("STOP", brokerPid);
        long startMillis = System.currentTimeMillis();
        Thread.sleep(OUTAGE_MILLIS / 3);
        cluster.killNode("worker-2");
        Thread.sleep(Math.max(0, startMillis + OUTAGE_MILLIS - System.currentTimeMillis()));
        softly.assertThat(listSamplesSince(startMillis + OUTAGE_MILLIS / 2))
                .as("dashboard-10: the lag during the outage")
                .isNotEmpty()
                .allMatch(sample -> sample.measurements().sourceLag() == -1);
        long pausedMillis = System.currentTimeMillis() - startMillis;
        Keylane.sendSignal("CONT", brokerPid);

        List<Incident> outages = listOutages(waitForStatus(
                "the outage is listed", status -> !listOutages(status).isEmpty()));
        long elapsedMillis = System.currentTimeMillis() - startMillis;
        softly.assertThat(outages)
                .singleElement()
                .extracting(Incident::outputGapMillis)
                .as("dashboard-7: the gap")
                .satisfies(gapMillis -> assertThat(gapMillis).isBetween(pausedMillis, elapsedMillis + 5000));
    }

    private void checkLossOfAllWorkers() {
        waitForStatus("tasks are listed", status -> !status.busiestTasks().isEmpty());
        // Otherwise a next attempt could start between the two kills.
        List<String> workerNames = List.of("worker-0", "worker-1");
        workerNames.forEach(name ->
                Keylane.sendSignal("STOP", cluster.readManifest().findNode(name).pid()));
        workerNames.forEach(cluster::killNode);
        StatusResponse lost = waitForStatus(
                "all workers are lost", status -> status.workers().stream().noneMatch(WorkerStatus::isPossiblyAlive));
        softly.assertThat(lost.diagnosis()).as("dashboard-11").startsWith("Stuck");

        cluster.startNode("worker-0");
        StatusResponse waiting = waitForStatus(
                "one worker is alive", status -> status.workers().stream().anyMatch(WorkerStatus::isAlive));
        assertThat(waiting.workers()).allMatch(worker -> !worker.isAlive() || worker.taskCount() == 0);
        softly.assertThat(waiting.busiestTasks()).as("dashboard-8: tasks").isEmpty();
        softly.assertThat(waiting.keys()).as("dashboard-8: keys").isEmpty();
        softly.assertThat(waiting.measurements().recordsPerSecond())
                .as("dashboard-8: rate")
                .isEqualTo(-1);
    }

    /** Returns the first status that satisfies {@code condition}. */
    private StatusResponse waitForStatus(String description, Predicate<StatusResponse> condition) {
        StatusResponse[] last = new StatusResponse[1];
        boolean isSatisfied = Polling.waitUntil(Duration.ofMinutes(2), () -> {
            last[0] = client.getStatusWithKeys();
            return condition.test(last[0]);
        });
        assertThat(isSatisfied).as("%s: %s", description, last[0]).isTrue();
        return last[0];
    }

    private List<JobSample> listSamplesSince(long epochMillis) throws IOException {
        return AdminJson.MAPPER
                .readValue(client.forwardRequest(DashboardAssets.DATA_PATH, Map.of()), DashboardResponse.class)
                .samples()
                .stream()
                .filter(sample -> sample.epochMillis() >= epochMillis)
                .toList();
    }

    private long sumCommittedOffsets() {
        return Keylane.sumOffsets(
                AdminJson.MAPPER.valueToTree(client.getStatus().lastCheckpoint()));
    }

    /** Returns the number of live workers that have {@code taskCount} tasks. */
    private static long countWorkersWithTasks(StatusResponse status, int taskCount) {
        return status.workers().stream()
                .filter(worker -> worker.isAlive() && worker.taskCount() == taskCount)
                .count();
    }

    private static Optional<KeyStatus> findHotCard(StatusResponse status) {
        return status.keys().stream()
                .filter(key -> key.key().equals("card-hot"))
                .findFirst();
    }

    private static List<Incident> listOutages(StatusResponse status) {
        return status.incidents().stream()
                .filter(incident -> incident.cause() == Incident.Cause.CONNECTOR_UNREACHABLE
                        && incident.node().isEmpty())
                .toList();
    }
}
