package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointHoldScenarioTest {
    private static final int KEY_COUNT = 20;

    @ParameterizedTest(name = "mode={0}, isValid={1}")
    @CsvSource({"ALIGNED, true", "ALIGNED, false", "ELASTIC, true", "ELASTIC, false"})
    void publishesNoEffectOfHeldRecordsOnAnyWorker(CheckpointMode mode, boolean isValid) {
        var cluster = new CustomJobCluster(
                new RunningCount(),
                1,
                StorageSettings.DEFAULT,
                CoordinatorSettings.Checkpoints.DEFAULTS.withMode(mode));
        WorkerSettings settings = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));
        cluster.startWorker("worker-0", settings);
        cluster.startWorker("worker-1", settings);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(2);
        int attempt = cluster.getJobRecord().attempt().number();
        var confirmation = new CompletableFuture<Boolean>();
        cluster.input.holdCheckpoint(() -> confirmation.getNow(false));

        IntStream.range(0, KEY_COUNT).forEach(key -> cluster.input.appendRecord(0, new Event("key-" + key, 0, "")));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.input.countUnreadOffsets()).isZero();
        assertThat(cluster.destination.getAllRecords()).isEmpty();

        if (isValid) {
            confirmation.complete(true);
        } else {
            confirmation.completeExceptionally(new IllegalStateException("The input has a further partition"));
        }
        cluster.simulation.runFor(Duration.ofSeconds(isValid ? 1 : 5));
        assertThat(cluster.destination.getAllRecords()).hasSize(KEY_COUNT);
        assertThat(cluster.input.getReplayCount()).isEqualTo(isValid ? 0 : 1);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(attempt + (isValid ? 0 : 1));
    }
}
