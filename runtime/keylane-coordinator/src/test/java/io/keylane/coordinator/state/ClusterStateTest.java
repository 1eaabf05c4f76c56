package io.keylane.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.Timer;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.Change.StartAttempt;
import io.keylane.coordinator.state.StoredCheckpoint.Outcome;
import io.keylane.coordinator.state.StoredCheckpoint.SourceOffset;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.Failure;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ClusterStateTest {
    private static final NodeEndpoint NODE = new NodeEndpoint("node", "", 0);
    private static final CreateJob CREATION =
            new CreateJob("instance", new Placement(1, List.of(NODE), new int[6], List.of()));

    private static final Failure FAILURE = new Failure(false, "failure", "", -1, -1);
    private static final Lifecycle.FormerWorkers FORMER_WORKERS = new Lifecycle.FormerWorkers(new long[] {1}, true, 0);

    private final ClusterState state = new ClusterState();

    @BeforeEach
    void startJob() {
        assertThat(state.applyCommand(new Command("job", 0, CREATION))).isTrue();
        assertThat(applyChange(createStart(1))).isTrue();
    }

    @Test
    void ignoresStaleAndRepeatedCommands() {
        Command command = new Command("job", getJob().revision(), createCompletion(1, 1, 1, 0));
        Command competitor = new Command("job", getJob().revision(), createStart(2));
        assertThat(state.applyCommand(command)).isTrue();
        byte[] snapshot = state.toBytes();
        assertThat(List.of(command, competitor, new Command("job", 0, CREATION)))
                .noneMatch(state::applyCommand);
        assertThat(state.toBytes()).isEqualTo(snapshot);
    }

    @Test
    void refusesEachUseOfRecoveryPointUntilSealHasFinished() {
        startLaneCommits();
        List<Change> uses = List.of(
                createStart(3),
                new Change.StartEdit(1, List.of()),
                new Change.AddPin(),
                new Change.SkipRecord(new SkippedRecord("input", 0, 9, 0)),
                new Change.HaltJob(new Lifecycle.BackingOff(FAILURE, 1), List.of(), List.of()));
        assertThat(uses).noneMatch(this::applyChange);
        assertThat(applyChange(new Change.FinishSeal(null))).isFalse();

        assertThat(applyChange(new Change.StartSeal())).isTrue();
        assertThat(uses).noneMatch(this::applyChange);
        assertThat(applyChange(createCompletion(2, 2, 1, 0))).isFalse();
        assertThat(getJob().computeShardFences()).containsExactly(3, 3);

        assertThat(applyChange(new Change.FinishSeal(createCompletion(2, 5, 1, 0))))
                .isTrue();
        assertThat(applyChange(createCompletion(2, 6, 1, 0))).isFalse();
        assertThat(state.getHistory("job").findLastCompleted().identifier()).isEqualTo("2-5");
        assertThat(applyChange(createStart(3))).isTrue();
        assertThat(getJob().computeShardFences()).isEmpty();
    }

    @Test
    void refusesImportThatHasCheckedOnlyRecordedOutput() {
        startLaneCommits();
        String importName = ImportNames.toImportName("job");
        state.applyCommand(new Command(importName, 0, CREATION));
        var finish = new Command(
                importName,
                state.findJob(importName).revision(),
                new Change.FinishImport(
                        true,
                        StateCatalog.EMPTY,
                        List.of(),
                        new long[2],
                        null,
                        Map.of(),
                        0,
                        getJob().getCompleted(),
                        List.of(),
                        List.of(),
                        null,
                        null));

        assertThat(state.applyCommand(finish)).isFalse();

        applyChange(new Change.StartSeal());
        applyChange(new Change.FinishSeal(null));
        assertThat(state.applyCommand(finish)).isTrue();
    }

    private void startLaneCommits() {
        applyChange(new StartAttempt(
                createStart(2).attempt(), StateCatalog.EMPTY, List.of(), List.of(), true, false, true));
        assertThat(applyChange(createCompletion(2, 1, 1, 0))).isTrue();
    }

    private void registerSavepoint(SavepointLocation location, boolean isRegistered) {
        var change = new Change.RegisterSavepoint(location, isRegistered);
        assertThat(state.applyCommand(new Command("", state.getSavepoints().revision(), change)))
                .isTrue();
    }

    @Test
    void keepsSavepointOfEachJobUntilItsDirectoryHasAnother() {
        var original = new SavepointLocation("job", "host", "/monday", "instance", new CheckpointId(1, 5));
        var shadow = new SavepointLocation("shadow", "host", "/monday", "instance", new CheckpointId(1, 5));
        registerSavepoint(original, true);
        registerSavepoint(shadow, true);
        assertThat(state.getSavepoints().listLocations("job", null)).containsExactly(original);

        registerSavepoint(original, false);
        assertThat(state.getSavepoints().listLocations("job", "instance")).containsExactly(shadow);

        var next = new SavepointLocation("job", "host", "/monday", "instance", new CheckpointId(1, 9));
        registerSavepoint(next, true);
        assertThat(state.getSavepoints().locations()).containsExactly(next);
    }

    @Test
    void listsDiscardedImportsButNoDeletedJob() {
        String importName = ImportNames.toImportName("job");
        state.applyCommand(new Command(importName, 0, new CreateJob("first", CREATION.placement())));
        var replacement = new Change.ReplaceImport(new CreateJob("second", CREATION.placement()));
        for (Change change : List.of(replacement, new Change.DeleteJob())) {
            state.applyCommand(new Command(importName, state.findJob(importName).revision(), change));
        }
        assertThat(applyChange(new Change.DeleteJob())).isTrue();

        assertThat(ClusterState.fromBytes(state.toBytes()).listDiscardedInstanceIds())
                .containsExactly("first", "second");
    }

    @Test
    void keepsNodesOfDeletedJobInSnapshotAndBackup() {
        assertThat(applyChange(new Change.DeleteJob())).isTrue();
        ClusterState restored = new ClusterState();
        ClusterRecord backup = state.createClusterRecord().withIdentity(new ClusterRecord.LogIdentity(7, 1, 0));
        restored.applyCommand(new Command("", 0, new Change.MergeClusterRecord(backup)));

        assertThat(List.of(restored, ClusterState.fromBytes(state.toBytes())))
                .allMatch(copy -> copy.getStorageMembership().formerHolders().equals(List.of(NODE.name())));
    }

    @Test
    void refusesCheckpointsThatGoBackwards() {
        assertThat(applyChange(createCompletion(1, 5, 3, 0))).isTrue();
        assertThat(applyChange(createCompletion(1, 5, 3, 0))).isFalse();
        assertThat(applyChange(createCompletion(1, 6, 2, 0))).isFalse();
        assertThat(applyChange(createStart(2))).isTrue();
        assertThat(applyChange(createCompletion(1, 6, 3, 0))).isFalse();
    }

    @Test
    void neverLowersKeyGroupWatermarks() {
        applyChange(createCompletion(1, 1, 1, 500));
        applyChange(createStart(2));
        applyChange(createCompletion(2, 2, 1, 100));
        assertThat(getJob().recoveryPoint().keyGroupWatermarks()).containsExactly(500, 500);
    }

    @Test
    void restoresBoundedHistoryFromSnapshot() {
        for (int epoch = 1; epoch <= 5000; epoch++) {
            applyChange(createCompletion(1, epoch, 1, 0));
        }
        ClusterState restored = ClusterState.fromBytes(state.toBytes());
        assertThat(restored.findJob("job")).usingRecursiveComparison().isEqualTo(getJob());
        assertThat(restored.getHistory("job").listCheckpoints(null, Integer.MAX_VALUE))
                .hasSize(CheckpointHistory.MAX_CHECKPOINT_COUNT)
                .endsWith(state.getHistory("job").findLastCompleted());
    }

    @Test
    void keepsLastCompletedCheckpointThroughLongReplay() {
        applyChange(createCompletion(1, 1, 1, 0));

        fillHistory(epoch -> new StoredCheckpoint(
                "2-" + epoch, 2, epoch, Outcome.REPLAYED, 0, 0, 0, List.of(), "", 0, false, true, 0, false, false));

        assertThat(state.getHistory("job").listCheckpoints(null, Integer.MAX_VALUE))
                .hasSize(CheckpointHistory.MAX_CHECKPOINT_COUNT)
                .startsWith(state.getHistory("job").findLastCompleted());
    }

    @Test
    void restoresBoundedIncidentsFromSnapshot() {
        for (int index = 0; index < 200; index++) {
            applyChange(new Change.RecordIncident(
                    new StoredIncident("node", StoredIncident.Cause.LEADER_CHANGED, "", index, 0, -1)));
        }
        assertThat(ClusterState.fromBytes(state.toBytes()).getIncidents("job").incidents())
                .hasSize(IncidentHistory.MAX_INCIDENT_COUNT)
                .last()
                .matches(incident -> incident.epochMillis() == 199);
    }

    @Test
    void packsCheckpointIntoFewBytesPerPartition() {
        Random random = new Random(1);
        List<SourcePosition> positions = new ArrayList<>();
        for (int partition = 0; partition < 500; partition++) {
            positions.add(new SourcePosition(
                    "payments",
                    partition,
                    "topic-id",
                    (1L << 33) + random.nextInt(1 << 20),
                    (1L << 41) + random.nextInt(1000),
                    3));
        }
        positions.add(new SourcePosition("files", 0, "a", 0, Long.MIN_VALUE));
        positions.add(new SourcePosition("files", 1, "b", 7, Long.MIN_VALUE));
        positions.add(new SourcePosition("files", 2, "b", 0, Long.MAX_VALUE));
        positions.add(new SourcePosition("files", 4, "b", 9, 0));
        var command = new Command(
                "job",
                1,
                createCompletion(1, 1, 1, 0)
                        .withInput(
                                positions,
                                random.longs(500, 1L << 41, (1L << 41) + 50).toArray()));

        assertThat(command.toBytes()).hasSizeLessThan(4000);
        assertThat(Command.fromBytes(command.toBytes()))
                .usingRecursiveComparison()
                .isEqualTo(command);
        var ended = new SourcePosition("files", 1, "", 5, Timer.END_OF_INPUT_MILLIS, 0, 499L);
        List<SourcePosition> partlyEnded = List.of(new SourcePosition("files", 0, "", 5, 7), ended);
        assertThat(PositionRun.unpackPositions(PositionRun.packPositions(partlyEnded)))
                .isEqualTo(partlyEnded);
        assertThat(ended.lowerWatermark(300))
                .isEqualTo(new SourcePosition("files", 1, "", 5, Timer.END_OF_INPUT_MILLIS, 0, 300L));
        assertThat(PositionRun.class.getRecordComponents()).hasSameSizeAs(SourcePosition.class.getRecordComponents());
    }

    @Test
    void refusesUnknownFormatVersion() {
        byte[] snapshot = state.toBytes();
        snapshot[0] = 9;
        assertThatThrownBy(() -> ClusterState.fromBytes(snapshot)).hasMessageContaining("formatVersion=9");
    }

    private JobRecord getJob() {
        return state.findJob("job");
    }

    @Test
    void storesEachLifecycleState() {
        for (Lifecycle lifecycle : List.of(
                new Lifecycle.BackingOff(FAILURE, 1),
                new Lifecycle.StoppedByRequest(FORMER_WORKERS),
                new Lifecycle.StoppedForImport(),
                new Lifecycle.Failed(FAILURE, 2, FORMER_WORKERS),
                new Lifecycle.LogLost(FAILURE, 3))) {
            haltJob(lifecycle);
            assertThat(ClusterState.fromBytes(state.toBytes()).findJob("job").lifecycle())
                    .isInstanceOf(lifecycle.getClass())
                    .usingRecursiveComparison()
                    .isEqualTo(lifecycle);
        }
    }

    @Test
    void keepsFailureCountOnlyAfterBackOff() {
        haltJob(new Lifecycle.BackingOff(FAILURE, 2));
        applyChange(createStart(2));
        assertThat(getJob().lifecycle()).isEqualTo(new Lifecycle.Active(FAILURE, 2));
        haltJob(new Lifecycle.Failed(FAILURE, 3, FORMER_WORKERS));
        applyChange(createStart(3));
        assertThat(getJob().lifecycle()).isEqualTo(new Lifecycle.Active(null, 0));
    }

    @Test
    void acceptsOnlyRestorationOrDeletionAfterLogLoss() {
        JobRecord backup = getJob();
        haltJob(new Lifecycle.LogLost(FAILURE, 1));
        assertThat(List.of(createStart(2), new Change.AddPin(), new Change.ReplaceImport(CREATION)))
                .noneMatch(this::applyChange);
        assertThat(applyChange(new Change.RestoreJob(backup, null))).isTrue();
        assertThat(getJob().lifecycle().isActive()).isTrue();
        haltJob(new Lifecycle.LogLost(FAILURE, 1));
        assertThat(applyChange(new Change.DeleteJob())).isTrue();
    }

    @Test
    void restoresAllOutcomesOfJobWithManySourcesInOneCommand() {
        List<SourceOffset> offsets = IntStream.range(0, 120)
                .mapToObj(index -> new SourceOffset("payments.acquirer.authorizations.tenant-" + index, 0, 1L << 40))
                .toList();
        List<StoredCheckpoint> expectedOutcomes =
                fillHistory(epoch -> createOutcome(epoch, epoch % 1000 == 0 ? offsets.subList(1, 100) : offsets, ""));

        assertThat(restoreOutcomesFromBackup().equals(expectedOutcomes)).isTrue();
    }

    @Test
    void restoresNewestOutcomesIfAllExceedCommandSize() {
        List<StoredCheckpoint> outcomes = fillHistory(epoch -> createOutcome(epoch, List.of(), "r".repeat(5000)));

        assertThat(restoreOutcomesFromBackup())
                .extracting(StoredCheckpoint::epoch)
                .hasSizeGreaterThan(outcomes.size() / 4)
                .endsWith(outcomes.size() - 1L, (long) outcomes.size());
    }

    private List<StoredCheckpoint> fillHistory(IntFunction<StoredCheckpoint> outcomeFactory) {
        List<StoredCheckpoint> outcomes = IntStream.rangeClosed(1, CheckpointHistory.MAX_CHECKPOINT_COUNT)
                .mapToObj(outcomeFactory)
                .toList();
        outcomes.forEach(state.getHistory("job")::addSummary);
        return outcomes;
    }

    private static StoredCheckpoint createOutcome(long epoch, List<SourceOffset> offsets, String declineReason) {
        Outcome outcome = declineReason.isEmpty() ? Outcome.COMPLETED : Outcome.DECLINED;
        return new StoredCheckpoint(
                "1-" + epoch, 1, epoch, outcome, 0, 0, 0, offsets, declineReason, 0, false, false, 0, false, false);
    }

    /** Returns the outcomes that a log with only the job's creation has after the restoration. */
    private List<StoredCheckpoint> restoreOutcomesFromBackup() {
        var backup = new Change.RestoreJob(getJob(), StoredHistory.packHistory(state.getHistory("job")));
        Change restoration = JobRestoration.replayCommands(List.of(new Command("job", 0, backup)));
        ClusterState restoredState = new ClusterState();
        restoredState.applyCommand(new Command("job", 0, CREATION));
        byte[] command = new Command("job", restoredState.findJob("job").revision(), restoration).toBytes();
        assertThat(command.length).isLessThanOrEqualTo(ReplicatedLog.MAX_COMMAND_BYTES);
        assertThat(restoredState.applyCommand(Command.fromBytes(command))).isTrue();
        return restoredState.getHistory("job").listCheckpoints(null, Integer.MAX_VALUE);
    }

    private void haltJob(Lifecycle lifecycle) {
        assertThat(applyChange(new Change.HaltJob(lifecycle, List.of(), List.of())))
                .isTrue();
    }

    private boolean applyChange(Change change) {
        return state.applyCommand(Command.fromBytes(new Command("job", getJob().revision(), change).toBytes()));
    }

    private static StartAttempt createStart(int number) {
        Attempt attempt = new Attempt(
                number,
                "graph",
                true,
                List.of(new AssignedWorker(NODE, 1, new int[1])),
                new int[2],
                List.of(),
                1,
                Map.of(),
                Map.of(),
                List.of(),
                Map.of(),
                "",
                null,
                null,
                List.of());
        return new StartAttempt(attempt, new StateCatalog(List.of()), List.of(), List.of(), true, false, false);
    }

    private static CompleteCheckpoint createCompletion(int attempt, long epoch, int placementVersion, long watermark) {
        return new CompleteCheckpoint(
                new CheckpointId(attempt, epoch),
                List.of(new SourcePosition("input", 0, "", epoch, 0)),
                new long[] {watermark},
                placementVersion,
                0,
                false,
                0,
                0,
                0,
                EpochSummary.EMPTY,
                List.of(),
                0,
                List.of(),
                new long[0],
                false,
                List.of(),
                List.of());
    }
}
