package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.Status;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class JobIsolationTest {
    private static final int SHARD_COUNT = 2;
    private static final long SLOW_ACTION_NANOS = Duration.ofMillis(5).toNanos();

    private final StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_SETTINGS);
    private final ModelJob busyJob = new ModelJob(cluster, 1, SHARD_COUNT);
    private final ModelJob otherJob = new ModelJob(cluster, 2, SHARD_COUNT);

    @BeforeEach
    void writeEntries() {
        busyJob.runEpochs(3);
        otherJob.runEpochs(3);
    }

    @Test
    void answersReadsWhileAnotherJobIsOverItsReadBudget() {
        cluster.simulation
                .findRunningNode("a")
                .setLoopDelay(name -> name.startsWith("storage-read") ? SLOW_ACTION_NANOS : 0);
        busyJob.probe.sendReads("a", busyJob.state.completed, 0, Collections.nCopies(2000, "k".repeat(1000)));
        cluster.runFor(2);
        long busyReadId = busyJob.probe.sendReads("a", busyJob.state.completed, 0, List.of("key-1"));
        long otherReadId = otherJob.probe.sendReads("a", otherJob.state.completed, 0, List.of("key-1"));
        cluster.runFor(100);

        assertThat(busyJob.probe.readResults.get(busyReadId).status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(otherJob.probe.readResults.get(otherReadId).status()).isEqualTo(Status.OK);
    }

    @Test
    void stagesSegmentsWhileBacklogOfAnotherJobIsFull() {
        cluster.simulation
                .findRunningNode("a")
                .setLoopDelay(name ->
                        name.equals("storage-apply") ? Duration.ofSeconds(5).toNanos() : 0);
        CheckpointId parent = busyJob.state.completed;
        CheckpointId large = new CheckpointId(1, parent.epoch() + 1);
        Map<String, String> writes = Map.of(
                "key", "x".repeat((int) StorageCluster.SMALL_SETTINGS.staging().backlogBytes()));
        busyJob.probe.sendSegments("a", large, parent, List.of(StorageProbe.createSegment(0, writes, "")));
        cluster.runFor(20);
        busyJob.state.completed = large;
        cluster.sendDirectives();
        cluster.runFor(20);

        CheckpointId next = new CheckpointId(1, large.epoch() + 1);
        busyJob.probe.sendSegments("a", next, large, List.of(StorageProbe.createSegment(0, Map.of(), "")));
        CheckpointId otherCheckpoint = otherJob.stageEpoch();
        cluster.runFor(100);

        assertThat(busyJob.probe.getAcknowledgedShards("a", next).cardinality()).isZero();
        assertThat(otherJob.probe.getAcknowledgedShards("a", otherCheckpoint).cardinality())
                .isEqualTo(SHARD_COUNT);
    }
}
