package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.protocol.testing.SimulatedNetwork.Interceptor;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.StorageNode;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.testsupport.KnownIssue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of four storage nodes is missing when the coordinators start. */
final class LateBackupScenarioTest {
    private static final WorkerSettings WORKER = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private final CustomJobCluster cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private int recordCount;

    @BeforeEach
    void startJob() {
        SimulatedNode node = cluster.simulation.startNode("storage-3");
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
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.startWorker("worker-0", WORKER);
        assertJobContinues(Duration.ofSeconds(5));
    }

    @ParameterizedTest(name = "isReplicaOfFirstShard={0} losesWholeLog={1}")
    @CsvSource({"false,true", "false,false", "true,true", "true,false"})
    void restoresCommitThatOnlyLateNodeHasSynced(boolean isReplicaOfFirstShard, boolean losesWholeLog) {
        loseCommitOfLateNode(findNode(isReplicaOfFirstShard), losesWholeLog, () -> {});

        assertJobContinues(Duration.ofSeconds(5));
    }

    @KnownIssue(
            "state-2: only the winner of the first election after a majority's restart knows that its log may lack commits.")
    @Test
    void failsToRestoreCommitOfLateNodeIfLeaderChangesMeanwhile() {
        loseCommitOfLateNode(findNode(true), false, cluster::changeLeader);

        assertThatThrownBy(() -> assertJobContinues(Duration.ofSeconds(5))).isInstanceOf(AssertionError.class);
    }

    /** {@code action} runs while the coordinators lack the node. */
    private void loseCommitOfLateNode(String lateName, boolean losesWholeLog, Runnable action) {
        Interceptor delayedReports = (sender, receiver, message) -> message instanceof WorkerReport ? null : message;
        network.addInterceptor(delayedReports);
        appendRecord();
        cluster.simulation.runFor(Duration.ofMillis(500));
        int survivingEntryCount = losesWholeLog ? 0 : cluster.getCoordinatorEntryCount();
        Interceptor otherNodes = (sender, receiver, message) ->
                receiver.startsWith("storage") && !receiver.equals(lateName) ? null : message;
        network.addInterceptor(otherNodes);
        network.removeInterceptor(delayedReports);
        cluster.runUntil(() -> cluster.getOutputs().size() == recordCount);

        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount);
        cluster.startWorker("worker-0", WORKER);
        Interceptor lateNode = isolateNode(lateName);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        network.removeInterceptor(otherNodes);
        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        action.run();
        cluster.simulation.runFor(Duration.ofSeconds(15));
        network.removeInterceptor(lateNode);
    }

    @Test
    void continuesWithoutMissingNodeAfterTimeout() {
        isolateNode(findNode(false));
        restartCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getLeader().getStatus(null).reason()).contains("backup");
        assertJobContinues(Duration.ofSeconds(30));
    }

    @Test
    void doesNotWaitForMissingNodeAfterChangeOfLeader() {
        isolateNode(findNode(false));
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
        Placement placement = cluster.getJobRecord().placement();
        List<Integer> replicas = Arrays.stream(placement.replicas(), 0, Placement.REPLICA_COUNT)
                .boxed()
                .toList();
        return IntStream.range(0, placement.nodes().size())
                .filter(node -> replicas.contains(node) == isReplicaOfFirstShard)
                .mapToObj(node -> placement.nodes().get(node).name())
                .findFirst()
                .orElseThrow();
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
