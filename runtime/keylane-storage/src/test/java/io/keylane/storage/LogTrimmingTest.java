package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LogTrimmingTest {
    private static final int MAX_TRIMMED_FILE_COUNT = 8;

    private final StorageCluster cluster = new StorageCluster(4, StorageCluster.SMALL_SETTINGS);
    private final ModelJob job = new ModelJob(cluster, 1, 4);
    private final SimulatedDisk disk = cluster.disks.get("a");

    @Test
    void boundsLogOfIdleJob() {
        job.maxWriteCount = 0;
        job.runEpochs(500);

        assertThat(disk.listFiles()).hasSizeLessThanOrEqualTo(MAX_TRIMMED_FILE_COUNT);
    }

    @Test
    void keepsLogUntilStoreHasFlushed() {
        disk.getStore().setFlushSuspended(true);
        job.runEpochs(100);
        assertThat(disk.listFiles()).hasSizeGreaterThan(MAX_TRIMMED_FILE_COUNT);
        restartWithoutPeers();
        job.verifyNode("a");

        List.of("b", "c").forEach(cluster::restartNode);
        disk.getStore().setFlushSuspended(false);
        job.runEpochs(50);
        assertThat(disk.listFiles()).hasSizeLessThanOrEqualTo(MAX_TRIMMED_FILE_COUNT);
    }

    @Test
    void keepsLogUntilOutputIsPublished() {
        job.runEpochs(50);
        job.isPublishing = false;
        job.runEpochs(100);
        restartWithoutPeers();

        job.verifyNode("a");
    }

    @Test
    void spillsStagedSegmentsBeyondMemoryBudget() {
        for (int index = 0; index < 50; index++) {
            job.stageEpoch();
            cluster.runFor(10);
        }
        assertThat(cluster.getGauge("a", "staged.memory.bytes"))
                .isBetween(1.0, (double) StorageCluster.SMALL_SETTINGS.staging().memoryBytes());

        job.runEpochs(1);
        job.verifyNode("a");
        assertThat(cluster.getGauge("a", "staged.memory.bytes")).isZero();
    }

    @Test
    void trimsFullDiskOnceOutputIsPublished() {
        job.isPublishing = false;
        job.runEpochs(100);
        restartWithFullDisk();
        assertThat(disk.listFiles()).hasSizeGreaterThan(2 * MAX_TRIMMED_FILE_COUNT);

        job.state.publishedEpoch = job.state.completed.epoch();
        cluster.runFor(2000);
        assertTrimmedAndRecovers();
    }

    @Test
    void trimsUnflushedLogOfFullDiskOnceBothPeersHaveFlushed() {
        List.of("a", "b").forEach(name -> cluster.disks.get(name).getStore().setFlushSuspended(true));
        job.runEpochs(100);
        restartWithFullDisk();
        assertThat(disk.listFiles()).hasSizeGreaterThan(2 * MAX_TRIMMED_FILE_COUNT);

        cluster.disks.get("b").getStore().setFlushSuspended(false);
        cluster.runFor(2000);
        assertTrimmedAndRecovers();
    }

    @Test
    void asksPeersToFlushForFullDisk() {
        var largeLogs = new StorageCluster(
                4, StorageCluster.SMALL_SETTINGS.withLog(new StorageSettings.Log(8 << 10, 1 << 30, 0)));
        largeLogs.disks.get("a").getStore().setFlushSuspended(true);
        ModelJob idleJob = new ModelJob(largeLogs, 1, 4);
        idleJob.runEpochs(100);
        largeLogs.disks.get("a").setFull(true);
        idleJob.runEpochs(2);
        largeLogs.runFor(2000);

        assertThat(largeLogs.disks.get("a").listFiles()).hasSizeLessThanOrEqualTo(MAX_TRIMMED_FILE_COUNT);
    }

    @Test
    void keepsLogsOfTwoFullDisksAndRecoversWhenSpaceIsFreed() {
        List<SimulatedDisk> fullDisks = List.of(disk, cluster.disks.get("b"));
        fullDisks.forEach(fullDisk -> fullDisk.getStore().setFlushSuspended(true));
        job.runEpochs(100);
        fullDisks.forEach(fullDisk -> fullDisk.setFull(true));
        List.of("a", "b").forEach(cluster::restartNode);
        cluster.runFor(5000);
        cluster.replaceDisk("c", new SimulatedDisk());

        fullDisks.forEach(fullDisk -> fullDisk.setFull(false));
        cluster.waitUntilHealthy();
        job.runEpochs(5);
        StorageCluster.REPLICAS.forEach(job::verifyNode);
    }

    @Test
    void acknowledgesSegmentsWhileManyFilesAreDeleted() {
        job.isPublishing = false;
        job.runEpochs(300);
        int fileCount = disk.listFiles().size();
        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> loop.equals("storage-log") ? 20_000_000 : 0);
        job.state.publishedEpoch = job.state.completed.epoch();
        cluster.waitUntil(() -> disk.listFiles().size() < fileCount);
        cluster.cutPower("c");

        long startNanos = cluster.simulation.getNanos();
        job.runEpochs(1);
        assertThat(cluster.simulation.getNanos() - startNanos).isLessThan(200_000_000);
    }

    private void restartWithFullDisk() {
        disk.setFull(true);
        cluster.restartNode("a");
        cluster.runFor(2000);
    }

    private void assertTrimmedAndRecovers() {
        assertThat(disk.listFiles()).hasSizeLessThanOrEqualTo(MAX_TRIMMED_FILE_COUNT);
        disk.setFull(false);
        cluster.restartNode("a");
        job.runEpochs(5);
        job.verifyNode("a");
    }

    private void restartWithoutPeers() {
        StorageCluster.REPLICAS.forEach(cluster::cutPower);
        cluster.restartNode("a");
    }
}
