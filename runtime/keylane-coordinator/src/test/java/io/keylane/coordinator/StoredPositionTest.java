package io.keylane.coordinator;

import static io.keylane.coordinator.ScriptedWorker.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.leader.checkpoint.PinLeases;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.protocol.DeclaredSource.PartitionRange;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The positions at which a new version of a job continues. */
final class StoredPositionTest {
    private static final String ADDED = "added";
    private static final long OLDEST_OFFSET = 3;
    private static final long LATEST_OFFSET = 100;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 3);
    private int versionCount;

    @Test
    void reopensOnlyEndedPartitionsWhoseEndIsRaised() {
        startVersion(worker -> worker.hasInputEnded = true);
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone, 5000);
        List<SourcePosition> ended = cluster.getJob().recoveryPoint().positions();
        assertThat(ended).allMatch(SourcePosition::hasEnded);

        ScriptedWorker next = startVersion(worker -> worker.ranges = Map.of(
                SOURCE,
                List.of(
                        new PartitionRange(0, new OffsetRange(0, OffsetRange.NO_END)),
                        new PartitionRange(1, new OffsetRange(0, ended.get(1).offset() + 1)),
                        new PartitionRange(2, new OffsetRange(0, ended.get(2).offset())))));

        assertThat(listPositions(next, SOURCE)).map(SourcePosition::hasEnded).containsExactly(false, false, true, true);
        assertThat(listPositions(next, SOURCE))
                .map(SourcePosition::offset)
                .isEqualTo(ended.stream().map(SourcePosition::offset).toList());
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void refusesForgottenPartitionOfNewJobAndOfNewVersion() {
        assertThat(startVersion(omitEnd(3)).refusal).contains("lack partition=3");
        assertThat(startVersion(worker -> {}).refusal).isNull();

        assertThat(startVersion(omitEnd(3)).refusal).contains("lack partition=3");
        assertThat(startVersion(addPartition().andThen(omitEnd(4))).refusal).contains("lack partition=4");
    }

    @Test
    void refusesForgottenPartitionOfNewVersionBehindWrapperThatDropsRanges() {
        startVersion(worker -> {});

        ScriptedWorker next = startVersion(wrapLastPartition(PartitionOffset.UNDECLARED_END_OFFSET));

        assertThat(next.refusal).contains("lack partition=3");
    }

    @Test
    void refusesForgottenPartitionOfHistoryUntilJobHasLivePositions() {
        Consumer<ScriptedWorker> withholdStart = addLivePartition(4, PartitionOffset.UNDECLARED_END_OFFSET);
        assertThat(startVersion(withholdStart).refusal).contains("history of source='%s' lack".formatted(SOURCE));
        assertThat(startVersion(worker -> {}).refusal).isNull();
        assertThat(startVersion(withholdStart).refusal).contains("history of source='%s' lack".formatted(SOURCE));
        assertThat(startVersion(addLivePartition(4, 0)).refusal).isNull();

        ScriptedWorker restarted =
                startVersion(withholdStart.andThen(addLivePartition(5, PartitionOffset.UNDECLARED_END_OFFSET)));

        assertThat(restarted.refusal).isNull();
    }

    @Test
    void refusesNewVersionThatForgetsEndedPartition() {
        startVersion(worker -> worker.hasInputEnded = true);
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone, 5000);
        assertThat(cluster.getJob().recoveryPoint().positions()).allMatch(SourcePosition::hasEnded);

        assertThat(startVersion(omitEnd(3)).refusal).contains("lack partition=3");
    }

    @Test
    void admitsRestartedWorkerOfBoundedSourceAfterAddition() {
        String fingerprint = startVersion(worker -> {}).graphFingerprint;

        ScriptedWorker restarted = startVersion(
                addPartition().andThen(omitEnd(4)).andThen(worker -> worker.graphFingerprint = fingerprint));

        assertThat(restarted.refusal).isNull();
        assertThat(listPositions(restarted, SOURCE)).hasSize(5);
    }

    @Test
    void admitsReleasedVersionOfBoundedSourceAfterAddition() {
        String fingerprint = startVersion(worker -> {}).graphFingerprint;

        ScriptedWorker upgraded = startVersion(
                addPartition().andThen(omitEnd(4)).andThen(worker -> worker.releasedGraphFingerprint = fingerprint));

        assertThat(upgraded.refusal).isNull();
    }

    @Test
    void continuesBoundedSourceWithAddedPartitionAfterSkip() {
        String fingerprint = startVersion(worker -> {}).graphFingerprint;
        startVersion(addPartition().andThen(omitEnd(4)).andThen(worker -> {
            worker.graphFingerprint = fingerprint;
            worker.isAcknowledging = false;
        }));

        skipRecord(SOURCE, 1_000_000);
        cluster.runForMillis(1000);

        assertThat(cluster.getJob().lifecycle().failure()).isNull();
        assertThat(cluster.getJob().attempt().workers()).hasSize(1);
    }

    @ParameterizedTest(name = "raisesEnd={0}")
    @ValueSource(booleans = {true, false})
    void refusesFurtherInputOfFinishedOperatorThatDropsLateRecords(boolean raisesEnd) {
        Consumer<ScriptedWorker> declareWindow = worker -> {
            worker.schemas = List.of(new StateSchema("window", "", StateSchema.Kind.TIMERS, "string", "", ""));
            worker.droppingOperators = List.of("window");
            worker.hasInputEnded = true;
        };
        startVersion(declareWindow);
        assertThat(startVersion(declareWindow).refusal).isNull();

        ScriptedWorker next = startVersion(declareWindow.andThen(
                raisesEnd
                        ? worker -> worker.ranges =
                                Map.of(SOURCE, List.of(new PartitionRange(0, new OffsetRange(0, OffsetRange.NO_END))))
                        : addSource("topic", 1)));

        assertThat(next.refusal).contains("operator='window'", "import it with --lower-watermark");
    }

    @Test
    void continuesStoredSourceAsOrderedHistoryBeforeLiveStartOffset() {
        startVersion(worker -> worker.alignedSources = List.of());

        ScriptedWorker hybrid = startVersion(worker -> {
            worker.startPositions = Stream.concat(
                            worker.startPositions.stream(),
                            Stream.of(new SourcePosition(SOURCE, 4, "live", 500, Long.MIN_VALUE)))
                    .toList();
            worker.ranges = Map.of(SOURCE, List.of(new PartitionRange(4, new OffsetRange(500, OffsetRange.NO_END))));
            worker.possiblyMovedSources = List.of(SOURCE);
            worker.boundaries = Map.of(
                    SOURCE,
                    List.of(new PartitionBoundary(Collections.nCopies(4, PartitionBoundary.END_OF_PARTITION), 5)));
        });

        assertThat(listPositions(hybrid, SOURCE).get(4).offset()).isEqualTo(500);
        assertThat(hybrid.assignment.getAlignment(SOURCE).isMerged()).isTrue();
    }

    @ParameterizedTest(name = "isNewJob={0}")
    @ValueSource(booleans = {true, false})
    void appliesStartPositionOnlyToNewJob(boolean isNewJob) {
        if (!isNewJob) {
            startVersion(worker -> {});
        }
        assertThat(listPositions(startVersion(addSource("topic", 1)), ADDED))
                .map(SourcePosition::offset)
                .containsExactly(isNewJob ? LATEST_OFFSET : OLDEST_OFFSET);
    }

    @Test
    void refusesVersionWithoutSourceUntilOneHasConfirmedItsRemoval() {
        startVersion(addSource("topic", 1));
        assertThat(startVersion(worker -> {}).refusal).endsWith("worker.confirmed-removals=added");
        assertThat(startVersion(StoredPositionTest::confirmRemoval).refusal).isNull();

        skipRecord(SOURCE, 1_000_000);
        assertThat(ClusterState.fromBytes(cluster.log.getCommittedState().toBytes())
                        .findJob("job")
                        .recoveryPoint()
                        .positions())
                .filteredOn(SourcePosition::isRemoved)
                .map(SourcePosition::source)
                .containsExactly(ADDED);
        assertThat(startVersion(worker -> {}).assignment).isNotNull();

        assertThat(listPositions(startVersion(addSource("topic", 1)), ADDED))
                .singleElement()
                .matches(position -> position.offset() != OLDEST_OFFSET && !position.isRemoved());
        assertThat(startVersion(worker -> {}).refusal).endsWith("worker.confirmed-removals=added");
    }

    @Test
    void readsOtherInputUnderSourceNameOnlyAfterItsRemoval() {
        startVersion(addSource("topic", 2));
        startVersion(addSource("other-topic", 1).andThen(StoredPositionTest::confirmRemoval));
        assertThat(getFailureMessage()).contains("was replaced");

        startVersion(StoredPositionTest::confirmRemoval);
        startVersion(addSource("other-topic", 1));
        assertThat(getFailureMessage()).contains("was replaced").endsWith("worker.confirmed-removals=added");

        ScriptedWorker next = startVersion(addSource("other-topic", 1).andThen(StoredPositionTest::confirmRemoval));
        assertThat(listPositions(next, ADDED)).map(SourcePosition::offset).containsExactly(OLDEST_OFFSET);
        assertThat(cluster.getJob().recoveryPoint().positions())
                .noneMatch(position -> position.identity().equals("topic"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"topic", "other-topic"})
    void keepsSkipOnlyForItsInput(String nextIdentity) {
        startVersion(worker -> {});
        startVersion(addSource("topic", 1).andThen(worker -> worker.isAcknowledging = false));
        skipRecord(ADDED, OLDEST_OFFSET);

        assertThat(startVersion(addSource(nextIdentity, 1)).assignment.skippedRecords())
                .hasSize(nextIdentity.equals("topic") ? 1 : 0);
    }

    @Test
    void keepsSkipInRestore() {
        startVersion(worker -> {});
        skipRecord(SOURCE, 1_000_000);
        PinnedCheckpoint pin = PinLeases.describeCheckpoint(cluster.getJob());
        var plan = new ImportPlan(
                "restored",
                pin.keyGroupWatermarks().length,
                pin.positions(),
                pin.catalog(),
                true,
                pin.eventTime(),
                pin.formerPartitionCounts(),
                0,
                List.of(),
                pin.skippedRecords(),
                null);
        assertThat(cluster.runImport(plan, pin.keyGroupWatermarks()).status()).isEqualTo(EditStatus.FINISHED);

        List<SkippedRecord> skippedRecords =
                startVersion(worker -> {}).assignment.skippedRecords();

        assertThat(skippedRecords).extracting(SkippedRecord::offset).containsExactly(1_000_000L);
    }

    private void skipRecord(String source, long offset) {
        var response = cluster.getLeader().skipRecord(null, source, 0, offset);
        cluster.runUntil(response::isDone, 1000);
        assertThat(response).isCompleted();
    }

    private String getFailureMessage() {
        return Objects.requireNonNull(cluster.getJob().lifecycle().failure()).message();
    }

    private static void confirmRemoval(ScriptedWorker worker) {
        worker.schemas = List.of(worker.schemas.get(0), StateSchema.confirmRemoval(ADDED));
    }

    /** Adds a source that starts at the latest offsets. */
    private static Consumer<ScriptedWorker> addSource(String identity, int partitionCount) {
        return worker -> {
            worker.startPositions = Stream.concat(
                            worker.startPositions.stream(),
                            IntStream.range(0, partitionCount)
                                    .mapToObj(index ->
                                            new SourcePosition(ADDED, index, identity, LATEST_OFFSET, Long.MIN_VALUE)))
                    .toList();
            worker.ranges =
                    Map.of(ADDED, List.of(new PartitionRange(0, new OffsetRange(OLDEST_OFFSET, OffsetRange.NO_END))));
        };
    }

    private static Consumer<ScriptedWorker> addPartition() {
        return worker -> worker.startPositions = Stream.concat(
                        worker.startPositions.stream(),
                        Stream.of(new SourcePosition(
                                SOURCE, 4, worker.startPositions.get(0).identity(), 0, Long.MIN_VALUE)))
                .toList();
    }

    private static Consumer<ScriptedWorker> addLivePartition(int partition, long offset) {
        return worker -> worker.startPositions = Stream.concat(
                        worker.startPositions.stream(),
                        Stream.of(new SourcePosition(SOURCE, partition, "live", offset, Long.MIN_VALUE)))
                .toList();
    }

    /** Declares partition 3 as a wrapper does that creates it anew, with a constructor of release 0.4.0. */
    private static Consumer<ScriptedWorker> wrapLastPartition(long offset) {
        return worker -> {
            SourcePosition start = worker.startPositions.get(3);
            var wrapped = new PartitionOffset(3, start.identity(), offset);
            worker.startPositions = Stream.concat(
                            worker.startPositions.stream().limit(3),
                            Stream.of(new SourcePosition(SOURCE, 3, start.identity(), offset, start.watermark())))
                    .toList();
            worker.ranges = Map.of(
                    SOURCE,
                    Stream.ofNullable(wrapped.range())
                            .map(range -> new PartitionRange(3, range))
                            .toList());
        };
    }

    private static Consumer<ScriptedWorker> omitEnd(int partition) {
        return worker -> worker.ranges =
                Map.of(SOURCE, List.of(new PartitionRange(partition, new OffsetRange(0, OffsetRange.UNDECLARED_END))));
    }

    private static List<SourcePosition> listPositions(ScriptedWorker worker, String source) {
        return worker.assignment.partitions().stream()
                .map(AssignedPartition::position)
                .filter(position -> position.source().equals(source))
                .toList();
    }

    private ScriptedWorker startVersion(Consumer<ScriptedWorker> configureWorker) {
        ScriptedWorker worker = cluster.startWorker("worker-0");
        worker.graphFingerprint = "version-" + versionCount++;
        configureWorker.accept(worker);
        cluster.runForMillis(15_000);
        return worker;
    }
}
