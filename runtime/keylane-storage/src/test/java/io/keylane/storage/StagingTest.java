package io.keylane.storage;

import static io.keylane.protocol.CheckpointId.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.Limits;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk.SyncMode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Drives node a alone, so that no peer can conceal a wrong decision. */
final class StagingTest {
    private static final CheckpointId FIRST = new CheckpointId(1, 1);
    private static final CheckpointId SECOND = new CheckpointId(1, 2);
    private static final CheckpointId RETRIED_SECOND = new CheckpointId(2, 2);

    private final StorageCluster cluster = new StorageCluster(1, StorageSettings.DEFAULT);
    private final StorageCluster.JobState job = cluster.addJob(1, 2);
    private final StorageProbe probe = new StorageProbe(cluster, 1);

    @Test
    void hidesStagedSegmentUntilCommit() {
        stageValue(FIRST, INITIAL, "one");

        assertThat(isAcknowledged(FIRST)).isTrue();
        assertThat(readValue(INITIAL)).isNull();
        commit(FIRST);
        assertThat(readValue(FIRST)).isEqualTo("one");
    }

    @Test
    void reportsShardsAsLaggingWhileLogWriteIsStalled() {
        stageValue(FIRST, INITIAL, "one");
        commit(FIRST);
        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> loop.equals("storage-log") ? 10_000_000_000L : 0);

        stageValue(SECOND, FIRST, "two");
        cluster.runFor(3000);
        assertThat(cluster.reports.get("a").jobs().get(0).laggingShards()).containsExactly(0, 1);

        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> 0);
        cluster.runFor(10_000);
        assertThat(cluster.reports.get("a").jobs().get(0).laggingShards()).doesNotContain(0);
    }

    @Test
    void retainsNoQueriesWhileLogWriteIsStalled() {
        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> loop.equals("storage-log") ? 60_000_000_000L : 0);
        stageValue(FIRST, INITIAL, "one");
        cluster.runFor(3000);
        int objectCount = RetainedObjects.countObjects(cluster.nodes.get("a"));

        for (int index = 0; index < 100; index++) {
            assertThat(probe.isReportedMissing("a", FIRST, INITIAL)).isFalse();
        }
        assertThat(RetainedObjects.countObjects(cluster.nodes.get("a"))).isLessThan(objectCount + 50);

        cluster.waitUntil(() -> isAcknowledged(FIRST));
    }

    @Test
    void acknowledgesOrphanOnlyAfterItsParent() {
        stageValue(SECOND, FIRST, "two");
        assertThat(isAcknowledged(SECOND)).isFalse();

        stageValue(FIRST, INITIAL, "one");
        assertThat(isAcknowledged(SECOND)).isTrue();
    }

    @Test
    void requestsOnlySegmentsThatAreNeitherLoggedNorHeld() {
        stageValue(SECOND, FIRST, "two");
        assertThat(probe.isReportedMissing("a", FIRST, INITIAL)).isTrue();
        assertThat(probe.isReportedMissing("a", SECOND, FIRST)).isFalse();
        assertThat(isAcknowledged(FIRST) || isAcknowledged(SECOND)).isFalse();

        stageValue(FIRST, INITIAL, "one");
        assertThat(probe.isReportedMissing("a", FIRST, INITIAL)).isFalse();
    }

    @Test
    void appliesRepeatedAndDelayedSegmentOnce() {
        stageValue(FIRST, INITIAL, "one");
        // The worker repeats a request whose response it did not get.
        assertThat(stageValue(FIRST, INITIAL, "one").durableShards()).containsExactly(0);
        stageValue(SECOND, FIRST, "two");
        commit(SECOND);
        double stagedBytes = cluster.getCount("a", "staged.bytes");

        // A held request and a held commit notice arrive after later ones.
        assertThat(stageValue(FIRST, INITIAL, "one").durableShards()).containsExactly(0);
        commit(FIRST);

        assertThat(readValue(FIRST)).isEqualTo("two");
        assertThat(cluster.getCount("a", "staged.bytes")).isEqualTo(stagedBytes);
        assertThat(probe.readOutboxes("a", 0, 0, SECOND)).isEqualTo(Map.of(1L, "one", 2L, "two"));
    }

    @Test
    void commitsParentAndDiscardsAbortedSuffixOnNewAttempt() {
        stageValue(FIRST, INITIAL, "one");
        stageValue(SECOND, FIRST, "aborted");
        stageValue(new CheckpointId(1, 3), SECOND, "aborted");
        probe.attempt = 2;
        probe.sendSegments("a", RETRIED_SECOND, FIRST, List.of(StorageProbe.createSegment(0, Map.of(), "")));
        cluster.runFor(20);
        assertThat(readValue(INITIAL)).isEqualTo("one");

        cluster.restartNode("a");
        job.attempt = 2;
        commit(RETRIED_SECOND);
        cluster.runFor(200);

        assertThat(readValue(RETRIED_SECOND)).isEqualTo("one");
        assertThat(probe.readOutboxes("a", 0, 0, RETRIED_SECOND)).isEqualTo(Map.of(1L, "one"));
    }

    @Test
    void neverAppliesAbortedSegmentWithCommittedEpochNumber() {
        stageValue(FIRST, INITIAL, "aborted");
        job.attempt = 3;
        probe.attempt = 3;
        commit(new CheckpointId(2, 1));

        assertThat(probe.readKey("a", job.completed, 0, "key").status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(cluster.disks.get("a").getStore().getEntryCount()).isZero();
    }

    @Test
    void fencesEarlierAttemptAcrossRestart() {
        stageValue(FIRST, INITIAL, "one");
        stageValue(RETRIED_SECOND, FIRST, "two");
        cluster.restartNode("a");
        cluster.runFor(300);

        assertThat(stageValue(SECOND, FIRST, "stale").status()).isEqualTo(Status.FENCED);
        assertThat(probe.readKey("a", FIRST, 0, "key").status()).isEqualTo(Status.FENCED);
    }

    @Test
    void keepsAcknowledgedSegmentThroughPowerLoss() {
        probe.sendSegments("a", FIRST, INITIAL, List.of(StorageProbe.createSegment(0, Map.of("key", "one"), "")));
        cluster.waitUntil(() -> isAcknowledged(FIRST));
        cluster.replaceDisk("a", cluster.disks.get("a").copyDurableState());
        commit(FIRST);
        cluster.runFor(200);

        assertThat(readValue(FIRST)).isEqualTo("one");
    }

    @Test
    void rewritesRecordsAfterFailedFsync() {
        cluster.disks.get("a").setSyncMode(SyncMode.FAILING);
        stageValue(FIRST, INITIAL, "one");
        cluster.runFor(3000);
        assertThat(isAcknowledged(FIRST)).isFalse();
        assertThat(cluster.reports.get("a").diskFailure()).contains("Input/output error");

        cluster.disks.get("a").setSyncMode(SyncMode.WORKING);
        cluster.waitUntil(() -> isAcknowledged(FIRST));
        cluster.restartNode("a");
        commit(FIRST);
        cluster.runFor(200);

        assertThat(readValue(FIRST)).isEqualTo("one");
        assertThat(cluster.reports.get("a").diskFailure()).isEmpty();
    }

    @Test
    void rejectsMalformedSegmentBeforeLoggingIt() {
        Segment truncated = new Segment(0, new byte[] {9, 1}, new byte[0]);
        StageRequest request = new StageRequest(
                new Client(1, 1, 0), 1, FIRST, INITIAL, 0, List.of(SegmentBlock.encodeSegments(List.of(truncated))));

        assertThatThrownBy(() -> cluster.nodes.get("a").handleMessage("worker-1", request))
                .isInstanceOf(MalformedBytesException.class);
        stageValue(FIRST, INITIAL, "one");
        assertThat(readValue(FIRST)).isEqualTo("one");
    }

    @Test
    void rejectsSegmentThatTheStoreCouldNotApply() {
        byte[] value = new byte[Limits.MAX_VALUE_BYTES];
        ByteWriter entries = new ByteWriter(Segment.MAX_ENTRIES_BYTES + 1024);
        for (byte key = 0; entries.getSize() <= Segment.MAX_ENTRIES_BYTES; key++) {
            Entries.writeKey(entries, new byte[] {key}, 0, 1);
            Entries.writeCell(entries, value, 0, value.length, State.NO_EXPIRY);
        }
        Segment oversized = new Segment(0, entries.toByteArray(), new byte[0]);
        StageRequest request = new StageRequest(
                new Client(1, 1, 0), 1, FIRST, INITIAL, 0, List.of(SegmentBlock.encodeSegments(List.of(oversized))));

        assertThatThrownBy(() -> cluster.nodes.get("a").handleMessage("worker-1", request))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("must not exceed");
    }

    /** Returns null without a response. */
    private StageResponse stageValue(CheckpointId checkpoint, CheckpointId parent, String value) {
        Segment segment = StorageProbe.createSegment(0, Map.of("key", value), value);
        long requestId = probe.sendSegments("a", checkpoint, parent, List.of(segment));
        cluster.runFor(20);
        return (StageResponse) probe.responses.get(requestId);
    }

    private boolean isAcknowledged(CheckpointId checkpoint) {
        return probe.getAcknowledgedShards("a", checkpoint).get(0);
    }

    private void commit(CheckpointId checkpoint) {
        job.completed = checkpoint;
        cluster.sendDirectives();
        cluster.runFor(20);
    }

    private String readValue(CheckpointId floor) {
        StorageProbe.ReadResult result = probe.readKey("a", floor, 0, "key");
        assertThat(result.status()).isEqualTo(Status.OK);
        return result.value();
    }
}
