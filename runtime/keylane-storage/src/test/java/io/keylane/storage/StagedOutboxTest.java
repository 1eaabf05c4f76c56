package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that keeps a staged segment through a repair must also keep its outbox. */
final class StagedOutboxTest {
    private static final String LOG_FILE = "job-1-000000000001.log";
    private static final CheckpointId STAGED = new CheckpointId(1, 21);

    private final StorageCluster cluster = new StorageCluster(2, StorageSettings.DEFAULT);
    private final ModelJob job = new ModelJob(cluster, 1, 1);
    private final SimulatedDisk disk = cluster.disks.get("a");

    @Test
    void keepsOutboxIfReplayFindsRepairedDuplicatesBehindIt() throws IOException {
        job.runEpochs(10);
        int corruptOffset = (int) disk.getFileSize(LOG_FILE) - 1;
        job.runEpochs(10);
        List.of("a", "b").forEach(this::stageOutbox);
        disk.corruptByte(LOG_FILE, corruptOffset);
        cluster.restartNode("a");
        cluster.waitUntilHealthy();
        disk.getStore().requestFlush();

        cluster.restartNode("a");

        verifyCommittedOutbox();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesUnpublishedOutboxesWithoutPeersAfterRepairOfGap(boolean hasStagedSegment) throws IOException {
        job.isPublishing = false;
        job.runEpochs(10);
        int corruptOffset = (int) disk.getFileSize(LOG_FILE) - 1;
        job.runEpochs(10);
        if (hasStagedSegment) {
            List.of("a", "b").forEach(this::stageOutbox);
        }
        disk.corruptByte(LOG_FILE, corruptOffset);
        cluster.restartNode("a");
        cluster.waitUntilHealthy();
        disk.getStore().requestFlush();

        StorageCluster.REPLICAS.forEach(cluster::cutPower);
        cluster.restartNode("a");

        job.verifyNode("a");
    }

    /** The record that is lost has the committed epoch 21, so the one of the aborted attempt must not replace it. */
    @Test
    void fillsNoGapWithOutboxOfAbortedAttempt() throws IOException {
        job.isPublishing = false;
        job.runEpochs(20);
        stageOutbox("a");
        job.startNewAttempt();
        job.runEpochs(1);
        String secondFile = "job-1-000000000002.log";
        int corruptOffset = (int) disk.getFileSize(secondFile) - 1;
        job.runEpochs(5);
        disk.getStore().requestFlush();
        disk.corruptByte(secondFile, corruptOffset);

        cluster.restartNode("a");

        job.verifyNode("a");
    }

    @Test
    void fetchesOutboxAgainIfImportRestartsHistoryBeforeIt() throws IOException {
        job.runEpochs(19);
        cluster.cutPower("c");
        job.runEpochs(1);
        stageOutbox("a");
        disk.corruptByte(LOG_FILE, (int) disk.getFileSize(LOG_FILE) - 1);
        cluster.restartNode("c");
        cluster.waitUntilHealthy();
        assertThat(cluster.getCount("a", "corruptions")).isPositive();

        disk.getStore().corruptShard(ShardReplica.toStoreShard(1, 0));
        job.probe.readKey("a", job.state.completed, 0, "key-0");
        cluster.waitUntilHealthy();
        stageOutbox("b");

        verifyCommittedOutbox();
    }

    private void stageOutbox(String nodeName) {
        var segment = StorageProbe.createSegment(0, Map.of(), "output");
        job.probe.sendSegments(nodeName, STAGED, job.state.completed, List.of(segment));
        cluster.runFor(200);
    }

    private void verifyCommittedOutbox() {
        job.state.completed = STAGED;
        cluster.waitUntilHealthy();
        assertThat(job.probe.readOutboxes("a", 0, STAGED.epoch() - 1, STAGED))
                .isEqualTo(Map.of(STAGED.epoch(), "output"));
    }
}
