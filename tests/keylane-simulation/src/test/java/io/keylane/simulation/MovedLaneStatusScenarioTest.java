package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.TaskStatus;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the status shows while one worker also runs the tasks of a lost one. The input has 150 records per second. */
class MovedLaneStatusScenarioTest extends Scenario {
    @BeforeEach
    void moveLaneOfFirstWorker() {
        cluster = new TestCluster(
                new SimulatedCluster(1), ClusterConfiguration.createDefault().withElasticCheckpoints());
        cluster.enableLocalRecovery();
        cluster.startHosts();
        runWithInput(Duration.ofSeconds(5));
        getWorker(0).kill();
        runWithInput(Duration.ofSeconds(15));
        assertThat(cluster.getJobRecord().attempt().isGuest(0)).isTrue();
    }

    @Test
    void listsMovedTasksAndTheirKeys() {
        int[] movedTasks = cluster.getJobRecord().attempt().workers().get(0).tasks();

        assertThat(getStatus().busiestTasks())
                .hasSize(cluster.getJobRecord().attempt().getTaskCount())
                .anyMatch(task -> task.task() == movedTasks[1] && task.recordsPerSecond() > 0)
                .extracting(TaskStatus::worker)
                .containsOnly(getWorker(1).getName());
        assertThat(getStatus().keys()).anyMatch(key -> key.task() == movedTasks[1]);
    }

    @Test
    void showsNoRateAboveInputWhenLaneReturns() {
        getWorker(0).start();
        for (int step = 0; step < 30; step++) {
            runWithInput(Duration.ofMillis(500));
            assertThat(getStatus().measurements().recordsPerSecond()).isLessThan(300);
        }
        assertThat(cluster.getJobRecord().attempt().isGuest(0)).isFalse();
        assertThat(getStatus().measurements().recordsPerSecond()).isBetween(135L, 165L);
    }

    @Test
    void countsRecordsOfTasksThatStartWhileGuestCloses() {
        getWorker(1)
                .stallLoops(
                        "task-guest",
                        cluster.getSimulation().getNanos()
                                + Duration.ofSeconds(3).toNanos());
        cluster.failNextCallback();
        runUntilNextAttempt();
        runWithInput(Duration.ofSeconds(10));

        assertThat(cluster.getJobRecord().attempt().isContinuation()).isFalse();
        assertThat(getStatus().measurements().recordsPerSecond()).isBetween(135L, 165L);
    }
}
