package io.keylane.storage;

import static io.keylane.protocol.CheckpointId.INITIAL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.OutboxCopyResponse;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.OutboxResponse;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.SegmentsMissing;
import io.keylane.protocol.message.StorageMessage.StageQuery;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Segments that arrive in parts. */
final class SegmentPartTest {
    private static final CheckpointId FIRST = new CheckpointId(1, 1);
    private static final int PART_COUNT = 5;

    private final StorageCluster cluster = new StorageCluster(1, StorageCluster.SMALL_SETTINGS);
    private final StorageCluster.JobState state = cluster.addJob(1, 1);
    private final StorageProbe probe = new StorageProbe(cluster, 1);

    @Test
    void continuesAtMissingPartAfterRestartAndAcknowledgesOnlyWholeSegment() {
        IntStream.of(0, 1, 1, 3, 4).forEach(partIndex -> probe.sendPart("a", FIRST, INITIAL, partIndex, PART_COUNT));
        cluster.restartNode("a");
        cluster.waitUntilHealthy();

        assertThat(probe.getAcknowledgedShards("a", FIRST).isEmpty()).isTrue();
        assertThat(probe.isReportedMissing("a", FIRST, INITIAL)).isTrue();
        assertThat(probe.responses.values())
                .filteredOn(SegmentsMissing.class::isInstance)
                .singleElement()
                .matches(missing -> ((SegmentsMissing) missing).partIndexes()[0] == 2);

        sendParts("a", FIRST, 2, PART_COUNT);
        assertThat(probe.getAcknowledgedShards("a", FIRST).get(0)).isTrue();
        verifyEntries(FIRST);
    }

    @Test
    void holdsPartsThatArriveDuringFullBacklog() {
        var staging = new StorageSettings.Staging(0, 1 << 20, 1, SECONDS.toNanos(10));
        var smallCluster = new StorageCluster(1, StorageCluster.SMALL_SETTINGS.withStaging(staging));
        smallCluster.addJob(1, 1);
        var smallProbe = new StorageProbe(smallCluster, 1);

        // All parts arrive in one action, so no fsync separates them.
        smallCluster.simulation.findRunningNode("a").getMainLoop().execute(() -> {
            for (int index = 0; index < PART_COUNT; index++) {
                var part = new Segment(0, new byte[0], new byte[100], index, index + 1 < PART_COUNT);
                var request = new StageRequest(
                        new Client(1, 1, 0), index, FIRST, INITIAL, 0, List.of(SegmentBlock.wrapSegment(part)));
                smallCluster.nodes.get("a").handleMessage("worker-1", request);
            }
        });
        smallCluster.runFor(100);

        assertThat(smallProbe.getAcknowledgedShards("a", FIRST).get(0)).isTrue();
    }

    @Test
    void requestsNextPartOnlyAfterLoggedPartsAreDurable() {
        Client client = new Client(1, 1, 0);
        List<String> events = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof SegmentsMissing missing) {
                events.add("partIndex=" + missing.partIndexes()[0]);
            }
            return message;
        });

        cluster.simulation.findRunningNode("a").getMainLoop().execute(() -> {
            var blocks = List.of(SegmentBlock.wrapSegment(new Segment(0, new byte[0], new byte[100], 0, true)));
            cluster.nodes.get("a").handleMessage("worker-1", new StageRequest(client, 0, FIRST, INITIAL, 0, blocks));
            cluster.nodes.get("a").handleMessage("worker-1", new StageQuery(client, 1, FIRST, INITIAL, new int[] {0}));
            events.add("fsync pending");
        });
        cluster.runFor(100);

        assertThat(events).containsExactly("fsync pending", "partIndex=1");
    }

    @Test
    void replacesPartsOfAbortedAttempt() {
        CheckpointId retried = new CheckpointId(2, 1);
        StorageCluster.REPLICAS.forEach(nodeName -> sendParts(nodeName, FIRST, 0, 3));
        probe.attempt = ++state.attempt;

        List.of("a", "b").forEach(nodeName -> sendParts(nodeName, retried, 0, PART_COUNT));
        cluster.restartNode("a");

        verifyEntries(retried);
    }

    @Test
    void servesAndCopiesOutboxInPartsAcrossRestarts() {
        List<String> parts = IntStream.range(0, 40)
                .mapToObj(index -> "%300d".formatted(index))
                .toList();
        List<Integer> pageSizes = new ArrayList<>();
        List<OutboxRange> copiedRanges = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof OutboxResponse page) {
                pageSizes.add(page.outboxes().size());
            } else if (message instanceof OutboxCopyResponse page) {
                copiedRanges.addAll(page.ranges());
            }
            return message;
        });
        CheckpointId parent = INITIAL;
        for (long epoch = 1; epoch <= 300; epoch++) {
            CheckpointId checkpoint = new CheckpointId(1, epoch);
            for (String nodeName : StorageCluster.REPLICAS) {
                probe.sendSegments(
                        nodeName,
                        checkpoint,
                        parent,
                        List.of(StorageProbe.createSegment(0, Map.of("key", "value"), "")));
            }
            parent = checkpoint;
            state.completed = checkpoint;
            state.publishedEpoch = epoch;
            cluster.runFor(20);
        }
        CheckpointId published = parent;
        CheckpointId last = new CheckpointId(1, published.epoch() + 1);
        for (int index = 0; index < parts.size(); index++) {
            var part = new Segment(0, new byte[0], parts.get(index).getBytes(UTF_8), index, index + 1 < parts.size());
            StorageCluster.REPLICAS.forEach(nodeName -> probe.sendPart(nodeName, last, published, part));
        }
        state.completed = last;
        cluster.waitUntilHealthy();

        // The logs are trimmed, so the node imports a snapshot, and then copies the outbox before it.
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.waitUntil(() -> copiedRanges.size() >= 10);
        cluster.restartNode("c");
        cluster.waitUntilHealthy();
        cluster.restartNode("c");
        cluster.waitUntilHealthy();

        for (String nodeName : StorageCluster.REPLICAS) {
            assertThat(probe.readOutboxes(nodeName, 0, published.epoch(), last))
                    .isEqualTo(Map.of(last.epoch(), String.join("", parts)));
        }
        assertThat(pageSizes).containsOnly(1);
        assertThat(copiedRanges)
                .hasSizeBetween(parts.size(), parts.size() + 5)
                .allMatch(range -> range.outboxes().size() == 1);
    }

    private void sendParts(String nodeName, CheckpointId checkpoint, int fromIndex, int toIndex) {
        IntStream.range(fromIndex, toIndex)
                .forEach(partIndex -> probe.sendPart(nodeName, checkpoint, INITIAL, partIndex, PART_COUNT));
    }

    /** The replicas that lack the segment copy it from a log. */
    private void verifyEntries(CheckpointId checkpoint) {
        state.completed = checkpoint;
        cluster.waitUntilHealthy();
        for (String nodeName : StorageCluster.REPLICAS) {
            assertThat(probe.scanShard(nodeName, checkpoint, false, 0).values())
                    .hasSize(PART_COUNT)
                    .containsOnly("value-" + checkpoint);
            assertThat(cluster.getCount(nodeName, "imported.shards")).isZero();
        }
    }
}
