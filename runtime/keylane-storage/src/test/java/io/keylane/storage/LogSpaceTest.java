package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault of any length must take bounded disk space and memory. */
final class LogSpaceTest {
    private StorageCluster cluster;
    private ModelJob job;
    private SimulatedDisk disk;

    @Test
    void deletesAbortedAttemptsAndKeepsUnpublishedOutput() {
        startJob(StorageCluster.SMALL_SETTINGS, 4);
        job.isPublishing = false;
        job.runEpochs(5);
        abortAttempts(2);
        long freeBytes = disk.getFreeBytes();

        abortAttempts(30);
        assertThat(freeBytes - disk.getFreeBytes()).isLessThan(2000);

        job.runEpochs(30);
        StorageCluster.REPLICAS.forEach(
                name -> cluster.disks.get(name).getStore().requestFlush(listStoreShards()));
        cluster.runFor(1000);
        StorageCluster.REPLICAS.forEach(cluster::cutPower);
        cluster.restartNode("a");
        job.verifyNode("a");
    }

    @Test
    void resumesAfterAbortedAttemptHasFilledDisks() {
        startJob(StorageSettings.DEFAULT, 4);
        job.maxWriteCount = 40;
        job.runEpochs(5);
        abortAttempts(1);
        abortAttempts(1);
        for (String name : StorageCluster.REPLICAS) {
            SimulatedDisk fullDisk = cluster.disks.get(name);
            fullDisk.setCapacityBytes(Long.MAX_VALUE - fullDisk.getFreeBytes() + 200);
        }

        job.stageEpoch();
        assertThat(job.tryCommit(Duration.ofSeconds(20))).isTrue();
        StorageCluster.REPLICAS.forEach(job::verifyNode);
    }

    @Test
    void trimsLogWhileShardIsDamaged() {
        startJob(StorageCluster.SMALL_SETTINGS, 4);
        job.runEpochs(22);
        cluster.simulation.getNetwork().partition(List.of("a"), List.of("b", "c"));
        disk.getStore().corruptShard(ShardReplica.toStoreShard(1, 1));
        job.probe.readKey("a", job.state.completed, 1, "key-0");

        job.runEpochs(300);
        assertThat(cluster.reports.get("a").jobs().get(0).laggingShards()).containsExactly(1);
        assertThat(disk.listFiles()).hasSizeLessThanOrEqualTo(8);

        cluster.simulation.getNetwork().healPartitions();
        job.verifyNode("a");
    }

    @Test
    void catchesUpOnlyAsFastAsFlushesFreeDiskSpace() {
        startJob(
                StorageSettings.DEFAULT
                        .withLog(new StorageSettings.Log(8 << 10, 1 << 30, 1 << 30))
                        .withRepair(StorageCluster.SMALL_SETTINGS.repair()),
                4);
        job.maxWriteCount = 40;
        cluster.cutPower("a");
        job.runEpochs(300);
        disk.setCapacityBytes(100 << 10);
        cluster.restartNode("a");
        disk.getStore().setFlushSuspended(true);

        cluster.runFor(5000);
        assertThat(disk.getFreeBytes()).isGreaterThan(25 << 10);

        disk.getStore().setFlushSuspended(false);
        job.verifyNode("a");
        assertThat(cluster.getCount("a", "imported.shards")).isZero();
    }

    /** The backlog needs many flushes, and no further epoch arrives at which the replicas could agree on one. */
    @Test
    void catchesUpOnSmallDiskWithoutWaitingForFlushesOfPeers() {
        StorageSettings settings = StorageSettings.DEFAULT.withLog(new StorageSettings.Log(8 << 10, 1 << 30, 1 << 30));
        cluster = new StorageCluster(
                4,
                settings.withRepair(new StorageSettings.Repair(
                        settings.repair().delayNanos(),
                        settings.repair().lagNanos(),
                        settings.repair().timeoutNanos(),
                        4 << 10,
                        1 << 20)),
                RunRepairTest.ProductionStores::new);
        job = new ModelJob(cluster, 1, 4);
        job.maxWriteCount = 40;
        cluster.cutPower("a");
        job.runEpochs(300);
        cluster.disks.get("a").setCapacityBytes(100 << 10);
        cluster.restartNode("a");
        cluster.reports.clear();

        long startNanos = cluster.simulation.getNanos();
        cluster.waitUntilHealthy();

        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(8));
        job.verifyNode("a");
        assertThat(cluster.getCount("a", "imported.shards")).isZero();
    }

    @Test
    void retainsNoFlushedFileAfterSegmentsHaveWaitedForSpace() {
        startJob(StorageSettings.DEFAULT.withLog(new StorageSettings.Log(8 << 10, 1 << 30, 1 << 30)), 4);
        disk.getStore().setFlushSuspended(true);
        job.runEpochs(200);
        long logBytes = Long.MAX_VALUE - disk.getFreeBytes();
        disk.setCapacityBytes(2 * logBytes);
        cluster.runFor(2000);

        disk.getStore().setFlushSuspended(false);
        cluster.runFor(2000);

        assertThat(disk.listFiles()).hasSize(1);
        job.verifyNode("a");
    }

    @Test
    void replaysLogWithoutObjectsPerSegment() {
        int shardCount = 200;
        int epochCount = 400;
        startJob(StorageSettings.DEFAULT, shardCount);
        job.maxWriteCount = 0;
        disk.getStore().setFlushSuspended(true);
        job.runEpochs(epochCount / 2);
        job.maxWriteCount = 1;
        job.runEpochs(epochCount / 2);
        int objectCount = RetainedObjects.countObjects(cluster.nodes.get("a"));

        cluster.restartNode("a");
        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> loop.equals("storage-apply") ? 1_000_000_000 : 0);
        cluster.runFor(500);
        assertThat(RetainedObjects.countObjects(cluster.nodes.get("a")) - objectCount)
                .isLessThan(shardCount * epochCount);

        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> 0);
        job.verifyNode("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,b", "b,c", "a,b,c"})
    void trimsUnflushedLogsOfSeveralFullDisks(String nodeNames) {
        List<SimulatedDisk> fullDisks = fillDisks(nodeNames);

        job.stageEpoch();
        for (int second = 0; second < 10; second++) {
            fullDisks.forEach(fullDisk -> fullDisk.getStore().setFlushSuspended(fullDisk.getFreeBytes() < 4096));
            cluster.runFor(1000);
        }

        assertThat(job.tryCommit(Duration.ofSeconds(10))).isTrue();
        StorageCluster.REPLICAS.forEach(job::verifyNode);
    }

    @Test
    void keepsTwoCopiesOnFullDisksWhileNoFlushSucceeds() {
        List<SimulatedDisk> fullDisks = fillDisks("a,b,c");
        job.stageEpoch();
        cluster.runFor(10_000);
        assertThat(fullDisks)
                .map(fullDisk -> fullDisk.listFiles().contains("job-1-000000000001.log"))
                .containsExactly(false, true, true);

        fullDisks.forEach(fullDisk -> {
            fullDisk.setCapacityBytes(Long.MAX_VALUE);
            fullDisk.getStore().setFlushSuspended(false);
        });
        cluster.restartNode("a");
        cluster.replaceDisk("b", new SimulatedDisk());

        assertThat(job.tryCommit(Duration.ofSeconds(10))).isTrue();
        StorageCluster.REPLICAS.forEach(job::verifyNode);
    }

    private List<SimulatedDisk> fillDisks(String nodeNames) {
        startJob(StorageSettings.DEFAULT.withLog(new StorageSettings.Log(8 << 10, 1 << 30, 0)), 4);
        List<SimulatedDisk> fullDisks =
                Stream.of(nodeNames.split(",", -1)).map(cluster.disks::get).toList();
        fullDisks.forEach(fullDisk -> fullDisk.getStore().setFlushSuspended(true));
        job.runEpochs(100);
        fullDisks.forEach(fullDisk -> fullDisk.setCapacityBytes(Long.MAX_VALUE - fullDisk.getFreeBytes()));
        return fullDisks;
    }

    private void startJob(StorageSettings settings, int shardCount) {
        cluster = new StorageCluster(4, settings);
        job = new ModelJob(cluster, 1, shardCount);
        disk = cluster.disks.get("a");
    }

    private List<Long> listStoreShards() {
        return IntStream.range(0, job.shardCount)
                .mapToObj(index -> ShardReplica.toStoreShard(1, index))
                .toList();
    }

    private void abortAttempts(int attemptCount) {
        for (int attemptIndex = 0; attemptIndex < attemptCount; attemptIndex++) {
            for (int epochIndex = 0; epochIndex < 10; epochIndex++) {
                job.stageEpoch();
                cluster.runFor(20);
            }
            job.startNewAttempt();
        }
    }
}
