package io.keylane.engine.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.stateclient.ClientFixture;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.FakeStorageNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochStagerTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

    private ClientFixture fixture;
    private EpochStager stager;
    private final List<Long> durableEpochs = new ArrayList<>();
    private final List<Integer> placementVersions = new ArrayList<>();

    @BeforeEach
    void createDefaultStager() {
        createStager(1, ClientSettings.DEFAULT);
    }

    private void createStager(long seed, ClientSettings settings) {
        fixture = new ClientFixture(seed, settings);
        stager = new EpochStager(
                fixture.context,
                IntStream.range(0, ClientFixture.SHARD_COUNT).toArray(),
                ClientFixture.PARENT,
                FakeStorageNode.createPlacement(1, ClientFixture.SHARD_COUNT),
                new SimpleMeterRegistry());
        fixture.responseListener = stager::handleResponse;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void reportsEpochsInOrderAndOnlyWithQuorumOnUnreliableNetwork(long seed) {
        createStager(seed, ClientSettings.DEFAULT);
        fixture.cluster.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
        for (long epoch = 11; epoch <= 60; epoch++) {
            stageEpoch(epoch, 1 << 20);
            fixture.cluster.runFor(Duration.ofMillis(20));
        }
        fixture.cluster.runUntil(() -> durableEpochs.size() == 50, Duration.ofSeconds(60));

        assertThat(durableEpochs)
                .isEqualTo(LongStream.rangeClosed(11, 60).boxed().toList());
    }

    @Test
    void sendsOneRequestPerNodeAndEpochAndSplitsLargeOnes() {
        stageEpoch(11, 100);
        stageEpoch(12, 2 << 20);
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(getStageRequests(0))
                .map(request -> request.decodeSegments().size())
                .containsExactly(6, 2, 2, 2);
        assertThat(getStageRequests(0))
                .map(StorageMessage.StageRequest::parent)
                .startsWith(ClientFixture.PARENT, new CheckpointId(2, 11));
        assertThat(getStageRequests(3)).isEmpty();
    }

    @Test
    void sendsSegmentAbovePartSizeInParts() {
        createStager(1, ClientSettings.DEFAULT.withSegmentPartBytes(250));
        ByteWriter entries = new ByteWriter();
        for (int index = 0; index < 6; index++) {
            Entries.writeKey(entries, new byte[] {(byte) index}, 0, 1);
            Entries.writeCell(entries, new byte[100], 0, 100, State.NO_EXPIRY);
        }
        List<StorageMessage.Segment> segments = IntStream.range(0, ClientFixture.SHARD_COUNT)
                .mapToObj(shard -> new StorageMessage.Segment(
                        shard, shard == 0 ? entries.toByteArray() : new byte[0], new byte[0]))
                .toList();

        stager.stageEpoch(11, 0, segments, version -> {});
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(getStageRequests(0))
                .flatMap(StorageMessage.StageRequest::decodeSegments)
                .filteredOn(segment -> segment.shard() == 0)
                .hasSize(3)
                .allMatch(part -> part.entries().length <= 250 && part.isIntact());
    }

    @Test
    void sendsChunksOfSegmentAsPartsInOrder() {
        byte[] outbox = {7};
        List<StorageMessage.Segment> segments = new ArrayList<>(List.of(
                new StorageMessage.Segment(0, new byte[] {1, 'a', 0}, outbox),
                new StorageMessage.Segment(0, new byte[] {1, 'b', 0}, new byte[0])));
        IntStream.range(0, ClientFixture.SHARD_COUNT)
                .forEach(shard -> segments.add(new StorageMessage.Segment(shard, new byte[0], new byte[0])));

        stager.stageEpoch(11, 0, segments, version -> {});
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(getStageRequests(0))
                .flatMap(StorageMessage.StageRequest::decodeSegments)
                .filteredOn(segment -> segment.shard() == 0)
                .map(part -> "%c %d %b".formatted(part.entries()[1], part.outbox().length, part.hasMoreParts()))
                .containsExactly("a 0 true", "b 1 false");
    }

    @Test
    void sendsOutboxAbovePartSizeInParts() {
        createStager(1, ClientSettings.DEFAULT.withSegmentPartBytes(250));
        byte[] outbox = createEntries(0, 1000);
        byte[] entries = {1, 'k', 0};
        List<StorageMessage.Segment> segments = IntStream.range(0, ClientFixture.SHARD_COUNT)
                .mapToObj(shard -> new StorageMessage.Segment(shard, entries, shard == 0 ? outbox : new byte[0]))
                .toList();

        stager.stageEpoch(11, 0, segments, version -> {});
        fixture.cluster.runFor(SETTLE_TIME);

        List<StorageMessage.Segment> parts = getStageRequests(0).stream()
                .flatMap(request -> request.decodeSegments().stream())
                .filter(segment -> segment.shard() == 0)
                .toList();
        ByteWriter joined = new ByteWriter();
        parts.forEach(part -> joined.writeBytes(part.outbox()));
        assertThat(parts).map(StorageMessage.Segment::hasMoreParts).containsExactly(true, true, true, false);
        assertThat(parts).map(part -> part.entries().length).containsExactly(0, 0, 0, entries.length);
        assertThat(joined.toByteArray()).isEqualTo(outbox);
    }

    @Test
    void repeatsLinearNumberOfPartsToNodeThatAcceptsOnePerQuery() {
        int partCount = 200;
        createStager(1, ClientSettings.DEFAULT.withSegmentPartBytes(100));
        AtomicInteger acceptedCount = new AtomicInteger();
        AtomicInteger sentCount = new AtomicInteger();
        AtomicBoolean hasSpace = new AtomicBoolean(true);
        fixture.cluster.getNetwork().addInterceptor((sender, receiver, message) -> {
            if (message instanceof StorageMessage.StageRequest request && receiver.equals("storage-0")) {
                StorageMessage.Segment part = request.decodeSegments().get(0);
                sentCount.incrementAndGet();
                if (part.shard() == 0 && part.partIndex() == acceptedCount.get() && hasSpace.getAndSet(false)) {
                    acceptedCount.incrementAndGet();
                }
                return null;
            } else if (message instanceof StorageMessage.SegmentsMissing missing) {
                hasSpace.set(true);
                int[] partIndexes = {acceptedCount.get()};
                return acceptedCount.get() == partCount
                        ? null
                        : new StorageMessage.SegmentsMissing(
                                missing.client(),
                                missing.requestId(),
                                missing.checkpoint(),
                                new int[] {0},
                                partIndexes);
            }
            return message;
        });
        List<StorageMessage.Segment> segments = IntStream.range(0, ClientFixture.SHARD_COUNT)
                .mapToObj(shard -> new StorageMessage.Segment(
                        shard, new byte[0], createEntries(shard, shard == 0 ? 100 * partCount : 0)))
                .toList();

        stager.stageEpoch(11, 0, segments, version -> {});
        fixture.cluster.runUntil(() -> acceptedCount.get() == partCount, SETTLE_TIME);

        assertThat(sentCount).hasValueLessThanOrEqualTo(3 * partCount);
    }

    @Test
    void waitsForSecondReplicaAndResendsOnlyToNodesWithoutAcknowledgment() {
        setStatus(Status.UNAVAILABLE, 1, 2);
        stageEpoch(11, 100);
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(durableEpochs).isEmpty();
        assertThat(getStageRequests(0)).hasSize(1);
        assertThat(getStageRequests(1)).hasSize(1);

        setStatus(Status.OK, 1);
        fixture.cluster.runFor(SETTLE_TIME);
        assertThat(durableEpochs).containsExactly(11L);
        assertThat(getStageRequests(0)).hasSize(1);
        assertThat(getStageRequests(1)).hasSize(2);
    }

    @Test
    void queriesSilentNodeAtMostOncePerMaxRetryDelay() {
        setStatus(Status.UNAVAILABLE, 1, 2);
        stageEpoch(11, 100);
        fixture.cluster.runFor(SETTLE_TIME);
        fixture.nodes.get(1).requests.clear();

        fixture.cluster.runFor(Duration.ofNanos(10 * ClientSettings.DEFAULT.maxRetryDelayNanos()));

        assertThat(fixture.nodes.get(1).requests).hasSizeBetween(8, 10);
    }

    @Test
    void sendsNothingTwiceToSlowOrPausedNodes() {
        fixture.nodes.get(1).latency = random -> 3000 * FakeStorageNode.MILLISECOND;
        fixture.nodes.get(2).node.setPaused(true);
        LongStream.rangeClosed(11, 20).forEach(epoch -> stageEpoch(epoch, 1 << 19));
        fixture.cluster.runFor(SETTLE_TIME);
        fixture.nodes.get(2).node.setPaused(false);
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(durableEpochs).hasSize(10);
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            assertThat(getStageRequests(nodeIndex)).hasSize(10);
        }
    }

    @Test
    void boundsBacklogOfLaggingReplicaAndReleasesCompletedEpochs() {
        fixture.nodes.get(2).node.setPaused(true);
        LongStream.rangeClosed(11, 30).forEach(epoch -> stageEpoch(epoch, 1 << 19));
        fixture.cluster.runFor(SETTLE_TIME);
        assertThat(durableEpochs).hasSize(20);

        stager.completeCheckpoint(30);
        fixture.nodes.get(2).node.setPaused(false);
        fixture.cluster.runFor(SETTLE_TIME);
        // Six epochs of 3 MiB exceed the backlog limit of 16 MiB.
        assertThat(getStageRequests(2)).hasSize(6);
    }

    @Test
    void resendsOnceAfterSeveralQueriesForOneLostRequest() {
        setStatus(Status.UNAVAILABLE, 2);
        stageEpoch(11, 100);
        fixture.cluster.runFor(Duration.ofMillis(20));
        fixture.nodes.get(2).node.setPaused(true);
        fixture.cluster.runFor(Duration.ofMillis(600));
        setStatus(Status.OK, 2);
        fixture.nodes.get(2).node.setPaused(false);
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(fixture.nodes.get(2).requests).hasSizeGreaterThan(5);
        assertThat(getStageRequests(2)).hasSize(2);
    }

    @Test
    void sendsToLearnerWithoutCountingIt() {
        setStatus(Status.UNAVAILABLE, 1, 2);
        stageEpoch(11, 100);
        moveShardZero(2, false);
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(fixture.nodes.get(3).getOutboxes(0)).containsKey(11L);
        assertThat(fixture.nodes.get(3).getOutboxes(1)).isEmpty();
        assertThat(durableEpochs).isEmpty();
    }

    @Test
    void requiresQuorumInBothReplicaSetsOfJointMove() {
        // Nodes 0 and 1 are a quorum of the old set {0, 1, 2}, but not of the new set {1, 2, 3}.
        setStatus(Status.UNAVAILABLE, 2, 3);
        moveShardZero(2, true);
        stageEpoch(11, 100);
        fixture.cluster.runFor(SETTLE_TIME);
        assertThat(durableEpochs).isEmpty();

        setStatus(Status.OK, 3);
        fixture.cluster.runFor(SETTLE_TIME);
        assertThat(placementVersions).containsExactly(2);
    }

    @Test
    void reportsEpochWhenJointMoveIsCancelled() {
        setStatus(Status.UNAVAILABLE, 2, 3);
        moveShardZero(2, true);
        stageEpoch(11, 100);
        fixture.cluster.runFor(SETTLE_TIME);
        stager.updatePlacement(FakeStorageNode.createPlacement(3, ClientFixture.SHARD_COUNT));

        assertThat(placementVersions).containsExactly(3);
    }

    @Test
    void refusesEpochWithoutOneSegmentPerShard() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> stager.stageEpoch(11, 0, List.of(), version -> {}))
                .withMessageContaining("segmentCount=0");
    }

    @Test
    void refusesSegmentAboveLimitBeforeSendingIt() {
        assertThatThrownBy(() -> stageEpoch(11, StorageMessage.Segment.MAX_ENTRIES_BYTES + 1))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("Write less per record");
        fixture.cluster.runFor(SETTLE_TIME);

        assertThat(getStageRequests(0)).isEmpty();
    }

    private void stageEpoch(long epoch, int segmentBytes) {

        List<StorageMessage.Segment> segments = IntStream.range(0, ClientFixture.SHARD_COUNT)
                .mapToObj(shard -> new StorageMessage.Segment(shard, createEntries(shard, segmentBytes), new byte[0]))
                .toList();
        stager.stageEpoch(epoch, 0, segments, placementVersion -> {
            for (StorageMessage.Segment segment : segments) {
                assertThat(fixture.nodes)
                        .filteredOn(
                                storage -> storage.getOutboxes(segment.shard()).containsKey(epoch))
                        .hasSizeGreaterThanOrEqualTo(Placement.WRITE_QUORUM);
            }
            durableEpochs.add(epoch);
            placementVersions.add(placementVersion);
        });
    }

    /** Returns bytes that do not compress. Only shard 0 may exceed the size limit. */
    private static byte[] createEntries(int shard, int byteCount) {
        byte[] entries = new byte[shard > 0 && byteCount > StorageMessage.Segment.MAX_ENTRIES_BYTES ? 0 : byteCount];
        new SplittableRandom(shard).nextBytes(entries);
        return entries;
    }

    private void moveShardZero(int version, boolean isJoint) {
        stager.updatePlacement(FakeStorageNode.createPlacement(
                version, ClientFixture.SHARD_COUNT, new Placement.ShardMove(0, 0, 3, isJoint)));
    }

    private void setStatus(Status status, int... nodeIndexes) {
        IntStream.of(nodeIndexes).forEach(index -> fixture.nodes.get(index).status = status);
    }

    private List<StorageMessage.StageRequest> getStageRequests(int nodeIndex) {
        return fixture.nodes.get(nodeIndex).requests.stream()
                .filter(StorageMessage.StageRequest.class::isInstance)
                .map(StorageMessage.StageRequest.class::cast)
                .toList();
    }
}
