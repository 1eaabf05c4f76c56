package io.keylane.storage;

import static io.keylane.protocol.CheckpointId.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.runtime.StorageSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Segments that delete a whole collection with one entry. */
final class PrefixDeleteTest {
    private static final CheckpointId FIRST = new CheckpointId(1, 1);
    private static final CheckpointId SECOND = new CheckpointId(1, 2);
    private static final String PREFIX = "\2\1k";
    private static final byte[] NO_OUTBOX = {};

    private final StorageCluster cluster = new StorageCluster(1, StorageSettings.DEFAULT);
    private final StorageCluster.JobState state = cluster.addJob(1, 1);
    private final StorageProbe probe = new StorageProbe(cluster, 1);

    /** 600 keys take two pages. Node b replays its log, and node c copies the segment from a peer's. */
    @ParameterizedTest(name = "keyCount={0} isInParts={1}")
    @CsvSource({"0,false", "3,false", "600,false", "600,true"})
    void deletesStoredKeysOfCollectionAndKeepsLaterWrites(int keyCount, boolean isInParts) {
        Map<String, String> expectedValues = new HashMap<>(Map.of("\2\1jx", "before", "\2\1l", "after"));
        Map<String, String> storedValues = new HashMap<>(expectedValues);
        for (int index = 0; index < keyCount; index++) {
            storedValues.put(PREFIX + (index == 0 ? "" : index + "x".repeat(10_000)), "stored");
        }
        Segment stored = StorageProbe.createSegment(0, storedValues, "");
        StorageCluster.REPLICAS.forEach(nodeName -> probe.sendSegments(nodeName, FIRST, INITIAL, List.of(stored)));
        cluster.runFor(1000);
        Map<String, String> writes = Map.of(PREFIX, "rewritten", PREFIX + "new", "added");
        expectedValues.putAll(writes);

        byte[] delete = StorageProbe.encodePrefixDelete(PREFIX);
        byte[] puts = StorageProbe.createSegment(0, writes, "").entries();
        for (String nodeName : List.of("a", "b")) {
            if (isInParts) {
                probe.sendPart(nodeName, SECOND, FIRST, new Segment(0, delete, NO_OUTBOX, 0, true));
                probe.sendPart(nodeName, SECOND, FIRST, new Segment(0, puts, NO_OUTBOX, 1, false));
            } else {
                Segment segment = new Segment(0, StorageKeys.concatenate(delete, puts), NO_OUTBOX);
                probe.sendSegments(nodeName, SECOND, FIRST, List.of(segment));
            }
        }
        cluster.runFor(1000);
        cluster.restartNode("b");
        state.completed = SECOND;
        cluster.waitUntilHealthy();

        for (String nodeName : StorageCluster.REPLICAS) {
            assertThat(probe.scanShard(nodeName, SECOND, false, 0)).isEqualTo(expectedValues);
        }
    }
}
