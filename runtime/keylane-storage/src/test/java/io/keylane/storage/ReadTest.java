package io.keylane.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.StorageProbe.ReadResult;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadTest {
    private final StorageCluster cluster = new StorageCluster(2, StorageSettings.DEFAULT);
    private final ModelJob job = new ModelJob(cluster, 1, 4);
    private final StorageProbe probe = job.probe;

    @Test
    void answersNothingStaleWithoutCommitNotices() {
        job.runEpochs(3);
        cluster.uninformedNodes.add("c");
        cluster.simulation.getNetwork().partition(List.of("c"), List.of("a", "b"));
        for (int index = 0; index < 10; index++) {
            job.runEpochs(1);
            job.verifyAnswers("c");
        }

        job.verifyNode("c");
    }

    @Test
    void refusesReadsOnEmptyDiskEvenWithInitialFloor() {
        job.runEpochs(3);
        cluster.simulation.getNetwork().partition(List.of("c"), List.of("a", "b"));
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.runFor(1000);

        assertThat(probe.readKey("c", CheckpointId.INITIAL, 0, "key-0").status())
                .isEqualTo(Status.UNAVAILABLE);
        assertThat(probe.scanShard("c", CheckpointId.INITIAL, false, 0)).isNull();
        assertThat(probe.readOutboxes("c", 0, 0, job.state.completed)).isNull();
        assertThat(cluster.reports.get("c").jobs().get(0).laggingShards()).containsExactly(0, 1, 2, 3);
    }

    /** The first read of a snapshot blocks the copy loop until the store has flushed the shard. */
    @Test
    void servesOutboxesWhileSnapshotReadIsBlocked() {
        job.runEpochs(3);
        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> loop.equals("storage-copy") ? 20_000_000_000L : 0);
        long startNanos = cluster.simulation.getNanos();

        assertThat(probe.readOutboxes("a", 0, 0, job.state.completed)).isNotEmpty();
        assertThat(cluster.simulation.getNanos() - startNanos).isLessThan(1_000_000_000L);
    }

    @Test
    void refusesReadThatRacesWithShardDeletion() {
        job.runEpochs(10);
        String key = job.copyEntries(0).firstKey();
        probe.readResults.clear();
        cluster.nodes.get("c").handleMessage("worker-1", probe.createReadRequest(job.state.completed, 0, List.of(key)));
        job.state.placement = StorageCluster.createPlacement(2, 4, List.of(0, 1, 3), List.of());
        cluster.nodes.get("c").handleMessage("coordinator", new PlacementUpdate(1, job.state.placement));
        cluster.runFor(50);

        assertThat(probe.readResults.values()).extracting(ReadResult::status).containsExactly(Status.UNAVAILABLE);
    }

    @Test
    void refusesShardThatAnsweredAtSameFloorBeforeItsDeletion() {
        job.runEpochs(10);
        String key = job.copyEntries(0).firstKey();
        assertThat(probe.readKey("c", job.state.completed, 0, key).status()).isEqualTo(Status.OK);

        job.state.placement = StorageCluster.createPlacement(2, 4, List.of(0, 1, 3), List.of());
        cluster.nodes.get("c").handleMessage("coordinator", new PlacementUpdate(1, job.state.placement));
        cluster.runFor(50);
        assertThat(probe.readKey("c", job.state.completed, 0, key).status()).isEqualTo(Status.UNAVAILABLE);
    }

    @Test
    void refusesHigherFloorBetweenAnswersAtLowerFloor() {
        job.runEpochs(3);
        CheckpointId applied = job.state.completed;
        cluster.runFor(200);
        cluster.simulation.getNetwork().partition(List.of("c"), List.of("a", "b"));
        CheckpointId missing = new CheckpointId(applied.attempt(), applied.epoch() + 1);
        for (int round = 0; round < 2; round++) {
            assertThat(probe.readKey("c", applied, 0, "key-0").status()).isEqualTo(Status.OK);
            assertThat(probe.readKey("c", missing, 0, "key-0").status()).isEqualTo(Status.UNAVAILABLE);
        }
    }

    @Test
    void keepsJobsApart() {
        ModelJob otherJob = new ModelJob(cluster, 2, 3);
        for (int index = 0; index < 5; index++) {
            job.runEpochs(2);
            otherJob.runEpochs(1);
        }
        cluster.restartNode("a");

        job.verifyNode("a");
        otherJob.verifyNode("a");
    }

    @Test
    void drawsOneDelayPerKeyAndCoalescesPerTick() {
        cluster.setLatency("a", "remote");
        int keyCount = 20_000;
        long startNanos = cluster.simulation.getNanos();
        long firstId = probe.sendReads("a", CheckpointId.INITIAL, 0, Collections.nCopies(keyCount, "key"));
        cluster.runFor(100);

        List<Long> delaysMillis = LongStream.range(firstId, firstId + keyCount)
                .mapToObj(readId -> (probe.readResults.get(readId).arrivalNanos() - startNanos) / 1_000_000)
                .toList();
        assertThat(delaysMillis).allMatch(delay -> (delay >= 2 && delay <= 13) || (delay >= 50 && delay <= 63));
        assertThat(delaysMillis.stream().filter(delay -> delay >= 50).count()).isBetween(180L, 300L);
        assertThat(delaysMillis).isNotEqualTo(delaysMillis.stream().sorted().toList());
        assertThat(probe.readResponseCount).isLessThanOrEqualTo(12);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 50, 1500})
    void neverAnswersBeforeFixedDelay(int delayMillis) {
        StorageCluster.REPLICAS.forEach(name -> cluster.setLatency(name, "fixed:" + delayMillis + "ms"));
        long dueNanos = cluster.simulation.getNanos() + MILLISECONDS.toNanos(delayMillis);
        long readId = probe.sendReads("a", CheckpointId.INITIAL, 0, List.of("key"));
        job.stageEpoch();

        cluster.runFor(delayMillis);
        assertThat(probe.responses).isEmpty();
        cluster.runFor(5);
        assertThat(probe.responses).hasSize(6);
        assertThat(probe.readResults.get(readId).arrivalNanos()).isGreaterThan(dueNanos);
    }

    @Test
    void refusesReadsBeyondQueueBudget() {
        StorageCluster small = new StorageCluster(2, StorageCluster.SMALL_SETTINGS);
        StorageProbe smallProbe = new ModelJob(small, 1, 1).probe;
        small.setLatency("a", "fixed:1s");
        for (int index = 0; index < 300; index++) {
            smallProbe.sendReads("a", CheckpointId.INITIAL, 0, Collections.nCopies(1000, "key"));
        }
        small.runFor(2000);

        assertThat(smallProbe.readResults).hasSize(300_000);
        assertThat(smallProbe.readResults.values().stream()
                        .map(ReadResult::status)
                        .distinct())
                .containsExactlyInAnyOrder(Status.OK, Status.UNAVAILABLE);
    }

    @Test
    void pinsCheckpointWhoseDirectiveArrivesAfterLaterFloors() {
        job.runEpochs(3);
        cluster.uninformedNodes.add("c");
        job.runEpochs(1);
        CheckpointId pinned = job.state.completed;
        Map<String, String> pinnedEntries = job.copyEntries(1);
        job.state.pins = List.of(pinned);
        for (int index = 0; index < 3; index++) {
            job.runEpochs(1);
            probe.sendReads("c", job.state.completed, 1, List.of("key-0"));
        }
        cluster.runFor(20);
        cluster.uninformedNodes.clear();
        job.startNewAttempt();
        job.runEpochs(20);
        probe.attempt = 1;

        assertThat(job.copyEntries(1)).isNotEqualTo(pinnedEntries);
        assertThat(probe.scanShard("c", pinned, true, 1)).isEqualTo(pinnedEntries);
        job.state.pins = List.of();
        cluster.runFor(200);
        assertThat(probe.scanShard("c", pinned, true, 1)).isNull();
    }

    @Test
    void refusesPinThatItMissed() {
        job.runEpochs(3);
        CheckpointId missed = job.state.completed;
        job.runEpochs(1);
        job.state.pins = List.of(missed);
        cluster.runFor(200);

        assertThat(probe.scanShard("a", missed, true, 0)).isNull();
    }

    @Test
    void reportsNoLagForSlightlySlowReplica() {
        cluster.simulation.setMaxActionDelay(Duration.ofMillis(3));
        for (int index = 0; index < 100; index++) {
            job.runEpochs(1);
            assertThat(StorageCluster.REPLICAS).allMatch(cluster::isHealthy);
        }
    }

    @Test
    void refusesReadsOfLargeValuesBeyondQueueBudget() {
        StorageCluster small = new StorageCluster(2, StorageCluster.SMALL_SETTINGS);
        ModelJob smallJob = new ModelJob(small, 1, 1);
        String value = "v".repeat(100_000);
        CheckpointId checkpoint = new CheckpointId(1, 1);
        Segment segment = StorageProbe.createSegment(0, Map.of("key", value), "");
        smallJob.probe.sendSegments("a", checkpoint, CheckpointId.INITIAL, List.of(segment));
        smallJob.state.completed = checkpoint;
        small.runFor(500);
        small.setLatency("a", "fixed:1s");
        long maxValueCount = StorageCluster.SMALL_SETTINGS.reads().queuedBytes() / value.length() + 1;

        // The second round shows that the first has released its share of the budget.
        for (int round = 0; round < 2; round++) {
            smallJob.probe.readResults.clear();
            for (int index = 0; index < 4; index++) {
                smallJob.probe.sendReads("a", checkpoint, 0, Collections.nCopies(100, "key"));
            }
            small.runFor(2000);

            assertThat(smallJob.probe.readResults.size()).isEqualTo(400);
            assertThat(smallJob.probe.readResults.values().stream()
                            .filter(result -> result.status() == Status.OK)
                            .map(result -> value.equals(result.value())))
                    .hasSize((int) maxValueCount)
                    .containsOnly(true);
        }
    }
}
