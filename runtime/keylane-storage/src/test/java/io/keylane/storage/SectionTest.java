package io.keylane.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.StorageMessage.SectionPosition;
import io.keylane.protocol.message.StorageMessage.SectionResponse;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.storage.runtime.StorageSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shards 0 and 1 are the first shards of two senders. Lane 2 receives. */
final class SectionTest {
    private static final int RECEIVER_INDEX = 2;
    private static final String LOG_FILE = "job-1-000000000001.log";
    private static final byte[] NO_BYTES = {};

    private final StorageCluster cluster = new StorageCluster(1, StorageSettings.DEFAULT);
    private final StorageCluster.JobState state = cluster.addJob(1, 2);
    private final StorageProbe probe = new StorageProbe(cluster, 1);

    @BeforeEach
    void startReplicas() {
        cluster.waitUntilHealthy();
    }

    @Test
    void servesOnlyCommittedSectionsOfAllSenders() {
        stageEpochs(1, 3, "");
        commitEpoch(2);

        SectionResponse response = readSections(createPosition(0, 0), createPosition(1, 1));

        assertThat(response.status()).isEqualTo(Status.OK);
        assertThat(describeSections(response)).containsExactly("0/1/2", "0/2/2", "1/2/2");
        assertThat(response.hasMoreSections()).isFalse();
    }

    @Test
    void takesFloorAsCommitNotice() {
        stageEpochs(1, 2, "");

        assertThat(describeSections(readSections(new SectionPosition(0, 0, new CheckpointId(1, 1)))))
                .containsExactly("0/1/2");
    }

    @Test
    void refusesSenderBelowItsFloorAndServesOthers() {
        stageEpochs(1, 1, "");
        commitEpoch(1);

        SectionResponse response =
                readSections(new SectionPosition(0, 1, new CheckpointId(1, 2)), createPosition(1, 0));

        assertThat(response.status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(describeSections(response)).containsExactly("1/1/2");
    }

    @Test
    void refusesEpochWithoutSections() {
        stageEpochs(1, 1, "");
        stageSegments(new CheckpointId(1, 2), List.of(new Segment(0, NO_BYTES, NO_BYTES), createSegment(1, 2, "")));
        stageEpochs(3, 3, "");
        commitEpoch(3);

        assertThat(describeSections(readSections(createPosition(0, 0)))).containsExactly("0/1/2");
        assertThat(readSections(createPosition(0, 1)).status()).isEqualTo(Status.UNAVAILABLE);
    }

    @Test
    void refusesCorruptLogRecord() throws IOException {
        stageEpochs(1, 1, "");
        cluster.disks
                .get("a")
                .corruptByte(LOG_FILE, (int) cluster.disks.get("a").getFileSize(LOG_FILE) - 1);
        commitEpoch(1);

        assertThat(readSections(createPosition(0, 0)).status()).isEqualTo(Status.UNAVAILABLE);
        cluster.runFor(5000);
        assertThat(describeSections(readSections(createPosition(0, 0))))
                .as("after the repair")
                .containsExactly("0/1/2");
    }

    @Test
    void servesRequestedShardFromMemory() throws IOException {
        readSections(createPosition(0, 0));
        stageEpochs(1, 1, "");
        cluster.disks
                .get("a")
                .corruptByte(LOG_FILE, (int) cluster.disks.get("a").getFileSize(LOG_FILE) - 1);
        commitEpoch(1);

        assertThat(describeSections(readSections(createPosition(0, 0)))).containsExactly("0/1/2");
    }

    @Test
    void servesLaterAttemptOnlyToItsOwnLanes() {
        readSections(createPosition(0, 0));
        stageEpochs(1, 1, "aborted");
        state.attempt = 2;
        state.completed = new CheckpointId(2, 1);
        StorageCluster.REPLICAS.forEach(
                name -> probe.sendSegments(name, state.completed, CheckpointId.INITIAL, createSegments(1, "")));
        cluster.waitUntilHealthy();

        assertThat(readSections(createPosition(0, 0)).status()).isEqualTo(Status.UNAVAILABLE);
        probe.attempt = 2;
        assertThat(describeSections(readSections(createPosition(0, 0)))).containsExactly("0/1/2");
    }

    @Test
    void joinsSectionFromPartsOfOutbox() {
        byte[] outbox = createSegment(0, 1, "").outbox();
        var checkpoint = new CheckpointId(1, 1);
        for (int index = 0; index < outbox.length; index++) {
            byte[] bytes = Arrays.copyOfRange(outbox, index, index + 1);
            probe.sendPart(
                    "a",
                    checkpoint,
                    CheckpointId.INITIAL,
                    new Segment(0, NO_BYTES, bytes, index, index + 1 < outbox.length));
        }
        cluster.runFor(200);

        assertThat(describeSections(readSections(new SectionPosition(0, 0, checkpoint))))
                .containsExactly("0/1/2");
    }

    @Test
    void endsResponseAtSizeLimit() {
        stageEpochs(1, 4, " ".repeat(600_000));
        commitEpoch(4);

        SectionResponse response = readSections(createPosition(0, 0));

        assertThat(response.sections()).hasSize(2);
        assertThat(response.hasMoreSections()).isTrue();
    }

    private void stageEpochs(long firstEpoch, long lastEpoch, String suffix) {
        for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
            stageSegments(new CheckpointId(1, epoch), createSegments(epoch, suffix));
        }
    }

    private void stageSegments(CheckpointId checkpoint, List<Segment> segments) {
        CheckpointId parent =
                checkpoint.epoch() == 1 ? CheckpointId.INITIAL : new CheckpointId(1, checkpoint.epoch() - 1);
        StorageCluster.REPLICAS.forEach(name -> probe.sendSegments(name, checkpoint, parent, segments));
        cluster.runFor(200);
    }

    private void commitEpoch(long epoch) {
        state.completed = new CheckpointId(1, epoch);
        cluster.sendDirectives();
        cluster.runFor(200);
    }

    private SectionResponse readSections(SectionPosition... positions) {
        return probe.readSections("a", RECEIVER_INDEX, List.of(positions));
    }

    private static List<Segment> createSegments(long epoch, String suffix) {
        return List.of(createSegment(0, epoch, suffix), createSegment(1, epoch, suffix));
    }

    /** The text of a section is its sender, epoch and receiver, and then {@code suffix}. */
    private static Segment createSegment(int shard, long epoch, String suffix) {
        List<byte[]> sections = IntStream.range(0, 4)
                .mapToObj(receiver ->
                        "%d/%d/%d%s".formatted(shard, epoch, receiver, suffix).getBytes(UTF_8))
                .toList();
        return new Segment(shard, NO_BYTES, LaneSections.prependTo("output".getBytes(UTF_8), sections));
    }

    private static SectionPosition createPosition(int shard, long afterEpoch) {
        return new SectionPosition(shard, afterEpoch, CheckpointId.INITIAL);
    }

    private static List<String> describeSections(SectionResponse response) {
        return response.sections().stream()
                .map(section -> new String(section.bytes(), UTF_8))
                .toList();
    }
}
