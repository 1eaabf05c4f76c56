package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.state.Change;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.protocol.testing.SimulatedNetwork.Interceptor;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.StorageNode;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Storage nodes are missing when the coordinators start. */
final class LateBackupScenarioTest {
    private static final WorkerSettings WORKER = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private final CustomJobCluster cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private int recordCount;

    @BeforeEach
    void startJob() {
        startStorageNode("storage-3");
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.startWorker("worker-0", WORKER);
        assertJobContinues(Duration.ofSeconds(5));
    }

    private void startStorageNode(String name) {
        SimulatedNode node = cluster.simulation.startNode(name);
        var disk = new SimulatedDisk();
        var storage = new StorageNode(
                node,
                CustomJobCluster.COORDINATORS,
                "",
                StorageSettings.DEFAULT,
                disk,
                disk,
                new SimpleMeterRegistry());
        node.getMainLoop().execute(storage::start);
    }

    @ParameterizedTest(name = "isReplicaOfFirstShard={0} losesWholeLog={1} changesLeader={2} delaySeconds={3}")
    @CsvSource({
        "false,true,false,20", "false,false,false,20", "true,true,false,20", "true,false,false,20",
        "true,false,true,20", "false,false,true,20", "true,true,false,60", "true,false,false,60"
    })
    void losesNoCommitIfOnlyLateNodeWasReachable(
            boolean isReplicaOfFirstShard, boolean losesWholeLog, boolean changesLeader, int delaySeconds) {
        String lateName = findNode(isReplicaOfFirstShard);
        loseCommit(List.of(lateName), losesWholeLog);

        startCoordinatorsBefore(List.of(lateName), changesLeader, delaySeconds);

        assertJobContinues(Duration.ofSeconds(5));
    }

    @ParameterizedTest(name = "lateNodeCount={0} losesWholeLog={1}")
    @CsvSource({"1,false", "1,true", "2,false", "2,true"})
    void restoresPublishedCommitHoweverLateItsHoldersStart(int lateNodeCount, boolean losesWholeLog) {
        List<String> holderNames = listHolders().subList(0, 2);
        loseCommit(holderNames, losesWholeLog);
        assertThat(cluster.getOutputs()).hasSize(recordCount);

        startCoordinatorsBefore(holderNames.subList(0, lateNodeCount), true, 60);

        assertJobContinues(Duration.ofSeconds(5));
    }

    @Test
    void waitsForNewerBackupThatHolderHasReportedButNotSent() {
        List<String> holderNames = listHolders().subList(0, 2);
        loseCommit(holderNames, false);
        Interceptor lateNode = isolateNode(holderNames.get(0));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Interceptor lostBackups = (sender, receiver, message) ->
                sender.equals(holderNames.get(1)) && message instanceof BackupMessage ? null : message;
        network.addInterceptor(lostBackups);
        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        Interceptor failedNode = isolateNode(holderNames.get(1));
        int attempt = cluster.getJobRecord().attempt().number();
        cluster.simulation.runFor(Duration.ofSeconds(60));
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(attempt);

        List.of(lateNode, lostBackups, failedNode).forEach(network::removeInterceptor);

        assertJobContinues(Duration.ofSeconds(5));
    }

    @Test
    void restoresEndOfMoveToDecommissionedNodeWhoseHoldersStartLate() {
        setShardMoveDelay(Duration.ofSeconds(5));
        List<String> holderNames = listHolders();
        String learnerName = findNode(false);
        cluster.runUntil(cluster.getLeader().decommissionNode(learnerName, true)::isDone);
        Interceptor lostNode = isolateNode(holderNames.get(0));
        int[] survivingEntryCount = {0};
        cluster.runUntil(() -> {
            boolean hasMoved = listHolders().contains(learnerName);
            survivingEntryCount[0] = hasMoved ? survivingEntryCount[0] : cluster.getCoordinatorEntryCount();
            return hasMoved;
        });
        Interceptor outdatedNode = isolateNode(holderNames.get(1));
        cluster.simulation.runFor(Duration.ofMillis(500));
        assertThat(cluster.getLeader().awaitBackups(null)).isDone();
        loseEntriesAfter(survivingEntryCount[0]);
        cluster.startWorker("worker-0", WORKER);
        List.of(lostNode, outdatedNode).forEach(network::removeInterceptor);

        startCoordinatorsBefore(List.of(holderNames.get(2), learnerName), false, 60);

        assertJobContinues(Duration.ofSeconds(10));
    }

    private void setShardMoveDelay(Duration delay) {
        cluster.timeouts = cluster.timeouts.withFailureDetection(cluster.timeouts.silence(), delay);
        restartCoordinators();
        assertJobContinues(Duration.ofSeconds(5));
    }

    @Test
    void confirmsNoChangeOfClusterRecordThatOnlyOneNodeHas() {
        isolateOtherNodes(List.of(findNode(true)));

        cluster.runUntil(cluster.getLeader().decommissionNode(findNode(false), true)::isDone);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getLeader().awaitBackups(null)).isNotDone();
    }

    @ParameterizedTest(name = "losesWholeLog={0} changesLeader={1}")
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void keepsChangeOfClusterRecordThatOnlyTwoLateNodesHave(boolean losesWholeLog, boolean changesLeader) {
        List<Interceptor> lateNodes = loseRegistration(List.of(findNode(true), findNode(false)), losesWholeLog);
        if (changesLeader) {
            cluster.changeLeader();
        }
        requestRegistration("second", Duration.ofSeconds(60));

        network.removeInterceptor(lateNodes.get(0));
        registerSavepoint("second");

        assertThat(listSavepointPaths()).containsExactlyInAnyOrder("first", "second");
    }

    @ParameterizedTest(name = "changesLeader={0}")
    @CsvSource({"false", "true"})
    void confirmsNoChangeOnNodeThatJoinedDuringOutage(boolean changesLeader) {
        startStorageNode("storage-4");
        Interceptor otherNodes = isolateOtherNodes(List.of(findNode(true), "storage-4"));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        if (changesLeader) {
            cluster.changeLeader();
        }

        assertThat(requestRegistration("first", Duration.ofSeconds(10))).isFalse();

        network.removeInterceptor(otherNodes);
        registerSavepoint("first");
    }

    @Test
    void keepsChangeOfNodeThatJoinedBeforeOutage() {
        startStorageNode("storage-4");
        cluster.simulation.runFor(Duration.ofSeconds(2));
        List<Interceptor> lateNodes = loseRegistration(List.of(findNode(true), "storage-4"), false);
        assertThat(requestRegistration("second", Duration.ofSeconds(10))).isFalse();

        lateNodes.forEach(network::removeInterceptor);
        registerSavepoint("second");

        assertThat(listSavepointPaths()).containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void confirmsChangesOnNewNodesOnceLostOnesAreDecommissioned() {
        List<String> lostNames =
                IntStream.range(0, 4).mapToObj(index -> "storage-" + index).toList();
        lostNames.forEach(this::isolateNode);
        List.of("storage-4", "storage-5", "storage-6").forEach(this::startStorageNode);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(requestRegistration("first", Duration.ofSeconds(5))).isFalse();
        assertThatThrownBy(this::listSavepointPaths).hasMessageContainingAll("storage-3", "must learn of the new ones");

        for (String name : lostNames.subList(0, 3)) {
            cluster.runUntil(cluster.getLeader().decommissionNode(name, true)::isDone);
        }
        registerSavepoint("first");
        cluster.changeLeader();

        registerSavepoint("second");
    }

    @Test
    void neitherErasesNorDeletesWhileTwoLateNodesMayHaveChange() {
        cluster.simulation.findRunningNode("worker-0").crash();
        List<String> lateNames = List.of(findNode(true), findNode(false));
        loseRegistration(lateNames, false);

        assertThatThrownBy(() -> cluster.getLeader().describeErasureScope("custom"))
                .hasMessageContainingAll(lateNames.get(0), lateNames.get(1), "Start or decommission");
        assertThatThrownBy(this::listSavepointPaths).hasMessageContaining("Start or decommission");
        assertThatThrownBy(() -> cluster.getLeader().deleteJob("custom", false))
                .hasMessageContaining("Start or decommission");
    }

    @Test
    void keepsChangeOfTwoLateNodesWhileJobResumesInEarlierTerm() {
        for (int change = 0; change < 3; change++) {
            cluster.changeLeader();
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }
        List<String> lateNames = startEmptyNodes();
        List<Interceptor> lateNodes = loseRegistration(lateNames, true);
        assertJobContinues(Duration.ofSeconds(10));
        assertThat(cluster.getClusterState().getIdentity().termOffset()).isPositive();

        lateNodes.forEach(network::removeInterceptor);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(listSavepointPaths()).containsExactly("first");
    }

    @Test
    void keepsConfirmedChangeBesideUnconfirmedOneOfLostLog() {
        String lateName = findNode(false);
        int survivingEntryCount = cluster.getCoordinatorEntryCount();
        Interceptor otherNodes = isolateOtherNodes(List.of(lateName));
        assertThat(requestRegistration("unconfirmed", Duration.ofSeconds(1))).isFalse();
        loseEntriesAfter(survivingEntryCount);
        Interceptor lateNode = isolateNode(lateName);
        network.removeInterceptor(otherNodes);
        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        registerSavepoint("confirmed");

        loseEntriesAfter(survivingEntryCount);
        List<Interceptor> holders =
                listHolders().stream().map(this::isolateNode).toList();
        network.removeInterceptor(lateNode);
        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        holders.forEach(network::removeInterceptor);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(listSavepointPaths()).contains("confirmed");
    }

    @Test
    void changesClusterRecordWithoutTwoNodesThroughRollingRestart() {
        startEmptyNodes().forEach(this::isolateNode);

        for (int index = 0; index < CustomJobCluster.COORDINATORS.size(); index++) {
            cluster.restartCoordinator(index);
            cluster.simulation.runFor(Duration.ofSeconds(3));
            cluster.changeLeader();
            cluster.simulation.runFor(Duration.ofSeconds(1));
            registerSavepoint("savepoint-" + index);
        }

        assertJobContinues(Duration.ofSeconds(5));
    }

    @Test
    void changesClusterRecordAfterRestartOnceMissingNodeIsDecommissioned() {
        List<String> missingNames = startEmptyNodes();
        missingNames.forEach(this::isolateNode);
        restartCoordinators();
        assertJobContinues(Duration.ofSeconds(5));
        assertThat(requestRegistration("first", Duration.ofSeconds(5))).isFalse();

        var decommission = cluster.getLeader().decommissionNode(missingNames.get(0), true);
        cluster.runUntil(decommission::isDone);

        assertThat(decommission).isCompleted();
        registerSavepoint("first");
    }

    @Test
    void waitsForNoNodeThatWasLostBeforeRestart() {
        setShardMoveDelay(Duration.ofSeconds(5));
        startEmptyNodes().forEach(this::isolateNode);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        restartCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(2));

        registerSavepoint("first");
    }

    @Test
    void confirmsNoChangeOfClusterRecordOnEmptyDecommissionedNode() {
        String name = findNode(false);
        cluster.runUntil(cluster.getLeader().decommissionNode(name, true)::isDone);
        cluster.runUntil(() -> !cluster.getJobRecord().placement().hasReplicaOn(name));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        isolateOtherNodes(List.of(name, findNode(true)));

        assertThat(requestRegistration("first", Duration.ofSeconds(10))).isFalse();
    }

    /** Adds two nodes, to which no move finishes because they get no placement. */
    private List<String> startEmptyNodes() {
        List<String> names = List.of("storage-4", "storage-5");
        network.addInterceptor((sender, receiver, message) ->
                names.contains(receiver) && message instanceof PlacementUpdate ? null : message);
        names.forEach(this::startStorageNode);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        return names;
    }

    /** Registers a savepoint on {@code lateNames} alone, and starts coordinators that lack it. Returns what isolates these nodes. */
    private List<Interceptor> loseRegistration(List<String> lateNames, boolean losesWholeLog) {
        int survivingEntryCount = losesWholeLog ? 0 : cluster.getCoordinatorEntryCount();
        Interceptor otherNodes = isolateOtherNodes(lateNames);
        registerSavepoint("first");
        loseEntriesAfter(survivingEntryCount);
        List<Interceptor> lateNodes = lateNames.stream().map(this::isolateNode).toList();
        network.removeInterceptor(otherNodes);
        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        return lateNodes;
    }

    private void loseEntriesAfter(int survivingEntryCount) {
        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount);
    }

    private void registerSavepoint(String path) {
        assertThat(requestRegistration(path, Duration.ofSeconds(5))).isTrue();
    }

    /** Repeats the request as a command does, and returns whether it is confirmed within {@code timeout}. */
    private boolean requestRegistration(String path, Duration timeout) {
        var location = new SavepointLocation("custom", "host", path, path, CheckpointId.INITIAL, "", "");
        long deadlineNanos = cluster.simulation.getNanos() + timeout.toNanos();
        while (cluster.simulation.getNanos() < deadlineNanos) {
            try {
                if (cluster.getLeader().tryRegisterSavepoint(new Change.RegisterSavepoint(location, true))
                        && cluster.getLeader().awaitClusterBackup().isDone()) {
                    return true;
                }
            } catch (IllegalStateException exception) {
                assertThat(exception).hasMessageContaining("Start or decommission");
            }
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
        return false;
    }

    private List<String> listSavepointPaths() {
        return cluster.getLeader().listSavepoints("custom").stream()
                .map(SavepointLocation::path)
                .toList();
    }

    /** Commits a record while the leader reaches only {@code reachedNames}. Then the coordinators end, and lose that commit. */
    private void loseCommit(List<String> reachedNames, boolean losesWholeLog) {
        Interceptor delayedReports = (sender, receiver, message) -> message instanceof WorkerReport ? null : message;
        network.addInterceptor(delayedReports);
        appendRecord();
        cluster.simulation.runFor(Duration.ofMillis(500));
        int survivingEntryCount = losesWholeLog ? 0 : cluster.getCoordinatorEntryCount();
        Interceptor otherNodes = isolateOtherNodes(reachedNames);
        network.removeInterceptor(delayedReports);
        long deadlineNanos =
                cluster.simulation.getNanos() + Duration.ofSeconds(10).toNanos();
        cluster.runUntil(
                () -> cluster.getOutputs().size() == recordCount || cluster.simulation.getNanos() >= deadlineNanos);

        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount);
        cluster.startWorker("worker-0", WORKER);
        network.removeInterceptor(otherNodes);
    }

    private void startCoordinatorsBefore(List<String> lateNames, boolean changesLeader, int delaySeconds) {
        List<Interceptor> lateNodes = lateNames.stream().map(this::isolateNode).toList();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        if (changesLeader) {
            cluster.changeLeader();
        }
        cluster.simulation.runFor(Duration.ofSeconds(delaySeconds - 5));
        lateNodes.forEach(network::removeInterceptor);
    }

    private Interceptor isolateOtherNodes(List<String> reachedNames) {
        Interceptor interceptor = (sender, receiver, message) ->
                receiver.startsWith("storage") && !reachedNames.contains(receiver) ? null : message;
        network.addInterceptor(interceptor);
        return interceptor;
    }

    @Test
    void continuesWithoutMissingNodeAfterTimeout() {
        isolateNode(findNode(true));
        restartCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getLeader().getStatus(null).reason()).contains("backup");
        assertJobContinues(Duration.ofSeconds(30));
    }

    @Test
    void doesNotWaitForMissingNodeAfterChangeOfLeader() {
        isolateNode(findNode(true));
        cluster.changeLeader();

        assertJobContinues(Duration.ofSeconds(5));
    }

    @Test
    void neitherUsesNorWaitsForDecommissionedNode() {
        String name = findNode(false);
        cluster.runUntil(cluster.getLeader().decommissionNode(name, true)::isDone);
        cluster.runUntil(() -> !cluster.getJobRecord().placement().hasReplicaOn(name));
        Interceptor lostBackups = (sender, receiver, message) ->
                message instanceof BackupMessage && receiver.startsWith("storage") && !receiver.equals(name)
                        ? null
                        : message;
        network.addInterceptor(lostBackups);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        appendRecord();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getOutputs()).hasSize(recordCount - 1);

        network.removeInterceptor(lostBackups);
        isolateNode(name);
        restartCoordinators();

        assertJobContinues(Duration.ofSeconds(5));
    }

    private String findNode(boolean isReplicaOfFirstShard) {
        return cluster.getJobRecord().placement().nodes().stream()
                .map(NodeEndpoint::name)
                .filter(name -> listHolders().contains(name) == isReplicaOfFirstShard)
                .findFirst()
                .orElseThrow();
    }

    private List<String> listHolders() {
        Placement placement = cluster.getJobRecord().placement();
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .mapToObj(index ->
                        placement.nodes().get(placement.getReplica(0, index)).name())
                .toList();
    }

    private Interceptor isolateNode(String name) {
        Interceptor interceptor =
                (sender, receiver, message) -> sender.equals(name) || receiver.equals(name) ? null : message;
        network.addInterceptor(interceptor);
        return interceptor;
    }

    private void restartCoordinators() {
        cluster.loseCoordinatorEntries(0);
        cluster.startCoordinators();
    }

    private void appendRecord() {
        cluster.input.appendRecord(0, new Event("key", 0, ""));
        recordCount++;
    }

    private void assertJobContinues(Duration timeout) {
        appendRecord();
        cluster.simulation.runFor(timeout);

        assertThat(cluster.getOutputs())
                .isEqualTo(IntStream.rangeClosed(1, recordCount)
                        .mapToObj(Integer::toString)
                        .toList());
    }
}
