package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class OffsetCopyScenarioTest {
    @Test
    void copiesCompletedOffsetsToSourceEachSecond() {
        var cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);
        cluster.startWorker("worker-0", WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));

        for (long offset = 1; offset <= 5; offset++) {
            cluster.input.appendRecord(0, new Event("key", offset, ""));
            cluster.commitInput();
            cluster.simulation.runFor(Duration.ofMillis(1100));

            assertThat(cluster.input.committedOffsets).containsEntry(0, offset);
        }
    }

    @Test
    void copiesOffsetsOfSecondSourceWhileFirstOneRefuses() {
        var cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);
        cluster.secondInput = new InputLog<>(1);
        cluster.input.refusesCommits = true;
        cluster.startWorker("worker-0", WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        cluster.secondInput.appendRecord(0, new Event("key", 1, ""));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(cluster.secondInput.committedOffsets).containsEntry(0, 1L);
    }
}
