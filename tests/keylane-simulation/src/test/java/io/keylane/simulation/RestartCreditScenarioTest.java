package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class RestartCreditScenarioTest {
    @Test
    void keepsFlowLimitsAcrossRestartOfAllWorkers() {
        var cluster = new SlowMachinesCluster(1, CheckpointMode.ELASTIC, 6, 2, 30_000);
        cluster.runWithInput(Duration.ofSeconds(4), () -> {});

        // Two losses restart all workers, whereas one only moves its lane.
        cluster.simulation.findRunningNode("worker-00").crash();
        cluster.simulation.findRunningNode("worker-01").crash();
        while (cluster.getJobRecord().attempt().number() == 1) {
            cluster.runWithInput(Duration.ofMillis(10), () -> {});
        }
        var uncommittedMillis = new LongSummaryStatistics();
        cluster.runWithInput(Duration.ofSeconds(3), () -> uncommittedMillis.accept(cluster.computeUncommittedMillis()));

        assertThat(uncommittedMillis.getMax()).isLessThan(500);
    }
}
