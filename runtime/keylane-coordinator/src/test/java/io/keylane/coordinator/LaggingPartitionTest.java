package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.state.Attempt;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import io.keylane.protocol.message.ControlMessage.WorkerStatistics;
import io.keylane.protocol.message.HealthMessage.HealthReport;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import io.keylane.protocol.message.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only worker-0 of five lags, by far less than 2 s of the job's input. */
final class LaggingPartitionTest {
    private ScriptedCluster cluster = new ScriptedCluster(6, 3);
    private final List<ScriptedWorker> workers = IntStream.range(0, 5)
            .mapToObj(index -> cluster.startWorker("worker-" + index))
            .collect(Collectors.toList());
    private double utilization;
    private long sourceLag;
    private double pausedFraction;
    private long hotRecordsPerSecond;
    private long elapsedSeconds;

    @BeforeEach
    void startJob() {
        workers.forEach(worker -> worker.startPositions = ScriptedWorker.createPositions(8, "topic-id", 0));
        cluster.runForMillis(5000);
        assertThat(getAttempt().workers()).hasSize(5);
    }

    @ParameterizedTest(name = "sourceLag={0}")
    @CsvSource({"30000, 4", "0, 5"})
    void excludesWorkerAtHalfSpeedOnlyWhileItsPartitionsLag(long lag, int expectedWorkerCount) {
        sourceLag = lag;
        pausedFraction = 0.5;

        runWithReports(14);

        assertThat(getAttempt().workers()).hasSize(expectedWorkerCount);
    }

    @Test
    void readmitsSlowWorkerOnceItsAbsenceHasCostOneHandover() {
        sourceLag = 30_000;
        pausedFraction = 0.5;
        runWithReports(13);
        sourceLag = 0;
        pausedFraction = 0;

        runWithReports(20);
        assertThat(getAttempt().workers()).hasSize(4);

        runWithReports(8);
        assertThat(getAttempt().workers()).hasSize(5);
    }

    @Test
    void isolatesHotPartitionOnceItLags() {
        hotRecordsPerSecond = 600;
        workers.forEach(worker -> worker.firstPartitionOffsetsPerEpoch = 65);
        int firstAttempt = getAttempt().number();
        runWithReports(45);
        assertThat(getAttempt().number()).isEqualTo(firstAttempt);

        sourceLag = 30_000;
        runWithReports(14);
        int[] owners = getAttempt().keyGroupOwners();
        assertThat(IntStream.range(0, owners.length).filter(keyGroup -> owners[keyGroup] < 2))
                .containsExactly(0, 8);

        runWithReports(100);
        assertThat(getAttempt().number()).isEqualTo(firstAttempt + 1);
    }

    @Test
    void relievesSaturatedTaskOfLargeJobOnlyWhileItLags() {
        cluster = new ScriptedCluster(6, 3, Duration.ofMinutes(10), 64);
        workers.clear();
        while (workers.size() < 9) {
            workers.add(cluster.startWorker("worker-" + workers.size()));
        }
        cluster.runForMillis(5000);
        assertThat(getAttempt().workers()).hasSize(9);
        int firstAttempt = getAttempt().number();
        hotRecordsPerSecond = 600;
        utilization = 0.95;

        runWithReports(100);
        assertThat(getAttempt().number()).isEqualTo(firstAttempt);

        sourceLag = 30_000;
        runWithReports(200);
        assertThat(getAttempt().number()).isEqualTo(firstAttempt + 1);
    }

    private void runWithReports(int seconds) {
        for (int second = 0; second < seconds; second++) {
            elapsedSeconds++;
            workers.forEach(this::sendReports);
            cluster.runForMillis(1000);
        }
    }

    private void sendReports(ScriptedWorker worker) {
        boolean isFirst = workers.indexOf(worker) == 0;
        var figures = new Measurements(10_000, isFirst ? sourceLag : 0, 0, 0, 0, 0, 0, 0.5);
        sendMessage(
                worker,
                new WorkerStatistics(worker.jobName, List.of(), figures, List.of(), Long.MAX_VALUE, Map.of(), null));
        var sample = new ProcessorSample(isFirst ? pausedFraction : 0, 1, 0, 4);
        sendMessage(worker, new HealthReport(worker.jobName, worker.incarnation, 0, List.of(), sample, 4));
        if (hotRecordsPerSecond > 0) {
            int[] tasks = worker.findTasks(worker.assignment);
            int[] owners = worker.assignment.keyGroupOwners();
            long[] recordCounts = IntStream.range(0, owners.length)
                    .filter(keyGroup -> Arrays.binarySearch(tasks, owners[keyGroup]) >= 0)
                    .mapToLong(keyGroup -> elapsedSeconds * (keyGroup == 0 ? hotRecordsPerSecond : 50))
                    .toArray();
            sendMessage(
                    worker,
                    new LoadReport(
                            worker.jobName,
                            worker.incarnation,
                            worker.assignment.attempt(),
                            cluster.simulation.getNanos(),
                            Arrays.stream(tasks)
                                    .mapToLong(task -> (long) (utilization * elapsedSeconds * 1e9))
                                    .toArray(),
                            recordCounts,
                            false,
                            false));
        }
    }

    private void sendMessage(ScriptedWorker worker, Message message) {
        worker.environment.getTransport().sendMessage(cluster.log.getLeaderName(), message);
    }

    private Attempt getAttempt() {
        return cluster.getJob().attempt();
    }
}
