package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node recovers by itself from a failed flush, in the space that it has. */
final class FullDiskRecoveryTest {
    private static final StorageSettings SETTINGS = StorageSettings.DEFAULT
            .withLog(new StorageSettings.Log(8 << 10, 1 << 30, 1 << 30))
            .withRepair(StorageCluster.SMALL_SETTINGS.repair());

    @Test
    void reopensStoreThatFailsWhileNoSegmentArrives() {
        StorageCluster cluster = new StorageCluster(4, SETTINGS);
        ModelJob job = new ModelJob(cluster, 1, 4);
        job.runEpochs(5);
        cluster.runFor(200);

        cluster.disks.get("a").setStoreFailing(true);

        assertThat(cluster.simulation.tryRunUntil(
                        () -> !cluster.reports.get("a").diskFailure().isEmpty(), Duration.ofSeconds(2)))
                .isTrue();
        cluster.disks.get("a").setStoreFailing(false);
        job.verifyNode("a");
    }

    @Test
    void discardsLogAfterFlushHasFailedOnNearlyFullDisks() {
        StorageCluster cluster = new StorageCluster(4, SETTINGS);
        ModelJob job = new ModelJob(cluster, 1, 4);
        List<SimulatedDisk> disks = runWithoutFlushes(cluster, job);
        long diskBytes = measureLogBytes(disks.get(0)) * 6 / 5;
        disks.forEach(disk -> limitSpace(cluster, List.of(disk), diskBytes, 0));
        disks.forEach(disk -> disk.setStoreFailing(true));
        cluster.runFor(1100);
        disks.forEach(disk -> disk.setStoreFailing(false));

        job.stageEpoch();

        assertThat(job.tryCommit(Duration.ofSeconds(30))).isTrue();
        cluster.runFor(20_000);
        assertThat(disks).allMatch(disk -> disk.getFreeBytes() > diskBytes / 3);
        StorageCluster.REPLICAS.forEach(job::verifyNode);
    }

    @Test
    void leavesSpaceToFlushLongAfterStoreFailure() {
        StorageCluster cluster = new StorageCluster(4, SETTINGS);
        ModelJob job = new ModelJob(cluster, 1, 4);
        job.runEpochs(5);
        SimulatedDisk disk = cluster.disks.get("a");
        disk.setStoreFailing(true);
        cluster.runFor(1100);
        disk.setStoreFailing(false);
        cluster.runFor(20_000);
        cluster.cutPower("c");
        disk.getStore().setFlushSuspended(true);
        long capacityBytes = measureLogBytes(disk) + (200 << 10);
        disk.setCapacityBytes(capacityBytes);

        do {
            job.stageEpoch();
        } while (job.tryCommit(Duration.ofSeconds(2)));

        assertThat(disk.getFreeBytes()).isGreaterThan(capacityBytes / 4);
    }

    private static List<SimulatedDisk> runWithoutFlushes(StorageCluster cluster, ModelJob job) {
        List<SimulatedDisk> disks =
                StorageCluster.REPLICAS.stream().map(cluster.disks::get).toList();
        disks.forEach(disk -> disk.getStore().setFlushSuspended(true));
        job.runEpochs(90);
        return disks;
    }

    @Test
    void flushesInTurnOnSeparateFullDisksBesideStagedEpochs() {
        assertThat(tryCommitOnFullDisks(false)).isTrue();
    }

    /** The other nodes' logs must not take the space that the first has freed for its flush. */
    @Test
    void flushesInTurnOnSharedFullDisk() {
        assertThat(tryCommitOnFullDisks(true)).isTrue();
    }

    @Test
    void retriesLogWriteBesidePeerThatNeverFlushes() {
        StorageCluster cluster = new StorageCluster(4, SETTINGS);
        ModelJob job = new ModelJob(cluster, 1, 4);
        List<SimulatedDisk> disks = runWithoutFlushes(cluster, job);
        long logBytes = measureLogBytes(disks.get(0));
        disks.get(1).setCapacityBytes(Long.MAX_VALUE);
        disks.get(1).setFull(true);
        job.stageEpoch();
        cluster.runFor(2000);
        disks.get(1).setCapacityBytes(logBytes * 3 / 2);
        cluster.runFor(1000);

        assertThat(cluster.reports.get("b").diskFailure()).isNotEmpty();

        disks.get(1).setFull(false);
        cluster.runFor(20_000);

        assertThat(cluster.reports.get("b").diskFailure()).isEmpty();
    }

    /** A flush needs half of the space of one node's log for 3 s, and each burst of epochs needs a third. */
    private static boolean tryCommitOnFullDisks(boolean isShared) {
        StorageCluster cluster = new StorageCluster(4, SETTINGS.withLog(new StorageSettings.Log(8 << 10, 1 << 30, 0)));
        ModelJob job = new ModelJob(cluster, 1, 4);
        List<SimulatedDisk> disks = runWithoutFlushes(cluster, job);
        long diskBytes = measureLogBytes(disks.get(0));
        List<List<SimulatedDisk>> groups =
                isShared ? List.of(disks) : disks.stream().map(List::of).toList();
        groups.forEach(group -> limitSpace(cluster, group, diskBytes, 0));

        for (int burstIndex = 0; burstIndex < 4; burstIndex++) {
            IntStream.range(0, 30).forEach(index -> job.stageEpoch());
            if (!job.tryCommit(Duration.ofSeconds(30))) {
                return false;
            }
            job.state.publishedEpoch = job.state.completed.epoch();
        }
        return true;
    }

    /** Every 10 ms, each disk of a group gets the free space of the whole group. */
    private static void limitSpace(StorageCluster cluster, List<SimulatedDisk> group, long diskBytes, int flushMillis) {
        long freeBytes = Math.max(
                0,
                group.stream()
                        .mapToLong(disk -> diskBytes - measureLogBytes(disk))
                        .sum());
        for (SimulatedDisk disk : group) {
            disk.setCapacityBytes(measureLogBytes(disk) + freeBytes);
            disk.getStore().setFlushSuspended(flushMillis < 3000);
        }
        int nextFlushMillis = freeBytes < diskBytes / 2 ? 0 : flushMillis + 10;
        cluster.simulation.schedule(10_000_000, () -> limitSpace(cluster, group, diskBytes, nextFlushMillis));
    }

    /** Also sets the disk's capacity to 0. */
    private static long measureLogBytes(SimulatedDisk disk) {
        disk.setCapacityBytes(0);
        return -disk.getFreeBytes();
    }

    /** The node has discarded the start of its log, and has restarted before the flush. The job needs it for the quorum. */
    @ParameterizedTest
    @CsvSource({"0,1", "2,1", "0,60"})
    void trimsRepairedSegmentsBehindRecordsBeyondGap(int flushedShardCount, int unpublishedEpochCount) {
        StorageCluster cluster = new StorageCluster(4, SETTINGS);
        ModelJob job = new ModelJob(cluster, 1, 4);
        job.maxWriteCount = 40;
        job.runEpochs(300 - unpublishedEpochCount);
        job.isPublishing = false;
        job.runEpochs(unpublishedEpochCount);
        cluster.cutPower("c");
        job.receivers = List.of("a");
        CheckpointId staged = job.stageEpoch();
        cluster.runFor(200);
        SimulatedDisk disk = cluster.disks.get("a");
        disk.getStore().requestFlush();
        for (int shard = flushedShardCount; shard < job.shardCount; shard++) {
            disk.getStore().deleteShard(ShardReplica.toStoreShard(1, shard));
        }
        List<String> logFiles =
                disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
        logFiles.subList(0, logFiles.size() - 30).forEach(disk::deleteFile);
        disk.syncDirectory();
        disk.setCapacityBytes(Long.MAX_VALUE - disk.getFreeBytes() + (110 << 10));
        job.receivers = StorageCluster.REPLICAS;
        job.probe.getAcknowledgedShards("a", staged).clear();

        cluster.restartNode("a");

        boolean isCommitted = false;
        // The store completes a flush only every 3 s, as the production store does while no epoch is committed.
        for (int flushCount = 0; flushCount < 20 && !isCommitted; flushCount++) {
            disk.getStore().setFlushSuspended(true);
            isCommitted = job.tryCommit(Duration.ofSeconds(3));
            disk.getStore().setFlushSuspended(false);
        }
        assertThat(isCommitted).isTrue();
        assertThat(cluster.getCount("a", "imported.shards")).isZero();
        cluster.restartNode("a");
        job.verifyNode("a");
    }
}
