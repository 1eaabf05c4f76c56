package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.List;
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
