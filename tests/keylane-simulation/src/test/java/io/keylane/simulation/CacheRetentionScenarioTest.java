package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CacheRetentionScenarioTest {
    private static final WorkerSettings WORKER = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));
    private static final int KEY_COUNT = 400;

    private final CustomJobCluster cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);

    @Test
    void readsOnlyKeysOfLostWorkerAfterFailure() {
        MeterRegistry survivor = cluster.startWorker("worker-1", WORKER);
        MeterRegistry lost = cluster.startWorker("worker-0", WORKER);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        commitRecordPerKey();
        double lostKeyCount = countReads(lost);
        assertThat(lostKeyCount).isBetween(KEY_COUNT * 0.4, KEY_COUNT * 0.6);

        cluster.simulation.findRunningNode("worker-0").crash();
        cluster.simulation.runUntil(
                () -> cluster.getJobRecord().attempt().workers().size() == 1
                        && cluster.getJobRecord().hasAttemptCompletedCheckpoint(),
                Duration.ofSeconds(1));
        commitRecordPerKey();

        assertThat(countReads(survivor)).isEqualTo(lostKeyCount);
        assertThat(cluster.getOutputs()).filteredOn("2"::equals).hasSize(KEY_COUNT);
    }

    private void commitRecordPerKey() {
        IntStream.range(0, KEY_COUNT).forEach(key -> cluster.input.appendRecord(0, new Event("key-" + key, 0, "")));
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofMillis(200));
    }

    /** The counters start again with each attempt. */
    private static double countReads(MeterRegistry meters) {
        return meters.get("keylane.task.remote.reads").meters().stream()
                .mapToDouble(meter -> meter.measure().iterator().next().getValue())
                .sum();
    }
}
