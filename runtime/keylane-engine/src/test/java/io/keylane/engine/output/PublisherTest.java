package io.keylane.engine.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.RollingPolicy;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.TargetClaim;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.engine.worker.TestAssignments;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Failure;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.AttemptRole;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.FakeStorageNode;
import io.keylane.stateclient.PageReader;
import io.keylane.testsupport.KnownIssue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Attempt 1 has three workers with two tasks each. Its stream s has its outboxes in the shards 2s and 2s + 1. */
class PublisherTest {
    private static final int STREAM_COUNT = 3;
    private static final List<int[]> OUTBOX_SHARDS = List.of(new int[] {0, 1}, new int[] {2, 3}, new int[] {4, 5});
    private static final PublisherSettings SETTINGS = new PublisherSettings(50, 200, List.of("repeated"));
    private static final Duration SETTLE_TIME = Duration.ofSeconds(30);

    private final FakeDestination destination = new FakeDestination();
    private final List<Failure> failures = new ArrayList<>();
    private final List<List<String>> expectedRecords = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    private SimulatedCluster cluster = new SimulatedCluster(1);
    private List<FakeStorageNode> storageNodes = FakeStorageNode.startNodes(cluster, 3);
    private int processCount;
    private List<StreamPosition> streamPositions = List.of();
    private List<String> discardedIds = List.of();

    static IntStream generateSeeds() {
        return IntStream.range(0, 200);
    }

    @Test
    void publishesOnlyCompletedEpochsInOrderAndInOneTransaction() {
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 1, 1);
        addEpoch(publisher, 0, 2, 0, 2);
        addEpoch(publisher, 0, 3, 1, 0);
        cluster.runFor(SETTLE_TIME);
        assertThat(destination.getRecords(0)).isEmpty();

        publisher.completeCheckpoint(2);
        assertThat(publisher.getPublishedEpoch()).isZero();
        cluster.runFor(SETTLE_TIME);
        assertThat(destination.getRecords(0)).containsExactly("1/0/0", "1/1/0", "2/1/0", "2/1/1");
        assertThat(destination.transactionCount).isEqualTo(STREAM_COUNT + 1);
        assertThat(publisher.getPublishedEpoch()).isEqualTo(2);
    }

    @Test
    void advancesPublishedEpochWithoutTransactionIfThereIsNoOutput() {
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 0, 0);
        publisher.completeCheckpoint(1);
        cluster.runFor(SETTLE_TIME);

        assertThat(publisher.getPublishedEpoch()).isEqualTo(1);
        assertThat(destination.transactionCount).as("start markers").isEqualTo(STREAM_COUNT);
    }

    @Test
    void splitsLargeEpochAndIsOverBudgetUntilItIsPublished() {
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 30, 30);
        assertThat(publisher.isOverBudget()).isTrue();

        publisher.completeCheckpoint(1);
        cluster.runUntil(() -> publisher.getPublishedEpoch() == 1, SETTLE_TIME);
        assertThat(destination.getRecords(0)).isEqualTo(expectedRecords.get(0));
        assertThat(destination.transactionCount).isEqualTo(STREAM_COUNT + 8);
        assertThat(publisher.getUnpublishedBytes()).isZero();
    }

    /** Successive attempts fail at random transactions, and the workers of replaced attempts start late. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void publishesExactlyOnceAcrossFailedTakeoversAndStaleWorkers(int seed) {
        cluster = new SimulatedCluster(seed);
        storageNodes = FakeStorageNode.startNodes(cluster, 3);
        cluster.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
        cluster.setMaxActionDelay(Duration.ofMillis(1));
        RandomGenerator random = cluster.createRandom();
        List<Publisher> firstPublishers = startFirstAttempt();
        for (int streamIndex = 0; streamIndex < STREAM_COUNT; streamIndex++) {
            for (long epoch = 1; epoch <= 12; epoch++) {
                addEpoch(firstPublishers.get(streamIndex), streamIndex, epoch, random.nextInt(9), random.nextInt(3));
            }
            firstPublishers.get(streamIndex).completeCheckpoint(random.nextInt(13));
        }
        cluster.runFor(Duration.ofMillis(random.nextInt(20)));
        long publishedEpoch = firstPublishers.stream()
                .mapToLong(Publisher::getPublishedEpoch)
                .min()
                .orElseThrow();
        List<Publisher> publishers = List.of();
        for (int attempt = 2; attempt < 7 || !publishers.stream().allMatch(Publisher::isTakeoverComplete); attempt++) {
            assertThat(attempt).as("attempts").isLessThan(10);
            boolean hasFaults = attempt < 6;
            destination.unansweredTransactionNumber =
                    hasFaults ? destination.transactionCount + random.nextInt(10) : -1;
            publishers = createPublishers(attempt, new CheckpointId(1, 12), random.nextInt(1, 4), publishedEpoch);
            for (Publisher publisher : publishers) {
                cluster.schedule(hasFaults ? random.nextLong(200_000_000) : 0, publisher::start);
            }
            cluster.runFor(hasFaults ? Duration.ofMillis(random.nextInt(100)) : SETTLE_TIME);
        }

        for (int streamIndex = 0; streamIndex < STREAM_COUNT; streamIndex++) {
            assertThat(destination.getRecords(streamIndex)).isEqualTo(expectedRecords.get(streamIndex));
        }
    }

    @Test
    void fencesAllStreamsBeforeReadingProgressAndKeepsOnlyItsOwnOpen() {
        startFirstAttempt().forEach(Publisher::close);
        destination.calls.clear();
        Publisher publisher = startSingleWorker(2, new CheckpointId(1, 1));

        assertThat(publisher.isTakeoverComplete()).isTrue();
        assertThat(destination.calls).containsExactly("open", "open", "open", "read", "read", "read");
        assertThat(destination.openWriterCount).isEqualTo(1);
    }

    @Test
    void publishesNoOutboxThatChangedOnStorageNode() {
        addEpoch(startFirstAttempt().get(0), 0, 1, 2, 2);
        storageNodes.forEach(storage -> storage.changedOutboxCount = 1);

        startSingleWorker(2, new CheckpointId(1, 1));

        assertThat(destination.getRecords(0)).isEqualTo(expectedRecords.get(0));
    }

    @Test
    void publishesNothingIfLaterAttemptOwnsTheStream() {
        addEpoch(startFirstAttempt().get(0), 0, 1, 2, 2);
        Publisher successor = startSingleWorker(3, new CheckpointId(1, 1));
        Publisher stalePublisher = startSingleWorker(2, new CheckpointId(1, 1));

        assertThat(stalePublisher.isTakeoverComplete()).isFalse();
        assertSingleFailure(true, "ahead of attempt=2");

        // The stale worker has fenced the successor, which must fail instead of reopening the stream.
        failures.clear();
        successor.addEpoch(2, List.of(encodeOutbox(List.of("next"))));
        successor.completeCheckpoint(2);
        cluster.runFor(SETTLE_TIME);
        assertSingleFailure(false, "fenced");
        assertThat(destination.getRecords(0)).isEqualTo(expectedRecords.get(0));
    }

    @Test
    void failsFatallyIfStreamIsAheadOfTheParentCheckpoint() {
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 1, 0);
        addEpoch(publisher, 0, 2, 1, 0);
        publisher.completeCheckpoint(2);
        cluster.runFor(SETTLE_TIME);
        startSingleWorker(2, new CheckpointId(1, 1));

        assertSingleFailure(true, "lost part of their log");
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 0", "2, 1, 0", "3, 0, 3", "1, 0, 3", "2, 0, 4"})
    void keepsFailingAtEachAttemptIfStateIsOlderThanOutput(long epoch, long recordIndex, int streamCount) {
        startFirstAttempt();
        destination.progressByStream.put(1, new StreamProgress(3, epoch, recordIndex, streamCount).encodeProgress());

        for (int attempt = 2; attempt < 6; attempt++) {
            failures.clear();
            assertThat(startSingleWorker(attempt, new CheckpointId(1, 1)).isTakeoverComplete())
                    .isFalse();
            assertSingleFailure(true, "lost part of their log");
        }
    }

    @ParameterizedTest
    @CsvSource({"SHARED, false", "NONE, true"})
    void startsAfterRestoreOfItsFirstSavepointOnlyWithOtherOutput(StreamSnapshot.Overlap overlap, boolean starts) {
        var imported = new CheckpointId(1, 1);
        new OutputSuccession(destination, "instance", imported, 0).findRepeatedOutput(new UUID(0, 1).toString(), true);
        destination.overlap = overlap;
        var takeover = new ControlMessage.Takeover(1, List.of(), 1, List.of());
        Publisher publisher =
                createPublisher(TestAssignments.createAssignment(3, imported, 1, 2, takeover), 0, destination);
        publisher.start();
        cluster.runFor(SETTLE_TIME);

        assertThat(publisher.isTakeoverComplete()).isEqualTo(starts);
        if (!starts) {
            assertSingleFailure(true, "restored from a savepoint");
        }
    }

    /** The savepoint has epoch 1, and epoch 2 is unpublished. With {@code parentEpoch} 0, the job's data is older than the savepoint. */
    @ParameterizedTest
    @CsvSource({"true, 2, ''", "false, 2, restored from a savepoint", "true, 0, is at attempt=1 epoch=2"})
    void continuesRetiredStreamsOnlyAfterRestoreWasDiscarded(
            boolean isDiscarded, long parentEpoch, String expectedFailure) {
        List<Publisher> publishers = startFirstAttempt();
        for (int index = 0; index < STREAM_COUNT; index++) {
            addEpoch(publishers.get(index), index, 1, 1, 0);
            addEpoch(publishers.get(index), index, 2, index == 1 ? 0 : 1, 0);
            publishers.get(index).completeCheckpoint(1);
        }
        cluster.runFor(SETTLE_TIME);
        String restoreId = new UUID(0, 1).toString();
        assertThat(new OutputSuccession(destination, "instance", new CheckpointId(1, 1), STREAM_COUNT)
                        .findRepeatedOutput(restoreId, true))
                .isNull();
        discardedIds = List.of(isDiscarded ? restoreId : new UUID(0, 2).toString());
        destination.claimCount = 0;

        Publisher successor = startSingleWorker(2, new CheckpointId(1, parentEpoch));

        assertThat(successor.isTakeoverComplete()).isEqualTo(expectedFailure.isEmpty());
        assertThat(destination.claimCount).isEqualTo(isDiscarded ? 1 : 0);
        for (int index = 0; index < STREAM_COUNT; index++) {
            int attempt = StreamProgress.decodeProgress(destination.progressByStream.get(index))
                    .attempt();
            assertThat(attempt == StreamProgress.RETIRED_ATTEMPT).isEqualTo(!expectedFailure.isEmpty());
            assertThat(destination.getRecords(index))
                    .isEqualTo(
                            expectedFailure.isEmpty()
                                    ? expectedRecords.get(index)
                                    : expectedRecords.get(index).subList(0, 1));
        }
        if (!expectedFailure.isEmpty()) {
            assertThat(failures.get(0).message()).contains(expectedFailure);
        }
    }

    @Test
    void continuesAfterOtherClusterHasRecordedDiscardOfItsRestore() {
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 1, 0);
        publisher.completeCheckpoint(1);
        cluster.runFor(SETTLE_TIME);
        var succession = new OutputSuccession(destination, "instance", new CheckpointId(1, 1), STREAM_COUNT);
        String laterRestoreId = new UUID(0, 2).toString();
        assertThat(succession.findRepeatedOutput(FakeDestination.UNSTARTED_ID, true))
                .isNull();
        assertThat(succession.findRepeatedOutput(laterRestoreId, false)).contains("already continued");

        DiscardedImports.recordDiscard(destination, FakeDestination.UNSTARTED_ID);

        assertThat(succession.findRepeatedOutput(laterRestoreId, false)).isNull();
        assertThat(startSingleWorker(2, new CheckpointId(1, 1)).isTakeoverComplete())
                .isTrue();
        assertThat(destination.getAllRecords()).containsExactly("1/0/0");
    }

    @ParameterizedTest(name = "earlierClaimant={0}")
    @CsvSource({"repeated, true", "other, false"})
    void ignoresOnlyClaimOfImportThatOtherClusterHasDiscarded(String earlierClaimant, boolean starts) {
        destination.claims.add(new TargetClaim("topic 'scores'", earlierClaimant));
        destination.claims.add(new TargetClaim("topic 'scores'", FakeDestination.UNSTARTED_ID));
        DiscardedImports.recordDiscard(destination, FakeDestination.UNSTARTED_ID);

        assertThat(startSingleWorker(1, CheckpointId.INITIAL).isTakeoverComplete())
                .isEqualTo(starts);
        if (!starts) {
            assertSingleFailure(true, "worker.repeat-output-of=other");
        }
    }

    @Test
    void startsAfterRestoreOfItsFirstSavepointWasDiscarded() {
        var imported = new CheckpointId(1, 1);
        String restoreId = new UUID(0, 1).toString();
        new OutputSuccession(destination, "instance", imported, 0).findRepeatedOutput(restoreId, true);
        var takeover = new ControlMessage.Takeover(
                1, List.of(), 1, List.of(), List.of(restoreId), 0, List.of(), AttemptRole.WORKERS);
        Publisher publisher =
                createPublisher(TestAssignments.createAssignment(3, imported, 1, 2, takeover), 0, destination);
        publisher.start();
        cluster.runFor(SETTLE_TIME);

        assertThat(publisher.isTakeoverComplete()).isTrue();
    }

    @ParameterizedTest(name = "claimants={0}")
    @CsvSource({"other, false", "repeated other, false", "other discarded, false", "other repeated discarded, true"})
    void startsOnlyIfItMayRepeatOutputOfLastClaimant(String claimants, boolean starts) {
        Arrays.stream(claimants.split(" ", -1))
                .forEach(id -> destination.claims.add(new TargetClaim("topic 'scores'", id)));
        discardedIds = List.of("discarded");

        assertThat(startSingleWorker(1, CheckpointId.INITIAL).isTakeoverComplete())
                .isEqualTo(starts);

        if (!starts) {
            assertSingleFailure(true, "worker.repeat-output-of=other");
            assertThat(destination.progressByStream).isEmpty();
        }
    }

    @Test
    void republishesNoStreamToTargetOfOtherInstance() {
        List<Publisher> publishers = startFirstAttempt();
        IntStream.range(0, STREAM_COUNT).forEach(index -> addEpoch(publishers.get(index), index, 1, 1, 1));
        destination.claims.add(new TargetClaim("topic 'scores'", "other"));

        startWithDestinations(2, new CheckpointId(1, 1), 0, destination);

        assertThat(destination.getAllRecords()).isEmpty();
        assertThat(failures).hasSize(STREAM_COUNT).allMatch(Failure::isFatal);
    }

    @Test
    void claimsNoLaterDestinationAfterItHasLostOne() {
        var later = new FakeDestination();
        later.systemId = "b";
        destination.systemId = "a";
        destination.claims.add(new TargetClaim("topic 'scores'", "other"));

        startWithDestinations(1, CheckpointId.INITIAL, 0, later, destination);

        assertThat(later.claimCount).isZero();
    }

    @Test
    void cutsPublicationsAndTakeoversAtWritersLimit() {
        destination.maxPublicationBytes = 1;
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 2, 1);
        addEpoch(publisher, 0, 2, 2, 2);
        publisher.completeCheckpoint(1);
        cluster.runFor(SETTLE_TIME);
        assertThat(destination.transactionCount).isEqualTo(STREAM_COUNT + 3);

        startSingleWorker(2, new CheckpointId(1, 2));
        assertThat(destination.transactionCount).isEqualTo(STREAM_COUNT + 3 + 4 + 1);
        assertThat(destination.getRecords(0)).isEqualTo(expectedRecords.get(0));
    }

    @Test
    void readsProgressOfVersion1() {
        var bytes = ByteBuffer.allocate(25).put((byte) 1).putInt(3).putLong(40).putLong(5);
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.position());

        assertThat(StreamProgress.decodeProgress(
                        bytes.putInt((int) checksum.getValue()).array()))
                .isEqualTo(new StreamProgress(3, 40, 5));
    }

    @Test
    void failsFatallyIfProgressIsMissing() {
        startFirstAttempt();
        destination.progressByStream.remove(1);
        startSingleWorker(2, new CheckpointId(1, 1));

        assertSingleFailure(true, "stream 1 has no progress record");
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void failsFatallyOnlyIfProgressOfDeletedOutputIsLost(boolean isLost, boolean isPositionCurrent) {
        Publisher publisher = startFirstAttempt().get(0);
        byte[] startMarker = destination.progressByStream.get(0);
        addEpoch(publisher, 0, 1, 1, 0);
        addEpoch(publisher, 0, 2, 0, 0);
        StreamPosition earlierPosition = publisher.getStreamPosition();
        publisher.completeCheckpoint(2);
        cluster.runFor(SETTLE_TIME);
        addEpoch(publisher, 0, 3, 1, 0);
        streamPositions = List.of(isPositionCurrent ? publisher.getStreamPosition() : earlierPosition);
        if (isLost) {
            destination.progressByStream.put(0, startMarker);
        }

        Publisher successor = createPublishers(2, new CheckpointId(1, 2), 1, 2).get(0);
        successor.start();
        cluster.runFor(SETTLE_TIME);
        assertThat(successor.isTakeoverComplete()).isEqualTo(!isLost);
        if (isLost) {
            assertSingleFailure(true, "lost acknowledged writes");
        }
    }

    /** The epochs 1 and 4 have output, and the coordinators know of the publications through {@code publishedEpoch}. */
    @ParameterizedTest
    @CsvSource({"1, 1, 3, false", "1, 2, 3, true", "1, 4, 3, true", "1, 1, 0, true", "1, 2, 4, false", "2, 5, 3, false"
    })
    void offersReplayOnlyOfOutputThatIsNotCountedAsPublished(
            int attempt, long epoch, long publishedEpoch, boolean isReplayable) {
        Publisher publisher = startFirstAttempt().get(0);
        for (int index = 1; index <= 4; index++) {
            addEpoch(publisher, 0, index, index == 1 || index == 4 ? 1 : 0, 0);
        }
        publisher.completeCheckpoint(3);
        cluster.runFor(SETTLE_TIME);
        streamPositions = List.of(publisher.getStreamPosition());

        createPublishers(2, new CheckpointId(1, 4), 1, publishedEpoch).get(0).start();
        cluster.runFor(SETTLE_TIME);

        byte[] progress = new StreamProgress(attempt, epoch, 0).encodeProgress();
        assertThat(destination.replayChecksByStream.get(0).test(progress)).isEqualTo(isReplayable);
    }

    @Test
    void keepsOutboxesUntilDeferredProgressIsStoredAndEndsDeferralAtStop() {
        destination.defersProgress = true;
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 1, 0);
        publisher.completeCheckpoint(1);
        cluster.runUntil(() -> publisher.getVisibleEpoch() == 1, SETTLE_TIME);
        assertThat(publisher.getPublishedEpoch()).isZero();
        cluster.runUntil(() -> publisher.getPublishedEpoch() == 1, SETTLE_TIME);
        assertThat(StreamProgress.decodeProgress(destination.progressByStream.get(0))
                        .epoch())
                .isEqualTo(2);
        assertThat(destination.deferredStreams).contains(0);

        publisher.setStopping(true);
        addEpoch(publisher, 0, 2, 0, 0);
        publisher.completeCheckpoint(2);
        assertThat(publisher.getPublishedEpoch()).isEqualTo(1);
        cluster.runUntil(() -> publisher.getPublishedEpoch() == 2, Duration.ofMillis(100));
        assertThat(destination.deferredStreams).doesNotContain(0);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 2", "2, 1, 3", "3, 3, 3"})
    void countsOverlappingPublicationsAsVisibleOnlyWhenWriterSaysSo(
            int failingCall, long visibleEpoch, int recordCount) {
        destination.defersProgress = true;
        destination.returnsEarly = true;
        Publisher publisher = startFirstAttempt().get(0);
        LongStream.rangeClosed(1, 3).forEach(epoch -> addEpoch(publisher, 0, epoch, 1, 0));
        publisher.completeCheckpoint(1);
        cluster.runUntil(() -> publisher.getVisibleEpoch() == 1, SETTLE_TIME);
        destination.unansweredTransactionNumber = destination.transactionCount + failingCall;

        publisher.completeCheckpoint(2);
        publisher.completeCheckpoint(3);
        cluster.runFor(SETTLE_TIME);

        assertThat(publisher.getVisibleEpoch()).isEqualTo(visibleEpoch);
        assertThat(destination.getRecords(0)).hasSize(recordCount);
    }

    @Test
    void endsDeferralWhenOutputPauses() {
        destination.defersProgress = true;
        Publisher publisher = startFirstAttempt().get(0);
        addEpoch(publisher, 0, 1, 1, 0);
        publisher.completeCheckpoint(1);
        cluster.runUntil(() -> destination.deferredStreams.contains(0), SETTLE_TIME);
        cluster.runFor(SETTLE_TIME);
        assertThat(destination.deferredStreams).isEmpty();
    }

    @Test
    void failsFatallyIfProgressIsCorrupt() {
        startFirstAttempt();
        destination.progressByStream.get(1)[6] ^= 1;
        startSingleWorker(2, new CheckpointId(1, 1));

        assertSingleFailure(true, "corrupt");
    }

    @Test
    void advancesPublishedEpochOfJobWithoutSinks() {
        Publisher publisher = createPublisher(createAssignment(2, new CheckpointId(1, 5), 1, 2), 0, null);
        publisher.start();
        cluster.runUntil(publisher::isTakeoverComplete, SETTLE_TIME);
        publisher.addEpoch(6, List.of(new byte[0]));
        publisher.completeCheckpoint(6);

        assertThat(publisher.getPublishedEpoch()).isEqualTo(6);
    }

    @Test
    void failsFatallyIfSinksWereRemovedWithUnpublishedOutput() {
        addEpoch(startFirstAttempt().get(0), 0, 1, 1, 0);
        createPublisher(createAssignment(2, new CheckpointId(1, 1), 1, 0), 0, null)
                .start();
        cluster.runFor(SETTLE_TIME);

        assertSingleFailure(true, "no sink");
    }

    @Test
    void rollsArchiveBySizeTimeBudgetAndStopWithoutDelayingOtherDestination() {
        FakeDestination archive = createArchive();
        Publisher publisher = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, archive);
        commitTaggedEpoch(publisher, 1, "\0score", "\1a");
        assertThat(destination.getRecords(0)).containsExactly("score");
        assertThat(archive.getRecords(0)).isEmpty();
        assertThat(List.of(publisher.getVisibleEpoch(), publisher.getPublishedEpoch()))
                .containsExactly(1L, 0L);

        commitTaggedEpoch(publisher, 2, "\1nine-byte");
        assertThat(archive.getRecords(0)).containsExactly("a", "nine-byte");
        assertThat(archive.transactionCount).isEqualTo(STREAM_COUNT + 1);

        commitTaggedEpoch(publisher, 3, "\1time");
        assertThat(publisher.getPublishedEpoch()).isEqualTo(2);
        cluster.runFor(RollingPolicy.MAX_DELAY);
        assertThat(publisher.getPublishedEpoch()).isEqualTo(3);

        commitTaggedEpoch(publisher, 4, "\1budget", "\0" + "x".repeat(100));
        assertThat(publisher.getPublishedEpoch()).isEqualTo(4);

        commitTaggedEpoch(publisher, 5, "\1stop");
        publisher.setStopping(true);
        cluster.runFor(SETTLE_TIME);
        assertThat(archive.getRecords(0)).containsExactly("a", "nine-byte", "time", "budget", "stop");
        assertThat(publisher.getUnpublishedBytes()).isZero();
    }

    @Test
    void finishesEachDestinationFromItsOwnProgressAfterTheirOrderChanges() {
        FakeDestination archive = createArchive();
        Publisher first = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, archive);
        commitTaggedEpoch(first, 1, "\0a", "\1b");
        first.close();
        commitTaggedEpoch(first, 2, "\1c", "\0d");

        Publisher second = startWithDestinations(2, new CheckpointId(1, 2), 0, archive, destination);
        commitTaggedEpoch(second, 3, "\0ten-bytes.", "\1e");
        assertThat(destination.getRecords(0)).containsExactly("a", "d", "e");
        assertThat(archive.getRecords(0)).containsExactly("b", "c", "ten-bytes.");
    }

    @Test
    void publishesToOtherDestinationWhileOneFails() {
        var remote = new FakeDestination();
        Publisher publisher = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, remote);
        remote.failure = new IllegalStateException("The broker is down");
        LongStream.rangeClosed(1, 9).forEach(epoch -> commitTaggedEpoch(publisher, epoch, "\0" + epoch, "\1" + epoch));

        assertThat(failures).isEmpty();
        assertThat(destination.getRecords(0)).hasSize(9);
        assertThat(publisher.getPublishedEpoch()).isZero();
        assertThat(publisher.getUnpublishedBytes()).isEqualTo(9 * 6);
        assertThat(publisher.describeOutage()).contains("output stream 0");

        remote.failure = null;
        LongStream.rangeClosed(10, 12)
                .forEach(epoch -> commitTaggedEpoch(publisher, epoch, "\0" + epoch, "\1" + epoch));
        assertThat(remote.getRecords(0)).hasSize(12).isEqualTo(destination.getRecords(0));
        assertThat(publisher.getPublishedEpoch()).isEqualTo(12);
        assertThat(publisher.getUnpublishedBytes()).isZero();
        assertThat(publisher.describeOutage()).isEmpty();
        assertThat(remote.openWriterCount).isEqualTo(STREAM_COUNT);
    }

    /** Epoch 1 takes two transactions. The second failure hits a repeated one, the start marker or a later one. */
    @ParameterizedTest
    @CsvSource({"1, 9", "2, 9", "1, 2", "1, 3", "1, 4", "1, 5"})
    void publishesOnceAfterUnansweredCommitsOfOneDestination(int firstNumber, int secondNumber) {
        var remote = new FakeDestination();
        Publisher publisher = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, remote);
        remote.unansweredTransactionNumber = STREAM_COUNT + firstNumber;
        commitTaggedEpoch(publisher, 1, "\1" + "a".repeat(50), "\1b");
        remote.unansweredTransactionNumber = STREAM_COUNT + secondNumber;
        LongStream.rangeClosed(2, 8).forEach(epoch -> commitTaggedEpoch(publisher, epoch, "\1" + epoch));
        LongStream.rangeClosed(9, 10).forEach(epoch -> commitTaggedEpoch(publisher, epoch));

        assertThat(failures).isEmpty();
        assertThat(remote.getRecords(0)).containsExactly("a".repeat(50), "b", "2", "3", "4", "5", "6", "7", "8");
        assertThat(publisher.getPublishedEpoch()).isEqualTo(10);
    }

    @Test
    void readsReopenedStreamOnlyAfterCompletionOfLaterEpoch() {
        var remote = new FakeDestination();
        Publisher publisher = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, remote);
        remote.unansweredTransactionNumber = STREAM_COUNT + 1;
        remote.calls.clear();
        commitTaggedEpoch(publisher, 1, "\1a");
        assertThat(remote.calls).isEmpty();

        publisher.addEpoch(2, List.of());
        publisher.addEpoch(3, List.of());
        publisher.completeCheckpoint(2);
        cluster.runFor(Duration.ofSeconds(1));
        publisher.completeCheckpoint(3);
        cluster.runFor(SETTLE_TIME);
        assertThat(remote.calls).containsExactly("open");
        assertSingleFailure(false, "output stream 0");
    }

    @ParameterizedTest
    @CsvSource({"2, 3", "1, 1", "1, 9"})
    void endsAttemptIfReopenedStreamHasUnexpectedProgress(int attempt, long epoch) {
        var remote = new FakeDestination();
        Publisher publisher = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, remote);
        commitTaggedEpoch(publisher, 1, "\1a");
        remote.unansweredTransactionNumber = remote.transactionCount + 1;
        commitTaggedEpoch(publisher, 2, "\1b");
        remote.progressByStream.put(
                0, new StreamProgress(attempt, epoch, 0, 0, new DestinationTag(1, 2)).encodeProgress());
        commitTaggedEpoch(publisher, 3, "\1c");
        commitTaggedEpoch(publisher, 4, "\1d");

        assertSingleFailure(false, "output stream 0");
        assertThat(remote.getRecords(0)).containsExactly("a", "b");
    }

    @Test
    void endsAttemptIfJobStopsBeforeReopening() {
        var remote = new FakeDestination();
        Publisher publisher = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, remote);
        remote.failure = new IllegalStateException("The broker is down");
        commitTaggedEpoch(publisher, 1, "\1a");
        assertThat(failures).isEmpty();

        publisher.setStopping(true);
        assertSingleFailure(false, "output stream 0");
    }

    @KnownIssue("endpoints-12: a new attempt publishes nothing before its takeover has finished in each destination.")
    @Test
    void failsToPublishWhileTakeoverOfOtherDestinationIsSlow() {
        FakeDestination archive = createArchive();
        Publisher first = startWithDestinations(1, CheckpointId.INITIAL, 0, destination, archive);
        commitTaggedEpoch(first, 1, "\0a", "\1b");
        first.close();
        // Only the archive needs the stored outbox of stream 0.
        storageNodes.forEach(
                storage -> storage.latency = random -> Duration.ofHours(1).toNanos());

        commitTaggedEpoch(startWithDestinations(2, new CheckpointId(1, 1), 0, destination, archive), 2, "\0c");

        assertThat(failures).isEmpty();
        assertThat(destination.getRecords(0)).startsWith("a");
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(destination.getRecords(0)).containsExactly("a", "c"));
    }

    @Test
    void permitsRemovalOfDestinationOnlyAfterItsOutputIsPublished() {
        FakeDestination archive = createArchive();
        commitTaggedEpoch(startWithDestinations(1, CheckpointId.INITIAL, 0, destination, archive), 1, "\1a");
        startSingleWorker(2, new CheckpointId(1, 1));
        assertSingleFailure(true, "1 of its former 2 destinations");

        assertThat(startWithDestinations(3, new CheckpointId(1, 1), 1, destination)
                        .isTakeoverComplete())
                .isTrue();
    }

    @Test
    void refusesAddedDestinationWithoutChangingTheFormerOne() {
        addEpoch(startFirstAttempt().get(0), 0, 1, 1, 0);
        startWithDestinations(2, new CheckpointId(1, 1), 0, destination, createArchive());
        assertThat(failures).hasSize(STREAM_COUNT).allMatch(failure -> failure.message()
                .contains("To add a destination"));

        startSingleWorker(3, new CheckpointId(1, 1));
        assertThat(destination.getRecords(0)).containsExactly("1/0/0");
    }

    private static FakeDestination createArchive() {
        var archive = new FakeDestination();
        archive.rollingPolicy = new RollingPolicy(10, RollingPolicy.MAX_DELAY);
        return archive;
    }

    /** Starts all workers, and returns the first. */
    private Publisher startWithDestinations(
            int attempt, CheckpointId parent, long publishedEpoch, Destination... destinations) {
        ControlMessage.Assignment assignment = createAssignment(attempt, parent, STREAM_COUNT, publishedEpoch);
        List<Publisher> publishers = IntStream.range(0, STREAM_COUNT)
                .mapToObj(workerIndex -> createPublisherForAll(assignment, workerIndex, List.of(destinations)))
                .toList();
        publishers.forEach(Publisher::start);
        cluster.runFor(SETTLE_TIME);
        return publishers.get(0);
    }

    /** The first character of each record is the index of its destination. */
    private void commitTaggedEpoch(Publisher publisher, long epoch, String... records) {
        byte[] outbox = encodeOutbox(List.of(records));
        storageNodes.forEach(storage -> storage.getOutboxes(0).put(epoch, OutboxCodec.encodeOutbox(outbox)));
        publisher.addEpoch(epoch, List.of(outbox));
        publisher.completeCheckpoint(epoch);
        cluster.runFor(Duration.ofSeconds(5));
    }

    private void assertSingleFailure(boolean isFatal, String expectedText) {
        assertThat(failures).hasSize(1);
        assertThat(failures.get(0).isFatal()).isEqualTo(isFatal);
        assertThat(failures.get(0).message()).contains(expectedText);
    }

    /** Gives the publisher and the storage nodes one epoch, with a record count for each of the stream's tasks. */
    private void addEpoch(Publisher publisher, int streamIndex, long epoch, int... recordCounts) {
        List<byte[]> outboxes = new ArrayList<>();
        for (int shard : OUTBOX_SHARDS.get(streamIndex)) {
            List<String> records = IntStream.range(0, recordCounts[outboxes.size()])
                    .mapToObj(index -> epoch + "/" + shard + "/" + index)
                    .toList();
            expectedRecords.get(streamIndex).addAll(records);
            outboxes.add(encodeOutbox(records));
            storageNodes.forEach(
                    storage -> storage.getOutboxes(shard).put(epoch, OutboxCodec.encodeOutbox(encodeOutbox(records))));
        }
        publisher.addEpoch(epoch, outboxes);
    }

    private static byte[] encodeOutbox(List<String> records) {
        ByteWriter outbox = new ByteWriter();
        records.forEach(outbox::writeString);
        return outbox.toByteArray();
    }

    private List<Publisher> startFirstAttempt() {
        List<Publisher> publishers = createPublishers(1, CheckpointId.INITIAL, STREAM_COUNT, 0);
        publishers.forEach(Publisher::start);
        cluster.runUntil(() -> publishers.stream().allMatch(Publisher::isTakeoverComplete), SETTLE_TIME);
        return publishers;
    }

    private Publisher startSingleWorker(int attempt, CheckpointId parent) {
        Publisher publisher = createPublishers(attempt, parent, 1, 0).get(0);
        publisher.start();
        cluster.runFor(SETTLE_TIME);
        return publisher;
    }

    private List<Publisher> createPublishers(int attempt, CheckpointId parent, int workerCount, long publishedEpoch) {
        ControlMessage.Assignment assignment = createAssignment(attempt, parent, workerCount, publishedEpoch);
        return IntStream.range(0, workerCount)
                .mapToObj(workerIndex -> createPublisher(assignment, workerIndex, destination))
                .toList();
    }

    private ControlMessage.Assignment createAssignment(
            int attempt, CheckpointId parent, int workerCount, long publishedEpoch) {
        var takeover = new ControlMessage.Takeover(
                STREAM_COUNT,
                attempt == 1 ? List.of() : OUTBOX_SHARDS,
                publishedEpoch,
                streamPositions,
                discardedIds,
                0,
                List.of(),
                AttemptRole.WORKERS);
        return TestAssignments.createAssignment(attempt, parent, workerCount, 2, takeover);
    }

    private Publisher createPublisher(
            ControlMessage.Assignment assignment, int workerIndex, @Nullable Destination jobDestination) {
        return createPublisherForAll(
                assignment, workerIndex, jobDestination == null ? List.of() : List.of(jobDestination));
    }

    private Publisher createPublisherForAll(
            ControlMessage.Assignment assignment, int workerIndex, List<Destination> destinations) {
        SimulatedNode node = cluster.startNode("process-" + processCount++);
        var client = new StorageMessage.Client(1, assignment.attempt(), -1);
        var pageReader = new PageReader(
                new ClientContext(node.getMainLoop(), node.getTransport(), client, ClientSettings.DEFAULT),
                assignment.placement());
        node.getTransport().setHandler((senderName, message) -> pageReader.handleResponse((StorageMessage) message));
        return new Publisher(
                node, "job", assignment, workerIndex, destinations, pageReader, SETTINGS, new Publisher.Listener() {
                    @Override
                    public void handlePublisherProgress() {}

                    @Override
                    public void handleFailure(Failure failure) {
                        failures.add(failure);
                    }
                });
    }
}
