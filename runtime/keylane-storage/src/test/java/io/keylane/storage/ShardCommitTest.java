package io.keylane.storage;

import static io.keylane.protocol.CheckpointId.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both shards have staged two epochs and committed the first. Only shard 0 commits the second. */
final class ShardCommitTest {
    private static final CheckpointId FIRST = new CheckpointId(1, 1);
    private static final CheckpointId SECOND = new CheckpointId(1, 2);

    private final StorageCluster cluster = new StorageCluster(1, StorageSettings.DEFAULT);
    private final StorageCluster.JobState job = cluster.addJob(1, 2);
    private final StorageProbe probe = new StorageProbe(cluster, 1);

    @BeforeEach
    void stageTwoEpochs() {
        for (int shard = 0; shard < 2; shard++) {
            stageValue(shard, FIRST, INITIAL);
            stageValue(shard, SECOND, FIRST);
        }
        commitShards(FIRST);
    }

    @Test
    void commitsOnlyShardsThatFloorNames() {
        assertThat(readValue("a", 0, SECOND)).isEqualTo("1-2");
        assertThat(readValue("a", 1, FIRST)).isEqualTo("1-1");
    }

    @Test
    void commitsOnlyShardsThatParentNames() {
        probe.attempt = 2;
        stageValue(0, new CheckpointId(2, 3), SECOND);
        assertOnlyFirstShardLeads("a");
        cluster.restartNode("a");
        cluster.runFor(300);
        assertOnlyFirstShardLeads("a");
    }

    @Test
    void repairsEachShardToItsCommitInDirective() {
        commitShards(FIRST, 1, 0);
        cluster.replaceDisk("b", new SimulatedDisk());
        cluster.waitUntilHealthy();
        StorageCluster.REPLICAS.forEach(this::assertOnlyFirstShardLeads);
    }

    @Test
    void replaysChainWhoseParentCommitWasNotLogged() {
        var third = new CheckpointId(2, 3);
        commitShards(FIRST, 1, 0);
        job.attempt = 2;
        probe.attempt = 2;
        commitShards(third);
        stageValue(0, third, SECOND);
        cluster.replaceDisk("a", cluster.disks.get("a").copyDurableState());
        cluster.cutPower("b");
        cluster.cutPower("c");
        cluster.runFor(300);
        assertThat(readValue("a", 0, third)).isEqualTo("2-3");
    }

    private void assertOnlyFirstShardLeads(String nodeName) {
        assertThat(readValue(nodeName, 0, FIRST)).isEqualTo("1-2");
        assertThat(readValue(nodeName, 1, FIRST)).isEqualTo("1-1");
    }

    private void commitShards(CheckpointId common, int... leads) {
        job.completed = common;
        job.shardLeads = leads;
        cluster.sendDirectives();
        cluster.runFor(20);
    }

    private void stageValue(int shard, CheckpointId checkpoint, CheckpointId parent) {
        probe.sendSegments(
                "a",
                checkpoint,
                parent,
                List.of(StorageProbe.createSegment(shard, Map.of("key", checkpoint.toString()), "")));
        cluster.runFor(20);
    }

    private String readValue(String nodeName, int shard, CheckpointId floor) {
        return probe.readKey(nodeName, floor, shard, "key").value();
    }
}
