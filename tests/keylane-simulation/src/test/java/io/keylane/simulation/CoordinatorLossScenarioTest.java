package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The coordinators that had the last commits are lost for good. */
final class CoordinatorLossScenarioTest {
    private static final WorkerSettings WORKER = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private final CustomJobCluster cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);

    @ParameterizedTest(name = "lostEntryCount={0} restartsAllNodes={1}")
    @CsvSource({"1,false", "1,true", "30,false", "30,true", "1000,false", "1000,true"})
    void continuesFromBackupOnStorageNodes(int lostEntryCount, boolean restartsAllNodes) {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        cluster.loseCoordinatorEntries(lostEntryCount);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        if (restartsAllNodes) {
            cluster.restartStorageAfterPowerLoss();
            cluster.startWorker("worker-0", WORKER);
        }
        cluster.startCoordinators();
        appendRecords();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getOutputs())
                .isEqualTo(
                        IntStream.rangeClosed(1, 60).mapToObj(Integer::toString).toList());
    }

    private void appendRecords() {
        for (int index = 0; index < 20; index++) {
            cluster.input.appendRecord(0, new Event("key", 0, ""));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }
}
