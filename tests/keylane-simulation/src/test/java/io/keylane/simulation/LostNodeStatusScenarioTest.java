package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.tuple;

import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.simulation.cluster.Host;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the status and the dashboard show about nodes that are lost. */
class LostNodeStatusScenarioTest extends Scenario {
    @BeforeEach
    void startHealthyJob() {
        startJob();
        runWithInput(Duration.ofSeconds(5));
    }

    @Test
    void listsKilledLeaderAsIncident() {
        String leaderName = getStatus().leader();

        cluster.getCoordinators().stream()
                .filter(host -> host.getName().equals(leaderName))
                .forEach(Host::kill);
        runWithInput(Duration.ofSeconds(6));

        assertThat(getStatus().incidents())
                .extracting(Incident::cause, Incident::node)
                .containsOnlyOnce(tuple(Incident.Cause.COORDINATOR_LOST, leaderName));
    }

    @Test
    void showsNoRatesOfDeadWorkers() {
        assertThat(getStatus().busiestTasks()).isNotEmpty();

        cluster.getWorkers().forEach(Host::kill);
        runWithInput(Duration.ofSeconds(5));

        assertThat(getStatus().busiestTasks()).isEmpty();
    }

    /** Expected to fail: the loss of a worker is recorded with the next attempt, which needs another worker. */
    @Test
    void failsToListLossOfLastWorker() {
        cluster.getWorkers().forEach(Host::kill);
        runWithInput(Duration.ofSeconds(5));

        StatusResponse status = getStatus();
        assertThatExceptionOfType(AssertionError.class).isThrownBy(() -> assertThat(status.incidents())
                .extracting(Incident::cause)
                .contains(Incident.Cause.WORKER_LOST));
    }

    /** Expected to fail: a new leader presumes that a node is alive until its timeout. */
    @Test
    void failsToShowDeadNodeDirectlyAfterLeaderChange() {
        cluster.getStorageNodes().get(0).losePower();
        runWithInput(Duration.ofSeconds(5));
        cluster.getLog().changeLeader();
        runWithInput(Duration.ofMillis(300));

        var node = getStatus().storageNodes().get(0);
        assertThat(node.name()).isEqualTo("storage-0");
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(node.isAlive()).isFalse());
    }
}
