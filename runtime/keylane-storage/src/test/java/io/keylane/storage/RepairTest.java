package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RepairTest {
    private static final int SHARD_COUNT = 4;
    private static final long FIRST_STORE_SHARD = 1L << 32;

    private StorageCluster cluster;
    private ModelJob job;

    private void startJob(StorageSettings settings, int shardCount) {
        cluster = new StorageCluster(3, settings);
        job = new ModelJob(cluster, 1, shardCount);
    }

    @Test
    void catchesUpFromPeerLogAfterOutage() {
        startJob(StorageSettings.DEFAULT, SHARD_COUNT);
        job.isPublishing = false;
        job.runEpochs(5);
        cluster.cutPower("c");
        job.runEpochs(10);
        job.stageEpoch();
        cluster.runFor(20);
        job.startNewAttempt();
        job.runEpochs(10);
        cluster.restartNode("c");

        job.verifyNode("c");
        assertThat(cluster.getCount("c", "imported.shards")).isZero();
    }

    @Test
    void copiesSnapshotsAndUnpublishedOutboxesToEmptyDisk() {
        startJob(StorageCluster.SMALL_SETTINGS, SHARD_COUNT);
        job.runEpochs(100);
        job.isPublishing = false;
        job.runEpochs(30);
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.waitUntilHealthy();
        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(SHARD_COUNT);

        cluster.cutPower("a");
        cluster.cutPower("b");
        cluster.restartNode("c");
        job.verifyNode("c");
    }

    @Test
    void recoversCommitThatSurvivesOnlyAsStagedOnOnePeer() {
        startJob(StorageSettings.DEFAULT, SHARD_COUNT);
        job.runEpochs(3);
        SimulatedDisk oldDisk = cluster.disks.get("b").copyDurableState();
        cluster.uninformedNodes.add("a");
        cluster.cutPower("c");
        job.runEpochs(1);
        cluster.replaceDisk("b", oldDisk);
        cluster.restartNode("c");

        job.verifyNode("b");
        job.verifyNode("c");
    }

    @Test
    void fetchesUncommittedParentThatWorkerDoesNotResend() {
        startJob(StorageSettings.DEFAULT, SHARD_COUNT);
        cluster.cutPower("c");
        job.stageEpoch();
        cluster.runFor(20);
        cluster.replaceDisk("b", new SimulatedDisk());

        job.runEpochs(1);
        job.verifyNode("b");
    }

    @Test
    void convergesUnderLoadWithThrottledSnapshots() {
        startJob(withRepairRate(500), SHARD_COUNT);
        job.runEpochs(100);
        cluster.replaceDisk("c", new SimulatedDisk());

        job.runEpochs(50);
        assertThat(cluster.isHealthy("c")).isFalse();
        job.runEpochs(250);
        assertThat(cluster.isHealthy("c")).isTrue();
        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(SHARD_COUNT);
        job.verifyNode("c");
    }

    @Test
    void copiesEachSnapshotOnceWhenCopyOutlastsConfiguredLogSize() {
        StorageSettings.Repair repair = StorageCluster.SMALL_SETTINGS.repair();
        startJob(
                StorageCluster.SMALL_SETTINGS
                        .withLog(new StorageSettings.Log(1, 1, 0))
                        .withRepair(new StorageSettings.Repair(
                                repair.delayNanos(), repair.lagNanos(), repair.timeoutNanos(), 1, 500)),
                SHARD_COUNT);
        job.runEpochs(100);
        cluster.replaceDisk("c", new SimulatedDisk());

        job.runEpochs(500);
        assertThat(cluster.isHealthy("c")).isTrue();
        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(SHARD_COUNT);
    }

    @Test
    void ignoresThrottleWithoutQuorum() {
        startJob(withRepairRate(1), SHARD_COUNT);
        job.runEpochs(100);
        cluster.cutPower("a");
        cluster.replaceDisk("c", new SimulatedDisk());

        job.stageEpoch();
        assertThat(job.tryCommit(Duration.ofSeconds(5))).isTrue();
    }

    @Test
    void batchesRepairOfManyShards() {
        startJob(StorageSettings.DEFAULT.withLog(new StorageSettings.Log(1 << 20, 1 << 20, 1 << 20)), 1024);
        job.runEpochs(20);
        cluster.runFor(500);
        AtomicInteger messageCount = new AtomicInteger();
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            messageCount.addAndGet(message instanceof RepairMessage ? 1 : 0);
            return message;
        });
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.waitUntilHealthy();

        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(1024);
        assertThat(messageCount.get()).isLessThan(40);
        job.verifyNode("c");
    }

    @Test
    void replacesOnlyCorruptShardAndOnlyWhenPeerAnswers() {
        startJob(StorageSettings.DEFAULT, SHARD_COUNT);
        job.runEpochs(10);
        cluster.simulation.getNetwork().partition(List.of("c"), List.of("a", "b"));
        int entryCount = cluster.disks.get("c").getStore().getEntryCount();
        cluster.disks.get("c").getStore().corruptShard(FIRST_STORE_SHARD + 1);
        job.probe.readKey("c", job.state.completed, 1, "key-0");
        cluster.runFor(3000);
        assertThat(cluster.reports.get("c").jobs().get(0).laggingShards()).containsExactly(1);
        assertThat(cluster.disks.get("c").getStore().getEntryCount()).isEqualTo(entryCount);

        cluster.simulation.getNetwork().healPartitions();
        job.verifyNode("c");
        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(1);
    }

    @Test
    void quarantinesUnreadableStore() {
        startJob(StorageCluster.SMALL_SETTINGS, SHARD_COUNT);
        job.runEpochs(60);
        cluster.disks.get("c").corruptWholeStore();
        cluster.restartNode("c");

        job.verifyNode("c");
        assertThat(cluster.disks.get("c").getQuarantineCount()).isEqualTo(1);
    }

    @Test
    void repairsGapAfterMidLogCorruption() {
        startJob(StorageSettings.DEFAULT, SHARD_COUNT);
        job.isPublishing = false;
        job.runEpochs(20);
        SimulatedDisk disk = cluster.disks.get("c");
        for (int offset = 1000; offset < 1300; offset++) {
            disk.corruptByte(disk.listFiles().get(0), offset);
        }
        cluster.restartNode("c");

        job.verifyNode("c");
        assertThat(cluster.getCount("c", "corruptions")).isEqualTo(1);
    }

    @Test
    void resumesAfterFullDiskAndFailedStore() {
        startJob(StorageCluster.SMALL_SETTINGS, SHARD_COUNT);
        job.runEpochs(10);
        cluster.disks.get("b").setFull(true);
        cluster.disks.get("c").getStore().setFailing(true);
        job.verifyAnswers("c");
        job.stageEpoch();
        assertThat(job.tryCommit(Duration.ofMillis(500))).isFalse();
        assertThat(cluster.reports.get("b").diskFailure()).contains("No space left");
        assertThat(cluster.reports.get("c").diskFailure()).isNotEmpty();

        cluster.disks.get("b").setFull(false);
        cluster.disks.get("c").getStore().setFailing(false);
        job.runEpochs(5);
        StorageCluster.REPLICAS.forEach(job::verifyNode);
    }

    @Test
    void sharesRepairRateAmongLearnersOfOnePeer() {
        startJob(withRepairRate(500), SHARD_COUNT);
        job.runEpochs(100);
        cluster.simulation.getNetwork().partition(List.of("b"), List.of("c", "d"));
        cluster.replaceDisk("c", new SimulatedDisk());
        startMoves();

        long startNanos = cluster.simulation.getNanos();
        long[] copiedBytes = {0};
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof RunResponse response) {
                response.pages().forEach(page -> copiedBytes[0] += page.countBytes());
            }
            return message;
        });
        job.runEpochs(200);
        double allowedBytes = 500 * (cluster.simulation.getNanos() - startNanos) / 1e9;
        assertThat(copiedBytes[0] / allowedBytes).isBetween(0.6, 1.2);
        job.runEpochs(400);
        assertThat(cluster.isHealthy("c") && cluster.isHealthy("d")).isTrue();
    }

    @Test
    void keepsThrottleWhileJobStallsWithQuorum() {
        startJob(withRepairRate(100), SHARD_COUNT);
        job.runEpochs(100);
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.runFor(5000);

        assertThat(cluster.getCount("c", "repaired.bytes")).isBetween(400.0, 1100.0);
        assertThat(cluster.isHealthy("c")).isFalse();
    }

    @Test
    void boundsLogOfLongCopy() {
        startJob(withRepairRate(15), SHARD_COUNT);
        job.runEpochs(100);
        cluster.replaceDisk("c", new SimulatedDisk());
        for (int round = 0; round < 100; round++) {
            job.runEpochs(10);
            assertThat(cluster.disks.get("c").listFiles())
                    .filteredOn(name -> name.endsWith(".log"))
                    .hasSizeLessThan(16);
        }

        assertThat(cluster.isHealthy("c")).isFalse();
        assertThat(cluster.disks.get("a").listFiles()).hasSizeLessThan(16);
    }

    private static StorageSettings withRepairRate(long bytesPerSecond) {
        return StorageCluster.withRepairRate(StorageCluster.SMALL_SETTINGS, bytesPerSecond);
    }

    /** Starts to move all shards from c to d. */
    private void startMoves() {
        List<ShardMove> allMoves = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> new ShardMove(shard, 2, 3, false))
                .toList();
        job.state.placement = StorageCluster.createPlacement(2, SHARD_COUNT, List.of(0, 1, 2), allMoves);
        job.receivers = StorageCluster.NODES;
    }

    @Test
    void movesShardsToLearnerAndIgnoresStalePlacementAfterRestart() {
        startJob(StorageCluster.SMALL_SETTINGS, SHARD_COUNT);
        job.runEpochs(60);
        PlacementUpdate staleUpdate = new PlacementUpdate(1, job.state.placement);
        startMoves();
        job.runEpochs(40);
        assertThat(cluster.isHealthy("d")).isTrue();
        job.state.placement = StorageCluster.createPlacement(3, SHARD_COUNT, List.of(0, 1, 3), List.of());
        job.receivers = List.of("a", "b", "d");
        job.runEpochs(10);
        assertThat(cluster.disks.get("c").getStore().getEntryCount()).isZero();

        List.of("a", "b").forEach(cluster::cutPower);
        cluster.uninformedNodes.add("d");
        cluster.restartNode("d");
        cluster.runFor(100);
        cluster.simulation.getNetwork().deliverMessage("coordinator", "d", staleUpdate);
        cluster.runFor(100);
        cluster.uninformedNodes.clear();
        job.verifyNode("d");
    }

    @Test
    void isUnreadyOnEmptyDiskUntilLeaderHasNamedItsShardsAndTheyAreRepaired() {
        StorageCluster emptiedCluster = new StorageCluster(1, StorageCluster.SMALL_SETTINGS);
        new ModelJob(emptiedCluster, 1, 2).runEpochs(3);
        emptiedCluster.uninformedNodes.add("a");
        List.of("b", "c").forEach(emptiedCluster::cutPower);
        emptiedCluster.runFor(1000);

        emptiedCluster.replaceDisk("a", new SimulatedDisk());
        emptiedCluster.runFor(5000);
        assertThat(emptiedCluster.nodes.get("a").findUnreadyReason()).isNotNull();

        emptiedCluster.uninformedNodes.clear();
        List.of("b", "c").forEach(emptiedCluster::restartNode);
        emptiedCluster.waitUntilHealthy();
        assertThat(emptiedCluster.nodes.get("a").findUnreadyReason()).isNull();
    }
}
