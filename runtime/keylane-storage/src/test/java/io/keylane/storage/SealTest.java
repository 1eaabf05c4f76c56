package io.keylane.storage;

import static io.keylane.storage.ScriptedLanes.JOB_ID;
import static io.keylane.storage.ScriptedLanes.toCheckpoint;
import static io.keylane.storage.StorageCluster.REPLICAS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.message.SealMessage.CommitRecordRequest;
import io.keylane.protocol.message.SealMessage.CommitRecordResponse;
import io.keylane.protocol.message.SealMessage.SealRequest;
import io.keylane.protocol.message.SealMessage.SealResponse;
import io.keylane.protocol.message.SealMessage.ShardTip;
import io.keylane.protocol.message.SealMessage.TailRequest;
import io.keylane.protocol.message.SealMessage.TailResponse;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts when lane 0 has staged epoch 3 on all replicas, and announced the commit of epoch 2. */
final class SealTest {
    private static final List<String> NODE_A = List.of("a");

    private final ScriptedLanes lanes = new ScriptedLanes(StorageSettings.DEFAULT);
    private final StorageCluster cluster = lanes.cluster;

    @BeforeEach
    void stageLaneEpochs() {
        lanes.stageLaneEpochs(REPLICAS, 0, 2, 3);
    }

    @Test
    void refusesOnlySegmentsOfSealedShards() {
        assertThat(sealShard("a")).isEqualTo(new ShardTip(0, toCheckpoint(3), true));

        lanes.stageLaneEpochs(NODE_A, 0, 4, 4);
        lanes.stageLaneEpochs(NODE_A, 1, 2, 2);
        cluster.runFor(300);

        assertThat(lanes.isAcknowledged("a", 0, 4)).isFalse();
        assertThat(sealShard("a").tip()).isEqualTo(toCheckpoint(3));
        assertThat(lanes.isAcknowledged("a", 1, 2)).isTrue();
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-3");
        assertThat(cluster.reports.get("a").jobs().get(0).highestAttempt()).isEqualTo(1);
    }

    @Test
    void refusesSegmentsBelowFenceOfDirective() {
        lanes.job.shardFences = new int[] {2, 1};
        lanes.recordEpoch(1);

        lanes.stageLaneEpochs(NODE_A, 0, 4, 4);
        lanes.stageLaneEpochs(NODE_A, 1, 2, 2);

        assertThat(lanes.isAcknowledged("a", 0, 4)).isFalse();
        assertThat(lanes.isAcknowledged("a", 1, 2)).isTrue();
    }

    @Test
    void reportsSegmentThatAwaitsItsFsync() {
        Segment segment = StorageProbe.createSegment(0, Map.of(), "");
        lanes.probe.sendLaneEpoch("a", toCheckpoint(4), toCheckpoint(3), EpochKind.LANE, toCheckpoint(2), segment);
        cluster.disks.get("a").setFull(true);
        cluster.runFor(20);

        assertThat(sealShard("a").tip()).isEqualTo(toCheckpoint(4));
        assertThat(copyTail("a", 4)).isNull();
    }

    @Test
    void copiesTailWithoutCommittingOrAcknowledgingIt() {
        lanes.stageEpoch(List.of("c"), 0, 4, EpochKind.LANE, 2);
        lanes.stageEpoch(List.of("c"), 0, 5, EpochKind.LANE, 2);
        REPLICAS.forEach(this::sealShard);

        assertThat(copyTail("a", 5).durableShards()).containsExactly(0);

        assertThat(lanes.readValue("a", 0)).isEqualTo("1-2");
        assertThat(lanes.probe.isReportedMissing("a", toCheckpoint(5), toCheckpoint(4)))
                .isFalse();
        assertThat(lanes.isAcknowledged("a", 0, 5)).isFalse();
        cluster.cutPower("c");
        cluster.restartNode("a");
        cluster.runFor(300);
        assertThat(sealShard("a").tip()).isEqualTo(toCheckpoint(5));
    }

    @ParameterizedTest
    @CsvSource({"b, c", "c, b"})
    void copiesTailWithoutWaitingForAbsentPeer(String holderName, String absentName) {
        lanes.stageEpoch(List.of(holderName), 0, 4, EpochKind.LANE, 2);
        cluster.cutPower(absentName);
        cluster.runFor(1000);

        assertThat(copyTail("a", 4)).isNotNull();
    }

    @Test
    void confirmsNoTailThatNoReplicaHas() {
        assertThat(copyTail("a", 4)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100, 1000})
    void readsCommitRecordOfUncommittedOutboxInParts(int partBytes) {
        byte[] outbox = new byte[400];
        Arrays.fill(outbox, (byte) 7);
        outbox[0] = CommitRecord.OUTBOX_FORMAT_VERSION;
        // The variable-width length 130.
        outbox[1] = (byte) 0x82;
        outbox[2] = 1;
        for (int start = 0; start < outbox.length; start += partBytes) {
            int end = Math.min(outbox.length, start + partBytes);
            var part = new Segment(
                    0, new byte[0], Arrays.copyOfRange(outbox, start, end), start / partBytes, end < outbox.length);
            lanes.probe.sendLaneEpoch("a", toCheckpoint(4), toCheckpoint(3), EpochKind.LANE, toCheckpoint(2), part);
        }
        cluster.runFor(100);

        assertThat(readCommitRecord("a", 4).commitRecord()).isEqualTo(Arrays.copyOfRange(outbox, 3, 133));
        assertThat(readCommitRecord("a", 3).commitRecord()).isEmpty();
        assertThat(readCommitRecord("b", 4)).isNull();
        assertThat(lanes.readValue("a", 0)).isEqualTo("1-2");
    }

    @Test
    void verifiesRestartedReplicaOnlyByEpochThatFollowsItsToken() {
        cluster.restartNode("a");
        cluster.runFor(300);

        lanes.stageLaneEpochs(NODE_A, 0, 4, 4);
        lanes.stageLaneEpochs(NODE_A, 1, 2, 2);

        assertThat(lanes.isAcknowledged("a", 0, 4)).isTrue();
        assertThat(sealShards("a", 1, 0, 1).tips())
                .extracting(ShardTip::isVerified)
                .containsExactly(false, true);
    }

    @Test
    void doesNotVerifyOldDiskByItsPeers() {
        SimulatedDisk oldDisk = cluster.disks.get("a").copyDurableState();
        lanes.stageLaneEpochs(REPLICAS, 0, 4, 5);
        cluster.replaceDisk("a", oldDisk);
        cluster.runFor(300);

        assertThat(copyTail("a", 5).durableShards()).containsExactly(0);

        assertThat(sealShard("a")).isEqualTo(new ShardTip(0, toCheckpoint(5), false));
    }

    @Test
    void verifiesAttemptThatBeginsAfterRestart() {
        cluster.restartNode("a");
        cluster.runFor(300);

        assertThat(sealShards("a", 1, 0).tips().get(0).isVerified()).isFalse();
        assertThat(sealShards("a", 2, 0).tips().get(0).isVerified()).isTrue();
    }

    @Test
    void endsVerificationWhenShardIsDeleted() {
        lanes.job.placement = StorageCluster.createPlacement(2, 2, List.of(1, 2, 3), List.of());
        cluster.waitUntilHealthy();
        lanes.job.placement = StorageCluster.createPlacement(3, 2, List.of(0, 1, 2), List.of());
        cluster.waitUntilHealthy();

        lanes.stageLaneEpochs(NODE_A, 0, 4, 4);

        assertThat(sealShard("a")).isEqualTo(new ShardTip(0, toCheckpoint(4), false));
    }

    @Test
    void takesNoFencesFromFormerLeaderAfterRestart() {
        sealShard("a");
        StorageCluster.FOLLOWERS.forEach(name -> cluster.termsByFollower.put(name, 2L));
        cluster.restartNode("a");
        cluster.runFor(1000);

        lanes.stageLaneEpochs(NODE_A, 0, 4, 4);
        lanes.stageEpoch(NODE_A, 0, 5, EpochKind.JOB_WIDE, 3);

        assertThat(lanes.isAcknowledged("a", 0, 4)).isFalse();
        assertThat(lanes.isAcknowledged("a", 0, 5)).isFalse();
        assertThat(sealShards("a", 1, 0)).isNull();
    }

    @Test
    void acknowledgesLaneEpochsOnceMajorityConfirmsLeader() {
        StorageCluster.FOLLOWERS.forEach(name -> cluster.termsByFollower.put(name, 2L));
        cluster.restartNode("a");
        cluster.runFor(1000);
        cluster.termsByFollower.put(StorageCluster.FOLLOWERS.get(0), 1L);
        cluster.runFor(300);

        lanes.stageLaneEpochs(NODE_A, 0, 4, 4);

        assertThat(lanes.isAcknowledged("a", 0, 4)).isTrue();
    }

    @Test
    void acknowledgesJobWideChainWithoutConfirmedLeader() {
        StorageCluster.FOLLOWERS.forEach(name -> cluster.termsByFollower.put(name, 2L));
        cluster.restartNode("a");
        cluster.runFor(300);

        lanes.stageEpoch(NODE_A, 1, 2, EpochKind.JOB_WIDE, 0);

        assertThat(lanes.isAcknowledged("a", 1, 2)).isTrue();
    }

    private ShardTip sealShard(String nodeName) {
        return sealShards(nodeName, 1, 0).tips().get(0);
    }

    private SealResponse sealShards(String nodeName, int attempt, int... shards) {
        return (SealResponse) lanes.exchangeMessages(nodeName, new SealRequest(JOB_ID, 1, attempt, shards));
    }

    private TailResponse copyTail(String nodeName, long epoch) {
        return (TailResponse)
                lanes.exchangeMessages(nodeName, new TailRequest(JOB_ID, 1, toCheckpoint(epoch), new int[] {0}));
    }

    private CommitRecordResponse readCommitRecord(String nodeName, long epoch) {
        return (CommitRecordResponse)
                lanes.exchangeMessages(nodeName, new CommitRecordRequest(JOB_ID, 1, 0, toCheckpoint(epoch)));
    }
}
