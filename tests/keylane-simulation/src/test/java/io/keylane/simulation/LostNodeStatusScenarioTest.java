package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Finding.Cause;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.cluster.Host;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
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

    @Test
    void listsLossOfLastWorkersOnceAndAtItsTime() {
        cluster.getWorkers().forEach(Host::kill);
        runWithInput(Duration.ofSeconds(5));
        List<Incident> losses = listWorkerLosses();
        assertThat(losses)
                .hasSameSizeAs(cluster.getWorkers())
                .allMatch(loss -> loss.outputGapMillis() == Incident.UNFINISHED_GAP);

        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(20));
        cluster.startHosts();
        runWithInput(Duration.ofSeconds(10));

        assertThat(listWorkerLosses())
                .allMatch(loss -> loss.outputGapMillis() > 25_000)
                .extracting(Incident::epochMillis)
                .isEqualTo(losses.stream().map(Incident::epochMillis).toList());
        assertThat(getStatus().diagnosis()).startsWith("Healthy");
    }

    @Test
    void listsLaterLossOfWorkerThatWasOnlyPausedWithAllOthers() {
        cluster.getWorkers().forEach(worker -> worker.setPaused(true));
        runWithInput(Duration.ofSeconds(5));
        cluster.getWorkers().forEach(worker -> worker.setPaused(false));
        runWithInput(Duration.ofSeconds(30));
        int lossCount = listWorkerLosses().size();

        getWorker(0).kill();
        runWithInput(Duration.ofSeconds(5));

        assertThat(listWorkerLosses()).hasSize(lossCount + 1);
    }

    @Test
    void showsNodesAsUnknownUntilNewLeaderHasHeardFromThem() {
        cluster.getStorageNodes().get(0).losePower();
        runWithInput(Duration.ofSeconds(5));
        String leaderName = getStatus().leader();
        getWorker(1).losePower();
        cluster.getCoordinators().stream()
                .filter(host -> host.getName().equals(leaderName))
                .forEach(Host::losePower);
        runWithInputUntil(() -> cluster.findLeader().isPresent());
        assertThat(getStatus().measurements().sourceLag()).isEqualTo(-1);
        runWithInput(Duration.ofMillis(300));

        StatusResponse status = getStatus();
        assertThat(status.listUnknownNodes()).containsExactly(leaderName, "worker-1", "storage-0");
        assertThat(status.storageNodes().get(0).isAlive()).isFalse();
        assertThat(status.workers().get(1).isAlive()).isFalse();
        assertThat(status.findings())
                .extracting(Finding::cause)
                .contains(Cause.NODES_UNKNOWN)
                .doesNotContain(Cause.COORDINATOR_DOWN, Cause.WORKER_DOWN, Cause.STORAGE_DOWN);

        runWithInput(Duration.ofSeconds(12));
        assertThat(getStatus().listUnknownNodes()).isEmpty();
        assertThat(getStatus().findings())
                .extracting(Finding::cause)
                .contains(Cause.COORDINATOR_DOWN, Cause.WORKER_DOWN, Cause.STORAGE_DOWN);
    }

    @Test
    void keepsTimeAndGapOfConnectorOutageAcrossLeaderChange() {
        long startMillis = getStatus().lastCheckpoint().completionEpochMillis();
        cluster.getDestination().setOutage("Kafka at broker:9092 is unreachable");
        cluster.getDestination().setAvailable(false);
        runWithInput(Duration.ofSeconds(6));
        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(4));
        assertThat(getStatus().incidents()).allMatch(incident -> incident.outputGapMillis() == Incident.UNFINISHED_GAP);

        cluster.getDestination().setOutage("");
        cluster.getDestination().setAvailable(true);
        runWithInput(Duration.ofSeconds(8));

        assertThat(getStatus().incidents())
                .filteredOn(incident -> incident.cause() == Incident.Cause.CONNECTOR_UNREACHABLE)
                .singleElement()
                .satisfies(outage -> assertThat(outage.epochMillis()).isCloseTo(startMillis, within(1000L)));
    }

    /** dashboard-16 */
    @Test
    void datesConnectorOutageAfterEarlierLossOfStorage() {
        cluster.getStorageNodes().subList(1, 3).forEach(Host::kill);
        runWithInput(Duration.ofSeconds(20));
        long startMillis =
                SimulatedNode.START_EPOCH_MILLIS + cluster.getSimulation().getNanos() / 1_000_000;

        runWithInput(Duration.ofSeconds(2));
        cluster.getDestination().setOutage("Kafka at broker:9092 is unreachable");
        runWithInput(Duration.ofSeconds(3));
        cluster.getDestination().setOutage("");
        cluster.startHosts();
        runWithInput(Duration.ofSeconds(10));

        assertThat(getStatus().incidents())
                .filteredOn(incident -> incident.cause() == Incident.Cause.CONNECTOR_UNREACHABLE)
                .singleElement()
                .satisfies(outage -> assertThat(outage.epochMillis()).isCloseTo(startMillis, within(2000L)));
    }

    /** dashboard-19 */
    @Test
    void listsLostWorkerAfterLeaderChange() {
        getWorker(1).kill();
        runWithInput(Duration.ofSeconds(5));

        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(5));

        assertThat(getStatus().workers())
                .filteredOn(worker -> !worker.isPossiblyAlive())
                .singleElement()
                .satisfies(worker -> assertThat(worker.name()).isEqualTo("worker-1"));
    }

    @Test
    void keepsTimeOfOutageWithoutPendingOutputAcrossLeaderChange() {
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        long startMillis = getStatus().lastCheckpoint().completionEpochMillis();
        cluster.getDestination().setOutage("Kafka at broker:9092 is unreachable");
        cluster.getSimulation().runFor(Duration.ofSeconds(10));
        cluster.getLog().changeLeader();
        cluster.getSimulation().runFor(Duration.ofSeconds(10));
        cluster.getDestination().setOutage("");
        runWithInput(Duration.ofSeconds(8));

        assertThat(getStatus().incidents())
                .filteredOn(incident -> incident.cause() == Incident.Cause.CONNECTOR_UNREACHABLE)
                .singleElement()
                .satisfies(outage -> {
                    assertThat(outage.epochMillis()).isCloseTo(startMillis, within(2000L));
                    assertThat(outage.outputGapMillis()).isBetween(18_000L, 25_000L);
                });
    }

    @Test
    void listsSecondLossOfStorageNodeThatFailsWithLeader() {
        Host node = cluster.getStorageNodes().get(0);
        node.kill();
        runWithInput(Duration.ofSeconds(5));
        node.start();
        runWithInput(Duration.ofSeconds(5));
        long lossMillis = getStatus().lastCheckpoint().completionEpochMillis();

        node.kill();
        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(6));
        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(6));

        assertThat(getStatus().incidents())
                .filteredOn(incident -> incident.cause() == Incident.Cause.STORAGE_LOST)
                .hasSize(2)
                .last()
                .satisfies(loss -> assertThat(loss.epochMillis()).isCloseTo(lossMillis, within(1000L)));
    }

    @Test
    void showsNoRatesOfDeadProcessForItsSuccessor() {
        cluster.getWorkers().forEach(Host::kill);
        runWithInput(Duration.ofSeconds(2));
        getWorker(0).start();
        runWithInputUntil(() -> getStatus().workers().get(0).isAlive());

        StatusResponse status = getStatus();
        assertThat(status.workers().get(0).taskCount()).isZero();
        assertThat(status.busiestTasks()).isEmpty();
        assertThat(status.keys()).isEmpty();
        assertThat(status.measurements().recordsPerSecond()).isEqualTo(-1);
    }

    @Test
    void doesNotAddRateOfLostWorkerToThatOfSurvivors() {
        getWorker(0).kill();
        runWithInput(Duration.ofMillis(2900));

        assertThat(getStatus().measurements().recordsPerSecond()).isBetween(135L, 165L);
    }

    @Test
    void showsRateAsUnknownUntilNewLeaderHasStatistics() {
        cluster.getLog().changeLeader();
        runWithInputUntil(() -> cluster.findLeader().isPresent());
        assertThat(getStatus().measurements().recordsPerSecond()).isEqualTo(-1);

        runWithInput(Duration.ofSeconds(3));
        assertThat(getStatus().measurements().recordsPerSecond()).isBetween(135L, 165L);
    }

    @Test
    void diagnosesJobWithoutWorkersAsStuck() {
        cluster.getWorkers().forEach(Host::kill);
        runWithInput(Duration.ofSeconds(5));
        assertThat(getStatus().diagnosis()).startsWith("Stuck: no worker");
        assertThat(getStatus().findings()).extracting(Finding::cause).doesNotContain(Cause.STARTING);

        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(15));
        assertThat(getStatus().diagnosis()).startsWith("Stuck: no worker");

        getWorker(0).start();
        runWithInput(Duration.ofMillis(500));
        assertThat(getStatus().diagnosis()).doesNotStartWith("Stuck");
    }

    @Test
    void diagnosesJobAsStuckInFirstStatusWithoutLiveWorker() {
        cluster.getWorkers().forEach(worker -> worker.setPaused(true));
        for (int millis = 0;
                millis < 10_000 && getStatus().workers().stream().anyMatch(WorkerStatus::isPossiblyAlive);
                millis++) {
            cluster.getSimulation().runFor(Duration.ofMillis(1));
        }

        assertThat(getStatus().diagnosis()).startsWith("Stuck: no worker");
    }

    @Test
    void listsLossOfEachOfTwoLeadersOnceAndAtItsTime() {
        long firstLossMillis = getStatus().lastCheckpoint().completionEpochMillis();
        Host first = cluster.findLeader().orElseThrow();
        first.kill();
        runWithInput(Duration.ofSeconds(8));
        long secondLossMillis = getStatus().lastCheckpoint().completionEpochMillis();
        Host second = cluster.findLeader().orElseThrow();
        second.kill();
        runWithInput(Duration.ofSeconds(15));

        first.start();
        second.start();
        runWithInput(Duration.ofSeconds(10));
        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(10));

        assertThat(getStatus().incidents())
                .filteredOn(incident -> incident.cause() == Incident.Cause.COORDINATOR_LOST)
                .satisfiesExactly(
                        loss -> {
                            assertThat(loss.node()).isEqualTo(first.getName());
                            assertThat(loss.epochMillis()).isCloseTo(firstLossMillis, within(1000L));
                        },
                        loss -> {
                            assertThat(loss.node()).isEqualTo(second.getName());
                            assertThat(loss.epochMillis()).isCloseTo(secondLossMillis, within(1000L));
                            assertThat(loss.outputGapMillis()).isBetween(15_000L, 20_000L);
                        });
    }

    @KnownIssue("erasures-3: a leadership that ends before its first sample hides the losses before it.")
    @Test
    void failsToListLossesBeforeShortLeadership() {
        Host leader = cluster.findLeader().orElseThrow();
        Host follower = cluster.getCoordinators().stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow();
        leader.kill();
        follower.kill();
        runWithInput(Duration.ofSeconds(15));

        leader.start();
        follower.start();
        runWithInputUntil(() -> cluster.findLeader().isPresent());
        runWithInput(Duration.ofMillis(200));
        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(10));

        List<Incident> incidents = getStatus().incidents();
        assertThatExceptionOfType(AssertionError.class).isThrownBy(() -> assertThat(incidents)
                .filteredOn(incident -> incident.cause() == Incident.Cause.COORDINATOR_LOST)
                .extracting(Incident::node)
                .containsExactlyInAnyOrder(leader.getName(), follower.getName()));
    }

    @Test
    void datesLossOfLeaderDuringStallFromElection() {
        getWorker(0).stallLoops("task", Long.MAX_VALUE / 2);
        long stallMillis = getStatus().lastCheckpoint().completionEpochMillis();
        runWithInput(Duration.ofSeconds(4));

        cluster.findLeader().orElseThrow().kill();
        runWithInput(Duration.ofSeconds(5));

        assertThat(getStatus().incidents())
                .filteredOn(incident -> incident.cause() == Incident.Cause.COORDINATOR_LOST)
                .singleElement()
                .satisfies(loss -> assertThat(loss.epochMillis()).isCloseTo(stallMillis + 4000, within(1000L)));
    }

    @Test
    void listsRestartOfCoordinatorOnceWhileNoCheckpointCompletes() {
        cluster.getWorkers().forEach(Host::kill);
        runWithInput(Duration.ofSeconds(30));
        Host leader = cluster.findLeader().orElseThrow();
        Host follower = cluster.getCoordinators().stream()
                .filter(host -> host != leader)
                .findFirst()
                .orElseThrow();
        follower.kill();
        runWithInput(Duration.ofSeconds(5));
        follower.start();
        runWithInput(Duration.ofSeconds(5));

        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(5));

        assertThat(getStatus().incidents())
                .filteredOn(incident -> incident.cause() == Incident.Cause.COORDINATOR_LOST)
                .extracting(Incident::node)
                .containsExactly(follower.getName());
    }

    @Test
    void listsLossOfWorkerDuringBackoffOnceAndAtItsTime() {
        startLongBackoff();

        getWorker(1).kill();
        runWithInput(Duration.ofSeconds(5));
        assertThat(listWorkerLosses()).hasSize(1);
        long lossMillis = listWorkerLosses().get(0).epochMillis();

        cluster.getDestination().setAvailable(true);
        runWithInput(Duration.ofSeconds(20));
        assertThat(listWorkerLosses()).extracting(Incident::epochMillis).containsExactly(lossMillis);
    }

    @Test
    void keepsWorkerThatWasOnlyPausedDuringBackoff() {
        startLongBackoff();

        getWorker(1).setPaused(true);
        runWithInput(Duration.ofSeconds(5));
        getWorker(1).setPaused(false);
        cluster.getDestination().setAvailable(true);
        runWithInput(Duration.ofSeconds(8));
        assertThat(getStatus().workers())
                .hasSameSizeAs(cluster.getWorkers())
                .allMatch(worker -> worker.taskCount() > 0);

        int lossCount = listWorkerLosses().size();
        getWorker(1).kill();
        runWithInput(Duration.ofSeconds(5));
        assertThat(listWorkerLosses()).hasSize(lossCount + 1);
    }

    @Test
    void listsNoLossAfterLeaderChangeDuringBackoff() {
        startLongBackoff();

        cluster.getLog().changeLeader();
        runWithInput(Duration.ofSeconds(8));

        assertThat(listWorkerLosses()).isEmpty();
    }

    private void startLongBackoff() {
        cluster.getDestination().setAvailable(false);
        runWithInputUntil(() -> getStatus().reason().contains("back-off of 10000 ms"));
    }

    private List<Incident> listWorkerLosses() {
        return getStatus().incidents().stream()
                .filter(incident -> incident.cause() == Incident.Cause.WORKER_LOST)
                .toList();
    }
}
