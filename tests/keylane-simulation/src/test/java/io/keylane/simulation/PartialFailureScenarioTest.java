package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.state.StoredIncident;
import io.keylane.coordinator.state.StoredIncident.Cause;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.WorkerHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave a node alive. The limits are simulated time with the default timeouts. */
class PartialFailureScenarioTest extends Scenario {
    private static final Duration MAX_GAP = Duration.ofSeconds(5);
    private static final List<String> WORKERS = List.of("worker-0", "worker-1", "worker-2");

    private enum Direction {
        OUTBOUND,
        INBOUND,
        BOTH
    }

    private long publishedCount;
    private long publicationNanos;
    private Duration longestGap = Duration.ZERO;

    @BeforeEach
    void startThreeWorkers() {
        cluster.addWorker();
        startJob();
        runWithInput(Duration.ofSeconds(1));
        assertThat(listMembers()).isEqualTo(WORKERS);
        publicationNanos = cluster.getSimulation().getNanos();
    }

    @ParameterizedTest
    @EnumSource(Direction.class)
    void excludesWorkerWithoutStorageQuorum(Direction direction) {
        cutLinks("worker-1", List.of("storage-0", "storage-2"), direction);
        assertExcludedUntilHealed("worker-1", Cause.STORAGE_UNREACHABLE, cluster.getNetwork()::healPartitions);
    }

    @ParameterizedTest
    @EnumSource(Direction.class)
    void excludesOneEndOfBrokenLink(Direction direction) {
        cutLinks("worker-0", List.of("worker-1"), direction);
        assertExcludedUntilHealed("worker-1", Cause.PEER_UNREACHABLE, cluster.getNetwork()::healPartitions);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 130})
    void excludesWorkerWhoseLargePacketsReachNoStorageQuorum(int maxPacketBytes) {
        cluster.getNetwork().blockLargePackets("worker-1", List.of("storage-0", "storage-2"), maxPacketBytes);

        assertExcludedUntilHealed("worker-1", Cause.STORAGE_UNREACHABLE, cluster.getNetwork()::healPartitions);
    }

    @Test
    void excludesOneEndOfLinkThatDropsLargePackets() {
        cluster.getNetwork().blockLargePackets("worker-0", List.of("worker-1"), 100);

        assertExcludedUntilHealed("worker-1", Cause.PEER_UNREACHABLE, cluster.getNetwork()::healPartitions);
    }

    @Test
    void excludesWorkerThatReachesNoDestination() {
        WorkerHost worker = cluster.getWorkers().get(1);
        worker.setDestinationReachable(false);
        assertExcludedUntilHealed("worker-1", Cause.CONNECTOR_UNREACHABLE, () -> worker.setDestinationReachable(true));
    }

    @Test
    void excludesNobodyIfOneWorkerNoticesOutageOfDestinationLate() {
        cluster.getWorkers().subList(0, 2).forEach(worker -> worker.setDestinationReachable(false));
        runWithInput(Duration.ofSeconds(4));
        cluster.getWorkers().get(2).setDestinationReachable(false);
        runWithInput(Duration.ofSeconds(8));
        assertThat(listIncidents()).isEmpty();
    }

    @Test
    void excludesOnlyWorkerThatReachesNoPeer() {
        cutLinks("worker-0", List.of("worker-1", "worker-2"), Direction.OUTBOUND);
        assertExcludedUntilHealed("worker-0", Cause.PEER_UNREACHABLE, cluster.getNetwork()::healPartitions);
    }

    @ParameterizedTest
    @CsvSource({"OUTBOUND,1", "INBOUND,1", "BOTH,1", "OUTBOUND,3", "INBOUND,3", "BOTH,3"})
    void movesLeadershipThatCannotReachWorkers(Direction direction, int workerCount) {
        String leaderName = cluster.getLog().getLeaderName();
        cutLinks(leaderName, WORKERS.subList(0, workerCount), direction);
        runAndMeasureGaps(Duration.ofSeconds(8));

        assertThat(cluster.getLog().getLeaderName()).isNotEqualTo(leaderName);
        assertThat(listIncidents()).extracting(StoredIncident::cause).containsExactly(Cause.LEADER_CHANGED);
        assertThat(longestGap).isLessThan(MAX_GAP);
    }

    @ParameterizedTest
    @CsvSource({"1000,false", "8000,true"})
    void movesLeadershipForReturningNodeOnlyIfItStaysUnreachable(int delayMillis, boolean movesLeadership) {
        String leaderName = cluster.getLog().getLeaderName();
        getWorker(1).kill();
        cutLinks(leaderName, List.of("worker-1"), Direction.BOTH);
        runWithInput(Duration.ofSeconds(5));

        getWorker(1).start();
        runWithInput(Duration.ofMillis(delayMillis));
        cluster.getNetwork().healPartitions();
        runWithInputUntil(() -> listMembers().equals(WORKERS));

        assertThat(!cluster.getLog().getLeaderName().equals(leaderName)).isEqualTo(movesLeadership);
    }

    @Test
    void backsOffWhileEachLeaderLosesStorageNode() {
        for (int second = 0; second < 90; second++) {
            cluster.getNetwork().healPartitions();
            cutLinks(cluster.getLog().getLeaderName(), List.of("storage-0"), Direction.BOTH);
            cluster.getSimulation().runFor(Duration.ofSeconds(1));
            cluster.waitUntil(() -> cluster.findLeader().isPresent(), "a coordinator leads");
        }

        assertThat(listIncidents())
                .filteredOn(incident -> incident.cause() == Cause.LEADER_CHANGED)
                .hasSizeBetween(3, 21);
    }

    @Test
    void excludesNobodyWhileQuorumRemainsOrAllWorkersAreCutOff() {
        int attempt = getAttempt();
        cutLinks("worker-1", List.of("storage-0"), Direction.BOTH);
        runWithInput(Duration.ofSeconds(5));
        cluster.getNetwork().partition(WORKERS, List.of("storage-0", "storage-1"));
        runWithInput(Duration.ofSeconds(5));
        cluster.getNetwork().healPartitions();
        cluster.waitUntilCaughtUp();
        assertThat(getAttempt()).isEqualTo(attempt);
    }

    @ParameterizedTest(name = "downMillis={0}")
    @ValueSource(ints = {100, 2000})
    void readmitsFailingWorkerWithGrowingDelayAcrossLeaderChanges(int downMillis) {
        int attempt = getAttempt();
        for (int round = 0; round < 12; round++) {
            getWorker(1).kill();
            runAndMeasureGaps(Duration.ofMillis(downMillis));
            getWorker(1).start();
            if (round % 4 == 3) {
                cluster.getLog().changeLeader();
            }
            cluster.getSimulation().runFor(Duration.ofMillis(5000 - downMillis));
        }
        assertThat(getAttempt() - attempt).isLessThanOrEqualTo(6);
        assertThat(listIncidents())
                .filteredOn(incident -> incident.cause() == Cause.WORKER_LOST)
                .extracting(StoredIncident::readmissionDelayMillis)
                .containsExactly(0L, 15_000L, 45_000L);
        cluster.waitUntil(() -> listMembers().equals(WORKERS), "the worker has rejoined");
    }

    @ParameterizedTest(name = "periodMillis={0}")
    @ValueSource(ints = {400, 1000, 2000})
    void relievesWorkerThatIsStoppedMostOfTheTime(int periodMillis) {
        int attempt = getAttempt();
        pauseRepeatedly(List.of(getWorker(1)), periodMillis, Duration.ofSeconds(8));
        assertThat(listMembers()).containsExactly("worker-0", "worker-2");
        pauseRepeatedly(List.of(getWorker(1)), periodMillis, Duration.ofSeconds(20));
        assertThat(getAttempt()).isEqualTo(attempt + 1);
        assertThat(longestGap).isLessThan(MAX_GAP);
        cluster.waitUntil(() -> listMembers().equals(WORKERS), "the worker has rejoined");
    }

    @Test
    void excludesNobodyIfAllWorkersAreEquallySlow() {
        pauseRepeatedly(List.copyOf(cluster.getWorkers()), 1000, Duration.ofSeconds(10));
        // The pauses now exceed the configured failure timeout, as on machines that get ever more overloaded.
        pauseRepeatedly(List.copyOf(cluster.getWorkers()), 2000, Duration.ofSeconds(10));
        assertThat(listIncidents()).isEmpty();
    }

    @Test
    void excludesNobodyForSlowTasks() {
        getWorker(1).addLoopDelay("task", Duration.ofMillis(200));
        runAndMeasureGaps(Duration.ofSeconds(15));
        assertThat(longestGap).isGreaterThan(Duration.ofMillis(500));
        assertThat(listIncidents()).isEmpty();
    }

    @Test
    void declaresNoWorkerDeadThatStallsWhileJobGrows() {
        Host added = cluster.addWorker();
        added.start();
        runUntilNextAttempt();
        runWithInput(Duration.ofMillis(100));
        added.setPaused(true);
        runWithInput(Duration.ofSeconds(3));
        added.setPaused(false);
        runWithInput(Duration.ofSeconds(5));
        assertThat(listIncidents()).isEmpty();
    }

    @Test
    void continuesWithoutZoneOfLeader() {
        int placementVersion = cluster.getJobRecord().placement().version();
        List<String> zone = List.of(cluster.getLog().getLeaderName(), "storage-0", "worker-0");
        cluster.getNetwork()
                .partition(
                        zone,
                        cluster.getHosts().stream()
                                .map(Host::getName)
                                .filter(name -> !zone.contains(name))
                                .toList());
        runAndMeasureGaps(Duration.ofSeconds(10));
        assertThat(longestGap).isLessThan(Duration.ofSeconds(3));
        cluster.getSimulation().runFor(Duration.ofSeconds(60));
        cluster.getNetwork().healPartitions();
        runWithInputUntil(() -> listMembers().equals(WORKERS));
        cluster.waitUntilRecovered();
        assertThat(cluster.getJobRecord().placement().version()).isEqualTo(placementVersion);
    }

    private void assertExcludedUntilHealed(String workerName, Cause cause, Runnable healFault) {
        int attempt = getAttempt();
        runAndMeasureGaps(Duration.ofSeconds(12));
        assertThat(listMembers()).hasSize(2).doesNotContain(workerName);
        assertThat(getAttempt()).isEqualTo(attempt + 1);
        assertThat(longestGap).isLessThan(MAX_GAP);
        assertThat(listIncidents()).singleElement().satisfies(incident -> {
            assertThat(incident.node()).isEqualTo(workerName);
            assertThat(incident.cause()).isEqualTo(cause);
            assertThat(incident.outputGapMillis()).isBetween(longestGap.toMillis() - 300, MAX_GAP.toMillis());
        });
        healFault.run();
        runWithInput(Duration.ofSeconds(5));
        assertThat(listMembers()).isEqualTo(WORKERS);
        cluster.waitUntilCaughtUp();
    }

    private void cutLinks(String nodeName, List<String> peerNames, Direction direction) {
        if (direction != Direction.INBOUND) {
            cluster.getNetwork().partitionOneWay(List.of(nodeName), peerNames);
        }
        if (direction != Direction.OUTBOUND) {
            cluster.getNetwork().partitionOneWay(peerNames, List.of(nodeName));
        }
    }

    /** Pauses {@code hosts} for 95% of each period. */
    private void pauseRepeatedly(List<Host> hosts, int periodMillis, Duration duration) {
        for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += periodMillis) {
            hosts.forEach(host -> host.setPaused(true));
            runAndMeasureGaps(Duration.ofMillis(periodMillis * 19L / 20));
            hosts.forEach(host -> host.setPaused(false));
            runAndMeasureGaps(Duration.ofMillis(periodMillis / 20));
        }
    }

    private void runAndMeasureGaps(Duration duration) {
        Duration step = Duration.ofMillis(10);
        for (long stepIndex = 0; stepIndex < duration.dividedBy(step); stepIndex++) {
            cluster.appendRecords(stepIndex % 2 == 0 ? 1 : 0);
            cluster.getSimulation().runFor(step);
            long nowNanos = cluster.getSimulation().getNanos();
            longestGap = Duration.ofNanos(Math.max(longestGap.toNanos(), nowNanos - publicationNanos));
            if (cluster.getChecker().getPublishedCount() > publishedCount) {
                publishedCount = cluster.getChecker().getPublishedCount();
                publicationNanos = nowNanos;
            }
        }
    }

    private List<String> listMembers() {
        return cluster.getJobRecord().attempt().workers().stream()
                .map(worker -> worker.endpoint().name())
                .toList();
    }

    private List<StoredIncident> listIncidents() {
        return cluster.getLog()
                .getCommittedState()
                .getIncidents(cluster.getJobRecord().name())
                .incidents();
    }
}
