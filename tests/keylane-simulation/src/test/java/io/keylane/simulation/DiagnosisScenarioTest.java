package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Finding.Cause;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.TaskStatus;
import io.keylane.coordinator.admin.WorkerLatency;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the status tells an operator during each kind of fault. */
class DiagnosisScenarioTest extends Scenario {
    private static final List<String> STORAGE_NODES = List.of("storage-0", "storage-1", "storage-2");

    @BeforeEach
    void startHealthyJob() {
        startJob();
        runForSeconds(4);
        assertCause(Cause.HEALTHY);
    }

    @Test
    void reportsOutputAgeWithoutStorageQuorumAcrossLeaderChange() {
        assertThat(getStatus().outputAgeMillis()).isBetween(0L, 500L);
        cluster.getStorageNodes().subList(1, 3).forEach(Host::kill);
        runForSeconds(10);
        assertCause(Cause.STORAGE_QUORUM_LOST, "storage-1", "storage-2");
        assertThat(getStatus().outputAgeMillis()).isBetween(10_000L, 10_500L);

        cluster.getLog().changeLeader();
        runForSeconds(5);
        assertThat(getStatus().outputAgeMillis()).isBetween(14_900L, 16_000L);

        cluster.startHosts();
        runForSeconds(10);
        assertCause(Cause.HEALTHY);
        assertThat(getStatus().outputAgeMillis()).isBetween(0L, 500L);
    }

    @Test
    void namesUnreachableConnectorOfIdleJob() {
        cluster.getDestination().setOutage("Kafka at broker:9092 is unreachable");
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        assertCause(Cause.CONNECTOR_UNREACHABLE);
        assertThat(getStatus().diagnosis()).isEqualTo("Stuck: Kafka at broker:9092 is unreachable");
    }

    @Test
    void namesStarvedWorkerAndNeverStorage() {
        for (int period = 0; period < 25; period++) {
            getWorker(1).setPaused(true);
            runWithInput(Duration.ofMillis(380));
            getWorker(1).setPaused(false);
            runWithInput(Duration.ofMillis(20));
            assertThat(getStatus().findings()).extracting(Finding::cause).doesNotContain(Cause.STORAGE_SLOW);
            if (period >= 7) {
                assertThat(getStatus().findings())
                        .as("period=%d: %s", period, getStatus().diagnosis())
                        .extracting(Finding::nodes)
                        .contains(List.of("worker-1"));
            }
        }
        assertCause(Cause.WORKER_EXCLUDED, "worker-1");
        assertThat(getStatus().diagnosis()).contains("of the others' speed");
    }

    /** dashboard-15 */
    @Test
    void namesWorkerThatIsPausedHalfOfTheTime() {
        assertThat(getStatus().workerLatencies()).hasSameSizeAs(cluster.getWorkers());

        for (int period = 0; period < 10; period++) {
            getWorker(1).setPaused(true);
            runWithInput(Duration.ofMillis(150 + 100 * (period % 4)));
            getWorker(1).setPaused(false);
            runWithInput(Duration.ofMillis(450 - 100 * (period % 4)));
        }

        WorkerLatency slowest = getStatus().workerLatencies().get(0);
        assertThat(slowest.worker()).isEqualTo("worker-1");
        assertThat(slowest.longPhase()).isEqualTo("epoch close");
        assertCause(Cause.WORKER_SLOW, "worker-1");
        runForSeconds(6);
        assertThat(getStatus().findings()).extracting(Finding::cause).doesNotContain(Cause.WORKER_SLOW);
    }

    /** dashboard-20 */
    @Test
    void reportsEndOfInputOnlyWhenOutageWouldBeKnown() {
        cluster.getSimulation().runFor(Duration.ofMillis(2500));
        assertThat(getStatus().diagnosis()).isEqualTo("Healthy: 0 records/s");

        cluster.getSimulation().runFor(Duration.ofSeconds(5));
        assertThat(getStatus().diagnosis()).isEqualTo("Healthy: no new input");
    }

    @Test
    void namesSlowStorage() {
        cluster.getStorageNodes().forEach(host -> host.setLatency("fixed:700ms"));
        runForSeconds(8);
        assertCause(Cause.STORAGE_SLOW);
    }

    @Test
    void namesSingleSlowStorageNodeUntilItRecovers() {
        cluster.getStorageNodes().get(1).setLatency("uniform:20ms-100ms");
        runForSeconds(5);
        assertCause(Cause.STORAGE_SLOW, "storage-1");

        cluster.getStorageNodes().get(1).setLatency("none");
        runForSeconds(5);
        assertCause(Cause.HEALTHY);
    }

    @Test
    void recordsConnectorOutageAsOneIncident() {
        cluster.getDestination().setOutage("Kafka at broker:9092 is unreachable");
        cluster.getDestination().setAvailable(false);
        runForSeconds(6);
        cluster.getDestination().setOutage("");
        cluster.getDestination().setAvailable(true);
        runForSeconds(8);

        assertThat(getStatus().incidents()).singleElement().satisfies(incident -> {
            assertThat(incident.description()).isEqualTo("Kafka at broker:9092 is unreachable");
            assertThat(incident.outputGapMillis()).isBetween(5000L, 9000L);
        });
    }

    @Test
    void doesNotReportWorkerThatReturnedAndThenLeftAfterLeaderChange() {
        getWorker(1).kill();
        runForSeconds(4);
        getWorker(1).start();
        runForSeconds(10);
        cluster.getWorkers().get(1).terminate(getWorker(1)::retire);
        runForSeconds(4);
        cluster.getLog().changeLeader();
        runForSeconds(8);
        assertCause(Cause.HEALTHY);
    }

    @Test
    void namesLostNodesAndKeepsTheirIncidentsAcrossLeaderChange() {
        Host follower = cluster.getCoordinators().stream()
                .filter(host -> !host.getName().equals(cluster.getLog().getLeaderName()))
                .findFirst()
                .orElseThrow();
        follower.kill();
        runForSeconds(4);
        assertCause(Cause.COORDINATOR_DOWN, follower.getName());
        follower.start();
        cluster.getStorageNodes().get(0).kill();
        runForSeconds(4);
        assertCause(Cause.STORAGE_DOWN, "storage-0");
        getWorker(1).kill();
        runForSeconds(4);
        assertCause(Cause.WORKER_DOWN, "worker-1");

        cluster.getLog().changeLeader();
        runForSeconds(8);
        assertThat(getStatus().jobState()).isEqualTo(JobState.RUNNING);
        assertThat(getStatus().diagnosis())
                .startsWith("Degraded: worker 'worker-1' is unreachable; storage node 'storage-0' is unreachable");
        assertThat(getStatus().incidents())
                .allMatch(incident -> incident.outputGapMillis() >= 0)
                .extracting(Incident::cause, Incident::node)
                .containsExactly(
                        tuple(Incident.Cause.COORDINATOR_LOST, follower.getName()),
                        tuple(Incident.Cause.STORAGE_LOST, "storage-0"),
                        tuple(Incident.Cause.WORKER_LOST, "worker-1"),
                        tuple(Incident.Cause.LEADER_CHANGED, getStatus().leader()));
    }

    @Test
    void reportsLostStateOnlyOnceAllReplicasAreWiped() {
        List<StorageHost> hosts = cluster.getStorageNodes();
        hosts.forEach(Host::kill);
        hosts.forEach(host -> host.replaceDisk(new SimulatedDisk()));
        hosts.subList(0, 2).forEach(Host::start);
        runForSeconds(10);
        assertCause(Cause.STORAGE_QUORUM_LOST, "storage-0", "storage-1");
        assertThat(getStatus().findings()).extracting(Finding::nodes).contains(List.of("storage-2"));

        hosts.get(2).start();
        runForSeconds(8);
        assertCause(Cause.STATE_LOST, "storage-0", "storage-1", "storage-2");
        assertThat(getStatus().diagnosis())
                .contains("(0-%d)".formatted(getStatus().keyGroupCount() - 1), "savepoint restore");
    }

    @Test
    void namesCutOfFormerLeader() {
        String leaderName = getStatus().leader();
        cluster.getNetwork().partition(List.of(leaderName), STORAGE_NODES);
        runForSeconds(6);
        assertCause(Cause.LINK_DOWN, leaderName, "storage-0", "storage-1", "storage-2");
    }

    @Test
    void namesCutBetweenFollowers() {
        List<String> followers = cluster.getCoordinators().stream()
                .map(Host::getName)
                .filter(name -> !name.equals(getStatus().leader()))
                .toList();
        cluster.getNetwork().partition(followers.subList(0, 1), followers.subList(1, 2));
        runForSeconds(6);
        assertCause(Cause.LINK_DOWN, followers.get(0), followers.get(1));
    }

    @Test
    void namesCutOfAllCoordinatorsThatStopsCommits() {
        cluster.getNetwork()
                .partition(cluster.getCoordinators().stream().map(Host::getName).toList(), STORAGE_NODES);
        runForSeconds(6);
        assertCause(Cause.LEADER_CUT_OFF, getStatus().leader(), "storage-0", "storage-1", "storage-2");
        assertThat(getStatus().jobState()).isEqualTo(JobState.STALLED);

        cluster.getStorageNodes().forEach(Host::kill);
        runForSeconds(4);
        assertCause(Cause.STORAGE_QUORUM_LOST, "storage-0", "storage-1", "storage-2");
    }

    @Test
    void listsRecordRatesOfTasks() {
        List<TaskStatus> tasks = getStatus().busiestTasks();
        assertThat(tasks).hasSize(cluster.getJobRecord().attempt().getTaskCount());
        assertThat(tasks).extracting(TaskStatus::worker).containsOnly("worker-0", "worker-1");
        // Each of the 150 input records per second reaches one or two keyed operators.
        assertThat(tasks.stream().mapToLong(TaskStatus::recordsPerSecond).sum()).isBetween(150L, 300L);
    }

    private void assertCause(Cause expectedCause, String... expectedNodes) {
        StatusResponse status = getStatus();
        assertThat(status.findings().get(0))
                .as("%s", status.findings())
                .extracting(Finding::cause, Finding::nodes)
                .containsExactly(expectedCause, List.of(expectedNodes));
    }

    private void runForSeconds(int seconds) {
        runWithInput(Duration.ofSeconds(seconds));
    }
}
