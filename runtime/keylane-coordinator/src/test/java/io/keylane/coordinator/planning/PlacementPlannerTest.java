package io.keylane.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.planning.StorageNodeView.Health;
import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.message.ControlMessage.ShardSize;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PlacementPlannerTest {
    private static final int SHARD_COUNT = 1024;
    private static final int MAX_MOVES_PER_NODE = 32;

    private final Map<Integer, Health> healthByNode = new HashMap<>();
    private final Set<Integer> drainingNodes = new HashSet<>();
    private final Set<Integer> decommissionedNodes = new HashSet<>();
    private final Set<Integer> outdatedNodes = new HashSet<>();
    private final Set<String> cutOffNodes = new HashSet<>();
    private final long[] shardBytes = new long[SHARD_COUNT];
    private int nodeCount;
    private int zoneCount = 1;
    private int nodesPerHost = 1;
    private DiskUsage diskUsage = DiskUsage.UNKNOWN;
    private Placement placement;

    @ParameterizedTest
    @CsvSource({"3,4,1", "3,6,3", "6,9,3", "20,21,1", "12,24,3"})
    void fillsAddedNodesWithFewMoves(int oldNodeCount, int newNodeCount, int zones) {
        createPlacement(oldNodeCount, zones);
        nodeCount = newNodeCount;

        int moveCount = finishMoves(MAX_MOVES_PER_NODE);

        int share = placement.replicas().length / newNodeCount;
        assertThat(moveCount).isLessThan(share * (newNodeCount - oldNodeCount) * 23 / 20);
        for (int node = 0; node < nodeCount; node++) {
            assertThat(countShards(node)).isBetween(share - 2L, share + 2L);
            int firstNode = node;
            assertThat(IntStream.range(0, SHARD_COUNT)
                            .filter(shard -> placement.getReplica(shard, 0) == firstNode)
                            .count())
                    .as("first replicas of node %d", node)
                    .isBetween(share / 3L - 3, share / 3L + 3);
        }
        assertDistinctZones(Math.min(zones, Placement.REPLICA_COUNT));
    }

    @ParameterizedTest
    @CsvSource({"48,100,50", "48,500,50", "48,100,25", "6,12,6"})
    void placesShardsOfOneWorkerOnFewNodes(int storageNodeCount, int partitionCount, int workerCount) {
        nodeCount = storageNodeCount;
        zoneCount = 3;
        var positions = PlanningTest.createPositions(partitionCount);
        placement = PlacementPlanner.createPlacement(TaskAssigner.sortKeyGroups(1500, positions), createViews(0));

        int[] owners = TaskAssigner.assignKeyGroups(1500, positions, workerCount);
        for (int worker = 0; worker < workerCount; worker++) {
            int owner = worker;
            int[] shards = IntStream.range(0, 1500)
                    .filter(shard -> owners[shard] == owner)
                    .toArray();
            assertThat(Arrays.stream(shards)
                            .map(shard -> placement.getReplica(shard, 0))
                            .distinct())
                    .hasSizeLessThanOrEqualTo(storageNodeCount / workerCount + 2);
            assertThat(Arrays.stream(shards)
                            .flatMap(shard -> IntStream.range(0, 3).map(index -> placement.getReplica(shard, index)))
                            .distinct())
                    .hasSizeLessThanOrEqualTo(6);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void spreadsReplicasOverHostsWithoutZones(int initialNodeCount) {
        nodesPerHost = 3;
        createPlacement(initialNodeCount, 1);
        nodeCount = 9;
        finishMoves(MAX_MOVES_PER_NODE);
        assertThat(IntStream.range(0, SHARD_COUNT))
                .allSatisfy(shard -> assertThat(IntStream.range(0, Placement.REPLICA_COUNT)
                                .map(index -> placement.getReplica(shard, index) / nodesPerHost))
                        .doesNotHaveDuplicates());
    }

    @ParameterizedTest
    @CsvSource({"48,3,29000,840000", "48,1,2900,84000", "9,3,290,30000"})
    void balancesBytesBesideLargeShardAndMovesLittleWhileItsSizeVaries(
            int count, int zones, long typicalMegabytes, long largeMegabytes) {
        createPlacement(count, zones);
        SplittableRandom random = new SplittableRandom(1);
        Arrays.setAll(shardBytes, shard -> typicalMegabytes * random.nextLong(900_000, 1_100_000));
        shardBytes[7] = largeMegabytes * 1_000_000;

        assertThat((long) finishMoves(MAX_MOVES_PER_NODE)).isLessThan(4 * largeMegabytes / typicalMegabytes);

        long[] nodeBytes = new long[count];
        IntStream.range(0, placement.replicas().length)
                .forEach(
                        index -> nodeBytes[placement.replicas()[index]] += shardBytes[index / Placement.REPLICA_COUNT]);
        Arrays.sort(nodeBytes);
        assertThat((double) nodeBytes[count - 1] / nodeBytes[0]).isLessThan(1.15);
        shardBytes[7] = largeMegabytes * 850_000;
        assertThat(advancePlacement()).isNull();
    }

    @Test
    void replacesOnlyAsManyLostReplicasAsFit() {
        createPlacement(6, 3);
        // Each node has 512 shards of 1,000 bytes, and space for 10 more with a quarter of the total free.
        diskUsage = new DiskUsage(512_000, 10_000 + 522_000 / 4);
        healthByNode.putAll(Map.of(0, Health.LOST, 3, Health.LOST));
        assertThat(advancePlacement().moves()).hasSize(4 * 10);
    }

    @ParameterizedTest
    @CsvSource({"100,false", "190,false", "200,true"})
    void movesLargeShardBesideSmallOnesOnlyIfItsReportedSizeFits(long freeMebibytes, boolean isMoved) {
        createPlacement(3, 1);
        shardBytes[0] = 155L << 20;
        nodeCount = 4;
        healthByNode.put(0, Health.LOST);
        diskUsage = new DiskUsage(shardBytes[0], (freeMebibytes << 20) + shardBytes[0] / 4);

        assertThat(advancePlacement().moves().stream().anyMatch(move -> move.shard() == 0))
                .isEqualTo(isMoved);
    }

    @Test
    void replacesLostReplicaOnDecommissionedNodeOnlyWhileItHoldsShardsOfAnyJob() {
        createPlacement(4, 3);
        decommissionedNodes.add(3);
        finishMoves(MAX_MOVES_PER_NODE);
        healthByNode.put(0, Health.LOST);
        assertThat(finishMoves(SHARD_COUNT)).isZero();

        drainingNodes.add(3);
        assertThat(finishMoves(SHARD_COUNT)).isEqualTo(SHARD_COUNT);
        assertThat(countShards(0)).isZero();
    }

    @Test
    void movesShardsOfDecommissionedNodeWithinItsZone() {
        createPlacement(9, 3);
        long shardCount = countShards(4);
        decommissionedNodes.add(4);

        assertThat(finishMoves(MAX_MOVES_PER_NODE)).isEqualTo(shardCount);
        assertThat(countShards(4)).isZero();
        assertDistinctZones(3);
    }

    @Test
    void replacesLostZoneAtOnceAndRestoresItWhenItReturns() {
        createPlacement(6, 3);
        healthByNode.putAll(Map.of(0, Health.LOST, 3, Health.LOST));
        assertThat(advancePlacement().moves()).hasSize(SHARD_COUNT);
        finishMoves(SHARD_COUNT);
        assertThat(countShards(0) + countShards(3)).isZero();

        healthByNode.clear();
        finishMoves(MAX_MOVES_PER_NODE);
        assertDistinctZones(3);
    }

    @Test
    void keepsMovesWhileNewLeaderWaitsForReportsAndCancelsThemWithDecommissioning() {
        createPlacement(4, 1);
        decommissionedNodes.add(0);
        placement = advancePlacement();
        int moveCount = placement.moves().size();
        decommissionedNodes.clear();

        healthByNode.put(1, Health.UNKNOWN);
        assertThat(advancePlacement().moves()).hasSize(moveCount);
        healthByNode.clear();
        assertThat(advancePlacement().moves()).isEmpty();
    }

    @Test
    void keepsLearnerThatNoWorkerReachesOutOfQuorums() {
        createPlacement(3, 1);
        nodeCount = 4;
        placement = advancePlacement();
        placement = advancePlacement();
        assertThat(placement.moves()).isNotEmpty().allMatch(ShardMove::isJoint);

        cutOffNodes.add("storage-3");
        placement = advancePlacement();
        assertThat(placement.moves()).isNotEmpty().noneMatch(ShardMove::isJoint);
        assertThat(advancePlacement()).isNull();

        cutOffNodes.clear();
        assertThat(finishMoves(MAX_MOVES_PER_NODE)).isPositive();
    }

    @Test
    void makesMoveJointOnlyOnceTwoOldReplicasKnowIt() {
        createPlacement(3, 1);
        nodeCount = 4;
        placement = advancePlacement();

        outdatedNodes.addAll(List.of(0, 1));
        assertThat(advancePlacement()).isNull();
        outdatedNodes.remove(1);
        assertThat(advancePlacement().moves()).isNotEmpty().allMatch(ShardMove::isJoint);
    }

    private void createPlacement(int initialNodeCount, int zones) {
        nodeCount = initialNodeCount;
        zoneCount = zones;
        placement =
                PlacementPlanner.createPlacement(IntStream.range(0, SHARD_COUNT).toArray(), createViews(0));
        assertThat(advancePlacement()).isNull();
    }

    /** Returns the replicas that were replaced. Learners catch up and checkpoints complete at once. */
    private int finishMoves(int maxMovesPerNode) {
        int moveCount = 0;
        for (Placement next = advancePlacement(); next != null; next = advancePlacement()) {
            assertThat(next.version()).isLessThan(500);
            assertThat(next.moves().stream()
                            .collect(Collectors.groupingBy(ShardMove::toNode, Collectors.counting()))
                            .values())
                    .allMatch(count -> count <= maxMovesPerNode);
            for (int index = 0; index < next.replicas().length; index++) {
                int node = next.replicas()[index];
                int offset = index - index % Placement.REPLICA_COUNT;
                moveCount += Arrays.stream(placement.replicas(), offset, offset + Placement.REPLICA_COUNT)
                                .anyMatch(old -> old == node)
                        ? 0
                        : 1;
            }
            placement = next;
        }
        return moveCount;
    }

    private Placement advancePlacement() {
        return PlacementPlanner.advancePlacement(
                placement,
                ShardWeights.computeWeights(
                        SHARD_COUNT,
                        IntStream.range(0, SHARD_COUNT)
                                .mapToObj(shard -> new ShardSize(shard, shardBytes[shard]))
                                .toList()),
                createViews(placement.version()),
                cutOffNodes,
                placement.version(),
                MAX_MOVES_PER_NODE);
    }

    private List<StorageNodeView> createViews(int version) {
        return IntStream.range(0, nodeCount)
                .mapToObj(node -> new StorageNodeView(
                        new NodeEndpoint("storage-" + node, "host-" + node / nodesPerHost, 0),
                        "zone-" + node % zoneCount,
                        healthByNode.getOrDefault(node, Health.AVAILABLE),
                        decommissionedNodes.contains(node),
                        drainingNodes.contains(node),
                        outdatedNodes.contains(node) ? version - 1 : version,
                        Set.of(),
                        diskUsage))
                .toList();
    }

    private long countShards(int node) {
        return Arrays.stream(placement.replicas())
                .filter(replica -> replica == node)
                .count();
    }

    private void assertDistinctZones(int expectedCount) {
        for (int offset = 0; offset < placement.replicas().length; offset += Placement.REPLICA_COUNT) {
            int[] shardNodes = Arrays.copyOfRange(placement.replicas(), offset, offset + Placement.REPLICA_COUNT);
            assertThat(shardNodes).doesNotHaveDuplicates();
            assertThat(Arrays.stream(shardNodes).map(node -> node % zoneCount).distinct())
                    .hasSize(expectedCount);
        }
    }
}
