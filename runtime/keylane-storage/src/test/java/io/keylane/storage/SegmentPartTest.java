package io.keylane.storage;

import static io.keylane.protocol.CheckpointId.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage.SegmentsMissing;
import java.util.List;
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
    void replacesPartsOfAbortedAttempt() {
        CheckpointId retried = new CheckpointId(2, 1);
        StorageCluster.REPLICAS.forEach(nodeName -> sendParts(nodeName, FIRST, 0, 3));
        probe.attempt = ++state.attempt;

        List.of("a", "b").forEach(nodeName -> sendParts(nodeName, retried, 0, PART_COUNT));
        cluster.restartNode("a");

        verifyEntries(retried);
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
