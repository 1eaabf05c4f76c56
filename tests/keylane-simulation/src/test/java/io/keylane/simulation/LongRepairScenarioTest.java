package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each operation that copies shards ends under load, although a node logs many times its log size during one verification. */
class LongRepairScenarioTest extends Scenario {
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(3);
    private static final int LOG_BYTES = 64 << 10;

    private Duration digestDuration = Duration.ofSeconds(10);

    @BeforeEach
    void startJobWithSlowDigests() {
        ClusterConfiguration defaults = ClusterConfiguration.createDefault();
        StorageSettings storage =
                defaults.storage().withLog(new StorageSettings.Log(LOG_BYTES / 4, LOG_BYTES, LOG_BYTES));
        cluster = new TestCluster(new SimulatedCluster(1), defaults.withSettings(defaults.worker(), storage));
        Map<Long, Long> startNanosByBatch = new HashMap<>();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            long nowNanos = cluster.getSimulation().getNanos();
            if (message instanceof DigestResponse response
                    && nowNanos - startNanosByBatch.computeIfAbsent(response.batchId(), batchId -> nowNanos)
                            < digestDuration.toNanos()) {
                // The answer of a node that is still reading a large shard.
                return new DigestResponse(
                        response.batchId(),
                        response.isRefused(),
                        "",
                        response.shard(),
                        0,
                        false,
                        response.round(),
                        response.runs());
            }
            return message;
        });
        startJob();
    }

    @Test
    void repairsReturningNode() {
        StorageHost node = cluster.getStorageNodes().get(2);

        restartAndWaitForRepair(node);

        verifyOneCopyPerShard(node);
    }

    /** As {@code cluster restart} does, the next node is restarted once no shard is under-replicated. */
    @Test
    void restartsAllNodesInTurn() {
        cluster.getStorageNodes().forEach(this::restartAndWaitForRepair);

        cluster.getStorageNodes().forEach(this::verifyOneCopyPerShard);
    }

    @Test
    void movesShardsToAddedNode() {
        // The added node gets only half of the shards, so its log grows more slowly.
        digestDuration = Duration.ofSeconds(30);
        StorageHost addedNode = cluster.addStorageNode();
        addedNode.start();

        runWithInputUntil(() -> countReplicas(addedNode) == getPlacement().getShardCount() / 2);

        verifyOneCopyPerShard(addedNode);
    }

    @Test
    void decommissionsNode() {
        StorageHost oldNode = cluster.getStorageNodes().get(0);
        StorageHost addedNode = cluster.addStorageNode();
        addedNode.start();
        runWithInput(Duration.ofSeconds(1));

        var request = cluster.callLeader(leader -> leader.decommissionNode(oldNode.getName(), true));
        runWithInputUntil(() -> request.isDone() && countReplicas(oldNode) == 0);

        verifyOneCopyPerShard(addedNode);
    }

    private void restartAndWaitForRepair(StorageHost node) {
        node.kill();
        runWithInput(OUTAGE_DURATION);
        node.start();
        runWithInput(Duration.ofSeconds(1));
        for (int seconds = 0; seconds < 120 && getStatus().underReplicatedShardCount() > 0; seconds++) {
            runWithInput(Duration.ofSeconds(1));
        }
        assertThat(getStatus().underReplicatedShardCount()).isZero();
    }

    private void verifyOneCopyPerShard(StorageHost node) {
        cluster.waitUntilRecovered();
        var store = node.getDisk().getStore();
        assertThat(node.countImportedShards())
                .as("copies to %s", node.getName())
                .isEqualTo(countReplicas(node));
        assertThat(Arrays.stream(store.listShards())).noneMatch(store::isUnverified);
        assertThat(getAttempt()).isOne();
    }

    private long countReplicas(StorageHost node) {
        Placement placement = getPlacement();
        return Arrays.stream(placement.replicas())
                .filter(index -> placement.nodes().get(index).name().equals(node.getName()))
                .count();
    }

    private Placement getPlacement() {
        return cluster.getJobRecord().placement();
    }
}
