package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.EditMessage.JobDeletion;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.protocol.message.EditMessage.PurgeResponse;
import io.keylane.protocol.message.RunMessage.RunResponse;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.protocol.testing.SimulatedNetwork.Interceptor;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports on node c whose verification outlasts its log. */
final class SpillTest {
    private static final int SHARD_COUNT = 4;

    private final StorageCluster cluster = new StorageCluster(3, StorageCluster.SMALL_SETTINGS);
    private final SimulatedDisk disk = new SimulatedDisk();
    private ModelJob job;
    private boolean areDigestsPending = true;

    @BeforeEach
    void withholdDigests() {
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) ->
                        areDigestsPending && message instanceof DigestResponse response && !response.isRefused()
                                ? new DigestResponse(
                                        response.batchId(),
                                        false,
                                        "",
                                        response.shard(),
                                        0,
                                        false,
                                        response.round(),
                                        response.runs())
                                : message);
    }

    private void startImports(int shardCount) {
        job = new ModelJob(cluster, 1, shardCount);
        // Few writes are overwritten, so a lost segment changes the result.
        job.keyCount = 2000;
        job.runEpochs(200);
        cluster.replaceDisk("c", disk);
        job.runEpochs(150);
        assertThat(listFiles(".spill")).isNotEmpty();
    }

    private void finishImportsUnderLoad() {
        areDigestsPending = false;
        job.runEpochs(100);
        assertThat(cluster.isHealthy("c")).isTrue();
        assertThat(listFiles(".spill")).isEmpty();
        job.verifyNode("c");
    }

    private List<String> listFiles(String suffix) {
        return disk.listFiles().stream().filter(name -> name.endsWith(suffix)).toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100})
    void copiesEachShardOnceWithBoundedLogAcrossAttempts(int attemptCount) {
        startImports(SHARD_COUNT);
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            job.stageEpoch();
            cluster.runFor(20);
            job.startNewAttempt();
            job.runEpochs(30);
            assertThat(listFiles(".log")).hasSizeLessThan(16);
        }

        finishImportsUnderLoad();

        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(SHARD_COUNT);
        assertThat(cluster.getCount("c", "corruptions")).isZero();
    }

    @Test
    void finishesUnderLoadAlthoughSpillingIsSlowerThanEpochs() {
        startImports(256);
        Set<String> writtenFiles = new HashSet<>(listFiles(".spill"));
        // Each new file takes 20 ms, so a step of all shards takes longer than the epochs that it spills.
        cluster.simulation
                .findRunningNode("c")
                .setLoopDelay(loop -> loop.equals("storage-spill")
                        ? 20_000_000
                                * listFiles(".spill").stream()
                                        .filter(writtenFiles::add)
                                        .count()
                        : 0);
        areDigestsPending = false;

        for (int count = 0; count < 12 && !cluster.isHealthy("c"); count++) {
            job.runEpochs(100);
        }

        assertThat(cluster.isHealthy("c")).isTrue();
        job.verifyNode("c");
    }

    @Test
    void keepsUnpublishedOutboxesOfSpilledSegments() {
        startImports(SHARD_COUNT);
        job.isPublishing = false;
        job.runEpochs(100);
        finishImportsUnderLoad();

        StorageCluster.REPLICAS.forEach(cluster::cutPower);
        cluster.restartNode("c");

        job.verifyNode("c");
    }

    @Test
    void spillsSegmentsWithSeveralParts() {
        startImports(1);
        for (int partCount = 30; partCount > 0; partCount--) {
            CheckpointId parent = job.state.completed;
            CheckpointId checkpoint = new CheckpointId(1, parent.epoch() + 1);
            for (int partIndex = 0; partIndex < partCount; partIndex++) {
                for (String name : StorageCluster.REPLICAS) {
                    job.probe.sendPart(name, checkpoint, parent, partIndex, partCount);
                }
            }
            job.state.completed = checkpoint;
            job.state.publishedEpoch = checkpoint.epoch();
        }
        areDigestsPending = false;
        cluster.waitUntilHealthy();

        assertThat(job.probe.scanShard("c", job.state.completed, false, 0))
                .containsEntry("key-0", "value-" + job.state.completed)
                .isEqualTo(job.probe.scanShard("a", job.state.completed, false, 0));
        assertThat(cluster.getCount("c", "imported.shards")).isOne();
    }

    @Test
    void acknowledgesNothingUntilSpilledSegmentsAreFlushed() {
        startImports(1);
        disk.getStore().setFlushSuspended(true);
        areDigestsPending = false;
        job.runEpochs(100);

        assertThat(cluster.getCount("c", "imported.shards")).isOne();
        assertThat(listFiles(".spill")).isEmpty();
        assertThat(job.probe.getAcknowledgedShards("c", job.state.completed).isEmpty())
                .isTrue();

        disk.getStore().setFlushSuspended(false);
        cluster.waitUntilHealthy();
        StorageCluster.REPLICAS.forEach(cluster::cutPower);
        cluster.restartNode("c");
        job.verifyNode("c");
    }

    @Test
    void startsNoErasureBeforeSpillHasEnded() {
        startImports(1);
        var request = new PurgeRequest(1, 1, job.state.completed, new int[] {0}, new int[0]);
        disk.getStore().setFlushSuspended(true);
        areDigestsPending = false;
        job.runEpochs(100);
        SimulatedNode tool = cluster.simulation.startNode("tool");
        List<String> waitReasons = new ArrayList<>();
        tool.getTransport().setHandler((sender, message) -> waitReasons.add(((PurgeResponse) message).waitReason()));

        tool.getTransport().sendMessage("c", request);
        cluster.runFor(100);

        assertThat(waitReasons).containsExactly("the segments that a repair has spilled");
    }

    @Test
    void discardsFilesOfEarlierProcess() {
        startImports(SHARD_COUNT);

        cluster.restartNode("c");

        finishImportsUnderLoad();
    }

    @ParameterizedTest(name = "offset={0}")
    @ValueSource(ints = {0, 20})
    void copiesShardAgainIfItsFileIsCorrupt(int offset) {
        startImports(SHARD_COUNT);
        disk.corruptByte(listFiles(".spill").get(1), offset);

        finishImportsUnderLoad();

        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(SHARD_COUNT + 1);
    }

    @Test
    void deletesFilesBeforeTheyFillDisk() {
        long capacityBytes = 64 << 10;
        disk.setCapacityBytes(capacityBytes);
        startImports(1);

        for (int epoch = 0; epoch < 1000; epoch++) {
            job.runEpochs(1);
            assertThat(disk.getFreeBytes()).isGreaterThan(capacityBytes / 4);
        }

        assertThat(listFiles(".spill")).isEmpty();
        finishImportsUnderLoad();
    }

    @Test
    void deletesFilesOfDeletedJob() {
        startImports(SHARD_COUNT);

        cluster.simulation.getNetwork().deliverMessage("coordinator", "c", new JobDeletion(1));
        cluster.runFor(500);

        assertThat(listFiles(".spill")).isEmpty();
    }

    @Test
    void replacesFilesOfFailedCopy() {
        Interceptor runLoss = (sender, receiver, message) -> message instanceof RunResponse ? null : message;
        cluster.simulation.getNetwork().addInterceptor(runLoss);
        startImports(SHARD_COUNT);
        cluster.simulation.getNetwork().removeInterceptor(runLoss);
        job.runEpochs(200);

        finishImportsUnderLoad();

        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(SHARD_COUNT);
    }
}
