package io.keylane.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.scrub.ReplicaDigest;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ScrubTest {
    private static final int SHARD_COUNT = 6;
    private static final long STORE_SHARD = ShardReplica.toStoreShard(1, 0);

    private StorageCluster cluster;
    private ModelJob job;

    private void startJob(long bytesPerSecond) {
        var scrub = new StorageSettings.Scrub(SECONDS.toNanos(5), bytesPerSecond);
        cluster = new StorageCluster(7, StorageCluster.SMALL_SETTINGS.withScrub(scrub));
        job = new ModelJob(cluster, 1, SHARD_COUNT);
        job.runEpochs(50);
        cluster.runFor(200);
    }

    /** Changes shard 0 in one store without the node's knowledge. A null value deletes the key. */
    private void plantEntry(String nodeName, String key, String value, boolean isExpired) {
        var store = cluster.disks.get(nodeName).getStore();
        var position = store.getPosition(STORE_SHARD);
        var entries = new ByteWriter();
        Entries.writeKey(entries, key.getBytes(UTF_8), 0, key.length());
        if (value == null) {
            Entries.writeAbsentCell(entries);
        } else {
            Entries.writeCell(
                    entries,
                    value.getBytes(UTF_8),
                    0,
                    value.length(),
                    isExpired ? position.watermark() : State.NO_EXPIRY);
        }
        store.applySegment(STORE_SHARD, position, entries.toByteArray());
    }

    private List<ScrubReport> getReports() {
        return StorageCluster.REPLICAS.stream()
                .map(name -> cluster.reports.get(name).scrub())
                .toList();
    }

    private void verifyOnlyRepairedNode(String repairedName) {
        for (String name : StorageCluster.REPLICAS) {
            assertThat(cluster.reports.get(name).scrub().repairedShardCount())
                    .as(name)
                    .isEqualTo(name.equals(repairedName) ? 1 : 0);
            job.verifyNode(name);
        }
    }

    @Test
    void comparesEachShardOncePerPassUnderLoad() {
        startJob(1 << 20);
        while (getReports().stream().anyMatch(report -> report.lastPassEndMillis() == 0)) {
            job.runEpochs(1);
            assertThat(job.state.completed.epoch()).isLessThan(1000);
        }

        assertThat(getReports()).allMatch(report -> report.comparedShardCount() == SHARD_COUNT / 3);
        verifyOnlyRepairedNode("none");
    }

    @Test
    void comparesSmallShardsInBatchesAndRepairsOnlyDivergentOne() {
        int shardCount = 1023;
        cluster = new StorageCluster(7, StorageSettings.DEFAULT);
        job = new ModelJob(cluster, 1, shardCount);
        job.runEpochs(3);
        cluster.runFor(200);
        plantEntry("b", "key", "value", false);
        // The pass starts after 30 s. With one shard per poll, it would take 170 s or more.
        cluster.runFor(45_000);

        assertThat(getReports()).allMatch(report -> report.comparedShardCount() == shardCount / 3);
        verifyOnlyRepairedNode("b");
    }

    @ParameterizedTest
    @CsvSource({"a, changed", "b, changed", "c, changed", "b,"})
    void repairsChangedOrLostEntryOfStoppedJob(String nodeName, String value) {
        startJob(1 << 20);
        plantEntry(nodeName, job.copyEntries(0).lastKey(), value, false);
        cluster.runFor(15_000);

        verifyOnlyRepairedNode(nodeName);
        assertThat(cluster.getCount(nodeName, "scrub.divergences")).isOne();
    }

    @Test
    void keepsDivergentReplicaOutOfServiceAfterRestart() {
        startJob(1 << 20);
        plantEntry("b", "key", "value", false);
        cluster.disks.get("b").getStore().requestFlush();
        while (cluster.getCount("b", "scrub.divergences") == 0) {
            cluster.runFor(1);
        }
        cluster.cutPower("a");
        cluster.cutPower("c");
        cluster.runFor(50);

        cluster.restartNode("b");
        cluster.runFor(2000);

        assertThat(cluster.reports.get("b").jobs().get(0).laggingShards()).containsExactly(0);
        cluster.restartNode("a");
        cluster.restartNode("c");
        cluster.waitUntilHealthy();
        job.verifyNode("b");
    }

    @Test
    void repairsAdditionalEntryUnderLoad() {
        startJob(1 << 20);
        plantEntry("c", "restored-key", "value", false);
        job.runEpochs(600);
        cluster.restartNode("a");
        cluster.waitUntilHealthy();

        verifyOnlyRepairedNode("c");
    }

    /** Nothing shows which of two replicas is correct, so the operator decides. */
    @ParameterizedTest
    @CsvSource({"a, b", "b, a"})
    void copiesNeitherOfTwoDifferentReplicasUntilFaultyNodeIsReplaced(String divergentName, String correctName) {
        startJob(1 << 20);
        plantEntry(divergentName, "key", "value", false);
        cluster.replaceDisk("c", new SimulatedDisk());
        job.runEpochs(1000);

        job.verifyNode(correctName);
        assertThat(cluster.reports.get("c").jobs().get(0).laggingShards()).containsExactly(0);
        assertThat(getReports()).flatMap(ScrubReport::divergentShards).containsExactly("shard 0 of job 1");

        assertThat(cluster.disks.get("c").listFiles()).contains("job-1-shard-0.dispute");

        cluster.cutPower(divergentName);
        job.stageEpoch();
        assertThat(job.tryCommit(Duration.ofSeconds(20))).isFalse();
        cluster.replaceDisk(divergentName, new SimulatedDisk());
        job.runEpochs(10);
        cluster.waitUntilHealthy();
        StorageCluster.REPLICAS.forEach(job::verifyNode);
        assertThat(getReports()).flatMap(ScrubReport::divergentShards).isEmpty();
        assertThat(cluster.disks.get("c").listFiles()).noneMatch(name -> name.endsWith(".dispute"));
    }

    @Test
    void acceptsSingleSourceAfterOperatorHasDeletedDisputeMarker() {
        startJob(1 << 20);
        plantEntry("a", "key", "value", false);
        cluster.replaceDisk("c", new SimulatedDisk());
        job.runEpochs(200);
        cluster.cutPower("a");
        cluster.cutPower("c");

        cluster.disks.get("c").deleteFile("job-1-shard-0.dispute");
        cluster.disks.get("c").syncDirectory();
        cluster.restartNode("c");

        cluster.waitUntil(() -> cluster.isHealthy("c"));
        job.verifyNode("c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void movesEntriesOfMajorityBeforeScrubHasFoundDivergentReplica(String divergentName) {
        startJob(1 << 20);
        plantEntry(divergentName, "key", "value", false);
        List<ShardMove> moves = List.of(new ShardMove(0, 2, 3, false));
        job.state.placement = StorageCluster.createPlacement(2, SHARD_COUNT, List.of(0, 1, 2), moves);
        job.receivers = StorageCluster.NODES;
        job.runEpochs(100);

        assertThat(job.probe.scanShard("d", job.state.completed, false, 0)).isEqualTo(job.copyEntries(0));
    }

    @Test
    void keepsCorrectReplicaThatWasDownDuringCopyOfDivergentOne() {
        startJob(1 << 20);
        plantEntry("a", "key", "value", false);
        cluster.cutPower("b");
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.waitUntilHealthy();
        cluster.restartNode("c");
        cluster.restartNode("b");
        cluster.runFor(15_000);

        job.verifyNode("b");
        assertThat(getReports()).flatMap(ScrubReport::divergentShards).contains("shard 0 of job 1");
    }

    @ParameterizedTest
    @CsvSource({"a, b, none", "b, a, none", "a, b, restart", "b, a, restart", "a, b, wipe", "b, a, wipe"})
    void keepsNoCopyOfFaultyReplicaAfterOutageOfCorrectOne(
            String faultyName, String correctName, String receiverFault) {
        startJob(1 << 20);
        plantEntry(faultyName, "key", "value", false);
        cluster.replaceDisk("c", new SimulatedDisk());
        job.runEpochs(200);
        cluster.cutPower(correctName);
        if (receiverFault.equals("restart")) {
            cluster.restartNode("c");
        } else if (receiverFault.equals("wipe")) {
            cluster.replaceDisk("c", new SimulatedDisk());
        }
        cluster.runFor(10_000);
        assertThat(cluster.isHealthy("c")).isEqualTo(receiverFault.equals("wipe"));
        cluster.restartNode(correctName);
        cluster.runFor(10_000);
        assertThat(getReports()).flatMap(ScrubReport::divergentShards).contains("shard 0 of job 1");

        cluster.replaceDisk(faultyName, new SimulatedDisk());

        cluster.waitUntilHealthy();
        StorageCluster.REPLICAS.forEach(job::verifyNode);
    }

    @KnownIssue("A replica that needs a snapshot has no entries at the checkpoint of the comparison, and so no vote.")
    @Test
    void failsToKeepCorrectReplicaThatReturnsBehindFaultyOneAndItsCopy() {
        startJob(1 << 20);
        plantEntry("a", "key", "value", false);
        cluster.cutPower("c");
        job.runEpochs(100);
        cluster.cutPower("b");
        cluster.restartNode("c");
        job.runEpochs(100);
        cluster.restartNode("b");
        cluster.runFor(5000);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> job.verifyNode("b"))
                .withMessageContaining("entries of shard 0 on b");
    }

    @Test
    void letsNoUnverifiedCopyOutvoteAnotherUnverifiedReplica() {
        var digests = List.of(
                new ReplicaDigest("wrong", false),
                new ReplicaDigest("wrong", true),
                new ReplicaDigest("correct", true));

        assertThat(ReplicaDigest.findMajority(digests)).isEmpty();
    }

    @Test
    void countsUnverifiedCopyOnceAllReplicasHaveAgreed() {
        startJob(1 << 20);
        cluster.cutPower("b");
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.waitUntilHealthy();
        assertThat(cluster.disks.get("c").getStore().isUnverified(STORE_SHARD)).isTrue();
        cluster.restartNode("b");
        cluster.runFor(15_000);

        plantEntry("b", "key", "value", false);
        cluster.runFor(15_000);

        verifyOnlyRepairedNode("b");
    }

    @Test
    void showsDivergenceInDigestsOfPinnedCheckpoint() {
        startJob(1 << 20);
        plantEntry("a", job.copyEntries(0).lastKey(), "changed", false);
        job.state.pins = List.of(job.state.completed);
        cluster.runFor(200);

        List<Long> digests = StorageCluster.REPLICAS.stream()
                .map(name -> job.probe.readPinnedDigest(name, job.state.completed, 0))
                .toList();

        assertThat(digests.get(1)).isEqualTo(digests.get(2)).isNotEqualTo(digests.get(0));
    }

    @Test
    void opensNoSnapshotOnFullDisk() {
        startJob(1 << 20);
        cluster.disks.get("b").setFull(true);
        job.stageEpoch();
        cluster.runFor(15_000);

        assertThat(cluster.getCount("b", "scrub.bytes")).isZero();
    }

    @Test
    void ignoresExpiredEntries() {
        startJob(1 << 20);
        plantEntry("c", "expired-key", "value", true);
        cluster.runFor(15_000);

        assertThat(getReports())
                .allMatch(report -> report.comparedShardCount() > 2 && report.repairedShardCount() == 0);
    }

    @Test
    void repairsDamageThatNoReadHasFound() {
        startJob(1 << 20);
        cluster.disks.get("b").getStore().corruptShard(STORE_SHARD);
        cluster.runFor(15_000);

        verifyOnlyRepairedNode("b");
    }

    @Test
    void reportsShardAndReplacesNothingWithoutMajority() {
        startJob(1 << 20);
        plantEntry("a", "key", "first", false);
        plantEntry("b", "key", "second", false);
        cluster.runFor(15_000);

        assertThat(getReports()).flatMap(ScrubReport::divergentShards).containsExactly("shard 0 of job 1");
        assertThat(getReports()).allMatch(report -> report.repairedShardCount() == 0);
    }

    @Test
    void replacesNothingUntilAllReplicasAreBack() {
        startJob(1 << 20);
        plantEntry("b", "key", "value", false);
        cluster.cutPower("c");
        cluster.runFor(70_000);
        assertThat(getReports()).allMatch(report -> report.repairedShardCount() == 0);

        cluster.restartNode("c");
        cluster.runFor(15_000);
        verifyOnlyRepairedNode("b");
    }

    /** A running job's move postpones its shards, as a dead replica does; a stopped job's move does not. */
    @ParameterizedTest(name = "isOtherJobRunning={0}")
    @ValueSource(booleans = {false, true})
    void repeatsPassesBesideJobWhoseMovesNeverFinish(boolean isOtherJobRunning) {
        startJob(1 << 20);
        ModelJob otherJob = new ModelJob(cluster, 2, SHARD_COUNT);
        otherJob.runEpochs(3);
        otherJob.state.placement = StorageCluster.createPlacement(
                2,
                SHARD_COUNT,
                List.of(0, 1, 2),
                IntStream.range(0, SHARD_COUNT)
                        .mapToObj(shard -> new ShardMove(shard, 0, 3, false))
                        .toList());
        for (int round = 0; round < 400; round++) {
            if (round == 200) {
                plantEntry("b", "key", "value", false);
            }
            otherJob.runEpochs(isOtherJobRunning ? 1 : 0);
            cluster.runFor(100);
        }

        assertThat(cluster.getCount("b", "scrub.repairs")).isOne();
        if (!isOtherJobRunning) {
            assertThat(getReports()).allMatch(report -> report.lastPassEndMillis() > 0);
        }
    }

    @Test
    void continuesLongPassAfterRestarts() {
        var scrub = new StorageSettings.Scrub(SECONDS.toNanos(5), 20);
        cluster = new StorageCluster(7, StorageCluster.SMALL_SETTINGS.withScrub(scrub));
        job = new ModelJob(cluster, 1, 30);
        job.runEpochs(200);
        List<String> positions = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            cluster.waitUntil(() -> !positions.containsAll(listPositionFiles()));
            positions.addAll(listPositionFiles());
            StorageCluster.REPLICAS.forEach(cluster::restartNode);
        }

        // Node a initiates every third shard, and compares two between the restarts.
        int[] shards = positions.stream()
                .mapToInt(name -> ShardReplica.getIndex(Long.parseLong(name.replaceAll("\\D", ""))))
                .toArray();
        assertThat(IntStream.range(1, shards.length).map(index -> Math.floorMod(shards[index] - shards[index - 1], 30)))
                .containsExactly(6, 6, 6);
    }

    @Test
    void completesLongPassByComparingItsPostponedShardsInNextPass() {
        var scrub = new StorageSettings.Scrub(SECONDS.toNanos(5), 20);
        cluster = new StorageCluster(7, StorageCluster.SMALL_SETTINGS.withScrub(scrub));
        job = new ModelJob(cluster, 1, 30);
        job.runEpochs(200);
        // Node a initiates 10 shards. Each outage postpones a comparison, and each pass outlasts the interval.
        for (int comparedCount : List.of(3, 12, 22)) {
            for (int round = 0; cluster.reports.get("a").scrub().comparedShardCount() < comparedCount; round++) {
                assertThat(round).isLessThan(10_000);
                cluster.runFor(100);
            }
            assertThat(cluster.reports.get("a").scrub().lastPassEndMillis() > 0)
                    .as("a complete pass after %d comparisons", comparedCount)
                    .isEqualTo(comparedCount == 22);
            cluster.cutPower("c");
            cluster.runFor(35_000);
            cluster.startNode("c", cluster.disks.get("c"));
        }
    }

    private List<String> listPositionFiles() {
        return cluster.disks.get("a").listFiles().stream()
                .filter(name -> name.startsWith("scrub-"))
                .toList();
    }

    @Test
    void readsAtConfiguredRate() {
        startJob(50);
        cluster.runFor(200_000);

        // One step, which here is one shard of less than 1,000 bytes, precedes its delay.
        assertThat(cluster.getCount("a", "scrub.bytes")).isBetween(50.0 * 150, 50.0 * 200 + 1000);
    }
}
