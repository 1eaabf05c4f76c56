package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardMoveTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3, 5, Duration.ofSeconds(30));
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(500);
        assertThat(cluster.getStatus().underReplicatedShardCount()).isZero();
    }

    @Test
    void movesShardsOnlyAfterCatchUpAndJointCheckpoint() {
        startMovesWithLaggingLearners();
        cluster.runForMillis(5000);
        assertThat(getMoves()).isNotEmpty().noneMatch(ShardMove::isJoint);

        workers.get(0).acceptsPlacements = false;
        finishRepairs();
        cluster.runForMillis(5000);
        assertThat(getMovesOffLostNode()).isNotEmpty().allMatch(ShardMove::isJoint);
        assertThat(cluster.getStatus().underReplicatedShardCount())
                .isEqualTo(getMovesOffLostNode().size());

        workers.get(0).acceptsPlacements = true;
        cluster.runForMillis(2000);
        assertMovedOff(0);
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsTwelveTimesAsLongForWholeZone(boolean changesLeader) {
        IntStream.range(0, 5).forEach(node -> cluster.storageNodes.get(node).zone = "zone-" + node % 3);
        cluster.runForMillis(10_000);
        cluster.crashNode("storage-0");
        cluster.crashNode("storage-3");
        if (changesLeader) {
            cluster.runForMillis(100);
            cluster.log.changeLeader();
        }
        int version = cluster.getJob().placement().version();
        cluster.runForMillis(355_000);
        assertThat(cluster.getJob().placement().version()).isEqualTo(version);
        cluster.runForMillis(20_000);
        assertMovedOff(0, 3);
    }

    @ParameterizedTest(name = "hasZones={0}")
    @ValueSource(booleans = {false, true})
    void countsEmptyDeadNodeAsNoZoneAfterLeaderChange(boolean hasZones) {
        IntStream.range(0, 5).forEach(node -> cluster.storageNodes.get(node).zone = hasZones ? "zone-" + node : "");
        cluster.runForMillis(10_000);
        cluster.crashNode("storage-4");
        cluster.runForMillis(50_000);
        assertMovedOff(4);

        cluster.crashNode("storage-3");
        cluster.log.changeLeader();
        cluster.runForMillis(50_000);

        assertMovedOff(3, 4);
    }

    @ParameterizedTest(name = "restartsCoordinators={0}")
    @ValueSource(booleans = {false, true})
    void movesOffNodesOfTwoZonesAfterLeaderChange(boolean restartsCoordinators) {
        IntStream.range(0, 5).forEach(node -> cluster.storageNodes.get(node).zone = "zone-" + node);
        cluster.runForMillis(10_000);
        int version = cluster.getJob().placement().version();

        cluster.crashNode("storage-3");
        cluster.crashNode("storage-4");
        if (restartsCoordinators) {
            ScriptedCluster.COORDINATOR_NAMES.forEach(cluster::startCoordinator);
        }
        cluster.log.changeLeader();
        cluster.runForMillis(50_000);

        assertThat(cluster.getJob().placement().version()).isGreaterThan(version);
        assertThat(ClusterState.fromBytes(cluster.log.getCommittedState().toBytes())
                        .findZone("storage-3"))
                .isEqualTo("zone-3");
    }

    @Test
    void replacesDeadLearner() {
        startMovesWithLaggingLearners();
        int learner = getMoves().get(0).toNode();
        cluster.crashNode("storage-" + learner);
        cluster.runForMillis(2000);
        assertThat(getMoves()).isNotEmpty().noneMatch(move -> move.toNode() == learner);
        finishRepairs();
        cluster.runForMillis(40_000);
        assertMovedOffUnlessBothAreLost(0, learner);

        cluster.simulation.findRunningNode("storage-0").setPaused(false);
        cluster.runForMillis(10_000);
        assertMovedOff(learner);
    }

    @Test
    void cancelsLearnersWhenNodeReturns() {
        startMovesWithLaggingLearners();
        int[] replicas = cluster.getJob().placement().replicas();
        cluster.simulation.findRunningNode("storage-0").setPaused(false);
        cluster.runForMillis(2000);
        assertThat(getMoves()).isEmpty();
        assertThat(cluster.getJob().placement().replicas()).isEqualTo(replicas);
    }

    @Test
    void cancelsJointMovesWhenNodeReturns() {
        startMovesWithLaggingLearners();
        int[] replicas = cluster.getJob().placement().replicas();
        workers.get(0).acceptsPlacements = false;
        finishRepairs();
        cluster.runForMillis(2000);
        assertThat(getMovesOffLostNode()).isNotEmpty().allMatch(ShardMove::isJoint);

        cluster.simulation.findRunningNode("storage-0").setPaused(false);
        cluster.runForMillis(2000);
        workers.get(0).acceptsPlacements = true;
        cluster.runForMillis(2000);
        assertThat(getMoves()).isEmpty();
        assertThat(cluster.getJob().placement().replicas()).isEqualTo(replicas);
    }

    @Test
    void movesShardsOffFailedDisk() {
        cluster.storageNodes.get(2).diskFailure = "No space left on device";
        cluster.runForMillis(35_000);
        assertMovedOff(2);
    }

    @Test
    void remembersDecommissioningThroughLeaderChangeAndKeepsThreeNodes() {
        cluster.runForMillis(2000);
        var requests = Stream.of("storage-0", "storage-1", "storage-2", "storage-9")
                .map(name -> cluster.getLeader().decommissionNode(name, true))
                .toList();
        cluster.runUntil(() -> requests.stream().allMatch(CompletableFuture::isDone), 500);
        assertThatThrownBy(requests.get(2)::join).hasMessageContaining("2 available storage nodes remain");
        assertThatThrownBy(requests.get(3)::join).hasMessageContaining("node='storage-9' must be one of");
        assertThat(cluster.getLeader().describeCluster().isBalanced()).isFalse();

        cluster.log.changeLeader();
        cluster.runForMillis(10_000);
        assertMovedOff(0, 1);
        assertThat(cluster.getLeader().describeCluster().isBalanced()).isTrue();
        assertThat(cluster.getJob().attempt().number()).isEqualTo(1);
    }

    @Test
    void restoresLostReplicasOnDecommissionedNodeIfNoOtherCanTakeThem() {
        cluster.runForMillis(2000);
        cluster.storageNodes.forEach(
                node -> node.laggingShards = IntStream.range(0, 16).toArray());
        var request = cluster.getLeader().decommissionNode("storage-0", true);
        cluster.runUntil(request::isDone, 500);
        request.join();
        // Shard 0 keeps its quorum, which each commit needs for its backup.
        cluster.simulation.findRunningNode("storage-3").setPaused(true);
        cluster.simulation.findRunningNode("storage-4").setPaused(true);
        cluster.runForMillis(35_000);
        finishRepairs();
        cluster.runForMillis(10_000);

        assertMovedOffUnlessBothAreLost(3, 4);
        assertThat(getMoves()).isNotEmpty();

        cluster.simulation.findRunningNode("storage-3").setPaused(false);
        cluster.runForMillis(10_000);
        assertMovedOff(4);
    }

    @Test
    void restoresLostReplicasOnceShardZeroHasQuorumAgain() {
        cluster.runForMillis(2000);
        cluster.storageNodes.forEach(
                node -> node.laggingShards = IntStream.range(0, 16).toArray());
        var request = cluster.getLeader().decommissionNode("storage-0", true);
        cluster.runUntil(request::isDone, 500);
        request.join();
        int[] replicas = cluster.getJob().placement().replicas();
        assertThat(Arrays.copyOf(replicas, Placement.REPLICA_COUNT)).contains(1, 2);
        cluster.simulation.findRunningNode("storage-1").setPaused(true);
        cluster.simulation.findRunningNode("storage-2").setPaused(true);
        cluster.runForMillis(35_000);
        finishRepairs();
        cluster.runForMillis(10_000);

        // No commit has its backup, and real workers would complete no checkpoint.
        assertThat(cluster.getJob().placement().replicas()).isEqualTo(replicas);
        assertThat(getMoves()).noneMatch(ShardMove::isJoint);
        assertThat(cluster.getStatus().diagnosis()).contains("fewer than 2 available replicas");

        cluster.simulation.findRunningNode("storage-1").setPaused(false);
        cluster.runForMillis(10_000);
        assertMovedOff(0, 2);
    }

    @Test
    void isNotBalancedWhileUnavailableOrLaggingReplicaPreventsMoves() {
        cluster.runForMillis(2000);
        assertThat(cluster.getLeader().describeCluster().isBalanced()).isTrue();

        cluster.simulation.findRunningNode("storage-0").setPaused(true);
        cluster.runForMillis(5000);
        assertThat(getMoves()).isEmpty();
        assertThat(cluster.getLeader().describeCluster().isBalanced()).isFalse();
        assertThat(cluster.getLeader().describeCluster().waitReason()).contains("[storage-0]");

        cluster.storageNodes.get(0).laggingShards = IntStream.range(0, 16).toArray();
        cluster.simulation.findRunningNode("storage-0").setPaused(false);
        cluster.runForMillis(1000);
        assertThat(cluster.getLeader().describeCluster().isBalanced()).isFalse();

        finishRepairs();
        cluster.runUntil(() -> cluster.getLeader().describeCluster().isBalanced(), 3000);
    }

    @Test
    void keepsWorkingReplicaWhileItsJointLearnerLags() {
        cluster.runForMillis(2000);
        workers.get(0).acceptsPlacements = false;
        var request = cluster.getLeader().decommissionNode("storage-0", true);
        cluster.runUntil(
                () -> request.isDone()
                        && !getMoves().isEmpty()
                        && getMoves().stream().allMatch(ShardMove::isJoint),
                3000);
        cluster.storageNodes.forEach(
                node -> node.laggingShards = IntStream.range(0, 16).toArray());
        cluster.runForMillis(200);
        workers.get(0).acceptsPlacements = true;
        cluster.runForMillis(5000);
        assertThat(cluster.getJob().placement().replicas()).contains(0);

        finishRepairs();
        cluster.runForMillis(3000);
        assertMovedOff(0);
    }

    private void startMovesWithLaggingLearners() {
        cluster.simulation.findRunningNode("storage-0").setPaused(true);
        cluster.storageNodes.forEach(
                node -> node.laggingShards = IntStream.range(0, 16).toArray());
        cluster.runForMillis(29_000);
        assertThat(getMoves()).isEmpty();
        cluster.runUntil(() -> !getMoves().isEmpty(), 2000);
    }

    private void finishRepairs() {
        cluster.storageNodes.forEach(node -> node.laggingShards = new int[0]);
    }

    private List<ShardMove> getMoves() {
        return cluster.getJob().placement().moves();
    }

    /** Further moves may even out the shard counts. */
    private List<ShardMove> getMovesOffLostNode() {
        return getMoves().stream().filter(move -> move.fromNode() == 0).toList();
    }

    /** Scripted workers commit without a quorum. A shard that lacks one has a learner, but keeps its replicas. */
    private void assertMovedOffUnlessBothAreLost(int firstNode, int secondNode) {
        Placement placement = cluster.getJob().placement();
        List<Integer> shardsWithoutQuorum = new ArrayList<>();
        for (int shard = 0; shard < placement.getShardCount(); shard++) {
            int[] replicas = Arrays.copyOfRange(
                    placement.replicas(), shard * Placement.REPLICA_COUNT, (shard + 1) * Placement.REPLICA_COUNT);
            assertThat(replicas).doesNotHaveDuplicates();
            if (Arrays.stream(replicas).anyMatch(node -> node == firstNode || node == secondNode)) {
                assertThat(replicas).contains(firstNode, secondNode);
                shardsWithoutQuorum.add(shard);
            }
        }
        assertThat(shardsWithoutQuorum).hasSizeLessThan(placement.getShardCount() / 2);
        assertThat(getMoves())
                .noneMatch(ShardMove::isJoint)
                .map(ShardMove::shard)
                .isEqualTo(shardsWithoutQuorum);
        assertThat(cluster.getStatus().underReplicatedShardCount()).isEqualTo(shardsWithoutQuorum.size());
    }

    private void assertMovedOff(int... nodes) {
        int[] replicas = cluster.getJob().placement().replicas();
        assertThat(getMoves()).isEmpty();
        assertThat(replicas).doesNotContain(nodes);
        for (int offset = 0; offset < replicas.length; offset += Placement.REPLICA_COUNT) {
            assertThat(Arrays.copyOfRange(replicas, offset, offset + Placement.REPLICA_COUNT))
                    .doesNotHaveDuplicates();
        }
        assertThat(cluster.getStatus().underReplicatedShardCount()).isZero();
    }
}
