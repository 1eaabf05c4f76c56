package io.keylane.storage;

import static io.keylane.protocol.CheckpointId.INITIAL;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.protocol.message.RepairMessage.SegmentResponse;
import io.keylane.protocol.message.RepairMessage.ShardTip;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.runtime.StorageSettings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a replica needs in order to rejoin the live segments, even if its budgets are smaller than one record. */
final class SmallBudgetTest {
    private static final int SHARD_COUNT = 2;
    private static final int BACKLOG_BYTES = 1 << 20;
    private static final StorageSettings.Repair REPAIR = StorageSettings.DEFAULT.repair();
    private static final StorageSettings SETTINGS = StorageSettings.DEFAULT
            .withLog(new StorageSettings.Log(1, 1 << 20, 1 << 20))
            .withStaging(new StorageSettings.Staging(0, 0, BACKLOG_BYTES, SECONDS.toNanos(10)))
            .withRepair(new StorageSettings.Repair(
                    REPAIR.delayNanos(), REPAIR.lagNanos(), REPAIR.timeoutNanos(), 1, REPAIR.bytesPerSecond()));

    private final StorageCluster cluster = new StorageCluster(1, SETTINGS);
    private final StorageProbe probe = new StorageProbe(cluster, 1);

    SmallBudgetTest() {
        cluster.addJob(1, SHARD_COUNT);
    }

    @Test
    void holdsNewestEpochOfOrphansAndEvictsEarlierOnes() {
        stageEpoch(2);
        stageEpoch(3);
        stageEpoch(1);
        assertThat(getAcknowledgedShards(2).cardinality()).isZero();

        stageEpoch(2);
        assertThat(getAcknowledgedShards(3).cardinality()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void stagesRequestThatArrivedDuringFullBacklog() {
        Segment largeSegment = StorageProbe.createSegment(0, Map.of(), "x".repeat(BACKLOG_BYTES));
        CheckpointId checkpoint = new CheckpointId(1, 1);
        Client client = new Client(1, 1, 0);
        // Both requests arrive in one action, so no fsync separates them.
        cluster.simulation.findRunningNode("a").getMainLoop().execute(() -> {
            for (Segment segment : List.of(largeSegment, StorageProbe.createSegment(1, Map.of(), ""))) {
                StageRequest request = new StageRequest(
                        client,
                        segment.shard(),
                        checkpoint,
                        INITIAL,
                        0,
                        List.of(SegmentBlock.encodeSegments(List.of(segment))));
                cluster.nodes.get("a").handleMessage("worker-1", request);
            }
        });
        cluster.runFor(50);

        assertThat(getAcknowledgedShards(1).cardinality()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void repairsShardWhileSegmentsOfAnotherShardFillBacklog() {
        CheckpointId first = new CheckpointId(1, 1);
        CheckpointId second = new CheckpointId(1, 2);
        // Without a directive, the second epoch stays in the backlog.
        cluster.uninformedNodes.add("a");
        probe.sendSegments("a", first, INITIAL, List.of(StorageProbe.createSegment(0, Map.of(), "")));
        Map<String, String> writes = Map.of("key", "x".repeat(BACKLOG_BYTES * 3 / 4));
        probe.sendSegments("a", second, first, List.of(StorageProbe.createSegment(0, writes, "")));
        for (String peer : List.of("b", "c")) {
            probe.sendSegments(peer, first, INITIAL, List.of(StorageProbe.createSegment(1, Map.of(), "output")));
        }
        cluster.runFor(20);

        probe.announceCommonCommit("a", second, first);
        cluster.runFor(1000);

        assertThat(cluster.getCount("a", "repaired.bytes")).isEqualTo("output".length());
    }

    @Test
    void servesSeveralEpochsInOneRepairPageWhateverTheLowestTip() {
        for (int epoch = 1; epoch <= 30; epoch++) {
            sendSegment(epoch, 0);
        }
        cluster.runFor(50);
        List<Message> responses = new ArrayList<>();
        SimulatedNode peer = cluster.simulation.startNode("peer");
        peer.getTransport().setHandler((senderName, message) -> responses.add(message));

        List<ShardTip> tips = List.of(new ShardTip(0, 10, new CheckpointId(1, 10)), new ShardTip(1, 0, INITIAL));
        peer.getTransport()
                .sendMessage("a", new SegmentRequest(1, 1, new JobProgress(List.of(), 0), tips, 8 << 20, false));
        cluster.waitUntil(() -> !responses.isEmpty());

        SegmentResponse response = (SegmentResponse) responses.get(0);
        assertThat(response.batches()).hasSize(8);
        assertThat(response.isLast()).isFalse();
    }

    @Test
    void sharesOneLogFileAmongRecordsOfOneGroupCommit() {
        int fileCount = cluster.disks.get("a").listFiles().size();
        int epochCount = 50;
        IntStream.rangeClosed(1, epochCount).forEach(this::sendEpoch);
        cluster.waitUntil(() -> getAcknowledgedShards(epochCount).cardinality() == SHARD_COUNT);

        assertThat(cluster.disks.get("a").listFiles()).hasSizeBetween(fileCount + 1, fileCount + epochCount / 2);
    }

    private void stageEpoch(int epoch) {
        sendEpoch(epoch);
        cluster.runFor(10);
    }

    /** Sends one request per shard, as separate tasks do. */
    private void sendEpoch(int epoch) {
        IntStream.range(0, SHARD_COUNT).forEach(shard -> sendSegment(epoch, shard));
    }

    private void sendSegment(int epoch, int shard) {
        CheckpointId parent = epoch == 1 ? INITIAL : new CheckpointId(1, epoch - 1);
        probe.sendSegments(
                "a", new CheckpointId(1, epoch), parent, List.of(StorageProbe.createSegment(shard, Map.of(), "")));
    }

    private BitSet getAcknowledgedShards(int epoch) {
        return probe.getAcknowledgedShards("a", new CheckpointId(1, epoch));
    }
}
