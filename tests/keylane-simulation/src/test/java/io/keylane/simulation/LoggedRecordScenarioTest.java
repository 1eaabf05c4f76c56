package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.RollingPolicy;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.engine.replay.LoggedRecord;
import io.keylane.engine.replay.UnappliedRecordReader;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.LoggedInput.AppliedOffset;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.LookupMessage.StateSelection;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.lookup.KeyState;
import io.keylane.stateclient.lookup.LaneCheckpoint;
import io.keylane.stateclient.lookup.Lookup;
import io.keylane.stateclient.lookup.LookupClient;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.transfer.edit.LoggedEffects;
import io.keylane.transfer.editor.StateEditor;
import io.keylane.transfer.editor.ToolReaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that fail their operator after a checkpoint has covered their offsets. */
class LoggedRecordScenarioTest {
    private static final WorkerSettings SETTINGS = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private static final List<String> WORKER_NAMES = List.of("worker-0", "worker-1");

    private static final ValueState<String> LAST_TEXT = ValueState.declare("last-text", Serializers.STRING);

    private record Echo(BooleanSupplier failsOnPoison) implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of(LAST_TEXT);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> {
                if (event.text().equals("poison") && failsOnPoison.getAsBoolean()) {
                    throw new ArithmeticException("Injected");
                }
                if (event.text().equals("fatal")) {
                    throw new ConnectorException("Injected");
                }
                context.put(LAST_TEXT, event.text());
                context.emit(event.text());
            };
        }
    }

    private enum SecondEffect {
        LOCAL_KEY,
        SINK
    }

    private boolean isPoisonFailing = true;

    private final CustomJobCluster cluster = new CustomJobCluster(
            new Echo(() -> isPoisonFailing),
            1,
            StorageSettings.DEFAULT,
            CoordinatorSettings.Checkpoints.DEFAULTS.withMode(CheckpointMode.ELASTIC));

    private String key = "";

    @BeforeEach
    void commitFirstRecord() {
        cluster.startWorker("worker-0", SETTINGS);
        cluster.startWorker("worker-1", SETTINGS);
        cluster.runUntil(() -> cluster.getJobRecord() != null
                && cluster.getJobRecord().attempt().workers().size() == 2);
        key = findRemoteKey();
        cluster.input.appendRecord(0, new Event(key, 0, "first"));
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofMillis(300));
    }

    @Test
    void alignsCheckpointsOfIdleJob() {
        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isFalse();

        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isTrue();
    }

    @Test
    void refusesOtherOperatorsUntilLogIsReplayed() {
        logPoisonRecord();
        cluster.simulation.findRunningNode("worker-1").crash();
        cluster.chainedFunction = new Echo(() -> true);
        var attempt = cluster.getJobRecord().attempt().number();

        cluster.startWorker("worker-0", SETTINGS);
        cluster.runUntil(() -> !cluster.refusals.isEmpty());

        assertThat(cluster.refusals.get(0)).contains("need the previous operators and record formats");
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(attempt);

        cluster.chainedFunction = null;
        cluster.startWorker("worker-0", SETTINGS);
        cluster.runUntil(() -> cluster.getJobRecord().attempt().number() > attempt);
        CompletableFuture<SkippedRecord> response = skipLoggedRecord(2);
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(response).isCompleted();
        assertThat(getOutput()).containsExactly("first", "before", "after");
    }

    @Test
    void refusesPinAndNamesFailingRecord() {
        logPoisonRecord();

        CompletableFuture<?> pin = cluster.getLeader().pinCheckpoint(null);
        cluster.simulation.runUntil(pin::isDone, Duration.ofSeconds(1));

        assertThatThrownBy(pin::join).hasMessageContaining("keylane skip input 0 2");
    }

    @Test
    void pinsStoredStateForKeyQueryAndKeepsLog() {
        logPoisonRecord();

        CompletableFuture<PinnedCheckpoint> pin = cluster.getLeader().pinCheckpoint(null, true);
        cluster.simulation.runUntil(pin::isDone, Duration.ofSeconds(1));

        assertThat(pin.join().checkpoint()).isEqualTo(cluster.getJobRecord().getCompleted());
        assertThat(cluster.getJobRecord().recoveryPoint().vector()).isNull();
        skipPoisonRecord();
    }

    @Test
    void stopsWithFailingRecordAndReplaysAfterRestart() {
        logPoisonRecord();

        CompletableFuture<?> stop = cluster.getLeader().stopJob(null);
        cluster.simulation.runUntil(stop::isDone, Duration.ofSeconds(1));

        assertThat(stop).isCompleted();
        assertThatThrownBy(cluster.getLeader().pinCheckpoint(null)::join).hasMessageContaining("no consistent state");
        cluster.startWorker("worker-0", SETTINGS);
        cluster.startWorker("worker-1", SETTINGS);
        cluster.runUntil(() -> cluster.getJobRecord().lifecycle().failure() != null);
        skipPoisonRecord();
    }

    @Test
    void commitsEditAndKeepsLog() {
        logPoisonRecord();
        SimulatedNode node = cluster.simulation.startNode("editor");
        var editor =
                new StateEditor(node, CustomJobCluster.COORDINATORS, cluster.getName(), null, ClientSettings.DEFAULT);

        CompletableFuture<?> edit = CompletableFuture.completedFuture(editor)
                .thenComposeAsync(StateEditor::startEdit, node.getMainLoop())
                .thenCompose(grant -> editor.writeEpoch(Map.of(), ""))
                .thenCompose(commit -> editor.finishEdit(new long[0]));
        cluster.simulation.runUntil(edit::isDone, Duration.ofSeconds(2));

        assertThat(edit).isCompleted();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        skipPoisonRecord();
    }

    @Test
    void stopsAtAlignedCheckpointAfterTransientFailuresOfReplay() {
        var failureCount = new AtomicInteger();
        cluster.function = new Echo(() -> failureCount.incrementAndGet() <= 3);
        cluster.startWorker("worker-0", SETTINGS);
        cluster.startWorker("worker-1", SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        key = findRemoteKey();
        cluster.input.appendRecord(0, new Event(key, 0, "before"));
        cluster.commitInput();
        cluster.input.appendRecord(0, new Event(key, 0, "poison"));
        cluster.runUntil(() -> cluster.getJobRecord().isReplaying());

        CompletableFuture<?> stop = cluster.getLeader().stopJob(null);
        cluster.runUntil(stop::isDone);

        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isTrue();
        assertThat(getOutput()).containsExactlyInAnyOrder("first", "before", "poison");
    }

    private void skipPoisonRecord() {
        CompletableFuture<SkippedRecord> response = skipLoggedRecord(2);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(response).isCompleted();
        assertThat(getOutput()).containsExactly("first", "before", "after");
    }

    private void logPoisonRecord() {
        Stream.of("before", "poison", "after").forEach(text -> cluster.input.appendRecord(0, new Event(key, 0, text)));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.countCommittedRecords()).isEqualTo(4);
    }

    @Test
    void skipsAndCountsLoggedRecord() {
        logPoisonRecord();

        CompletableFuture<SkippedRecord> response = skipLoggedRecord(2);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(response).isCompleted();
        assertThat(getOutput()).containsExactly("first", "before", "after");
        assertThat(cluster.getJobRecord().recoveryPoint().getRecordCounts())
                .extracting(RecordCount::describeCount)
                .containsExactly("1 skipped record in 'input', the last at partition=0, offset=2");
    }

    @Test
    void refusesOtherValueFormatOfRecordsUntilLogIsReplayed() {
        crashWithLoggedRecord();
        cluster.recordSerializer = new OtherValueFormat(cluster.recordSerializer);
        cluster.startWorker("worker-0", SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.refusals).singleElement().asString().contains("record formats");
    }

    @Test
    void refusesCommandOfOtherVersionAfterSkip() {
        logPoisonRecord();
        cluster.runUntil(() -> cluster.getJobRecord().isReplayBlocked());
        crashWorkers();
        assertThat(skipLoggedRecord(2)).isCompleted();
        SimulatedNode tool = cluster.startReplayTool(SETTINGS, "other-version");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.refusals).singleElement().asString().contains("differ from those of its last workers");

        tool.crash();
        cluster.startReplayTool(SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(getOutput()).containsExactly("first", "before", "after");
    }

    @Test
    void refusesSkipOfRecordThatWasAppliedAfterItsFailure() {
        logPoisonRecord();
        isPoisonFailing = false;
        cluster.runUntil(() -> getOutput().anyMatch("after"::equals));
        cluster.input.appendRecord(0, new Event(key, 0, "later"));
        cluster.runUntil(() -> cluster.getJobRecord().recoveryPoint().vector() != null);

        assertThat(cluster.getJobRecord().lifecycle().failure().offset()).isEqualTo(2);

        assertThatThrownBy(skipRecord(2, "")::join).hasMessageContaining("has processed that partition");
    }

    @Test
    void skipsLoggedRecordWithoutFailureOnlyAtCurrentLogVersion() {
        crashWithLoggedRecord();
        assertThat(listUnappliedOffsets()).containsExactly(1L);
        assertThat(skipRecord(1, "outdated")).isCompletedExceptionally();

        assertThat(skipRecord(
                        1, cluster.getLeader().describeCheckpoint(null).replay().computeVersion()))
                .isCompleted();
        cluster.input.appendRecord(0, new Event(key, 0, "after"));
        cluster.startWorker("worker-0", SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(getOutput()).containsExactlyInAnyOrder("first", "after");
    }

    @Test
    void appliesLoggedRecordsOfOtherKeysWhileOneFails() {
        String otherKey = streamKeys(true).skip(1).findFirst().orElseThrow();
        cluster.input.appendRecord(0, new Event(key, 0, "before"));
        cluster.input.appendRecord(0, new Event(key, 0, "poison"));
        cluster.input.appendRecord(0, new Event(otherKey, 0, "other"));
        cluster.input.appendRecord(0, new Event(key, 0, "after"));
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(getOutput()).containsExactlyInAnyOrder("first", "before", "other");
        assertThat(listUnappliedOffsets()).containsExactly(2L, 4L);

        isPoisonFailing = false;
        cluster.simulation.runFor(Duration.ofSeconds(60));
        assertThat(getOutput().filter(text -> !text.equals("other")))
                .containsExactly("first", "before", "poison", "after");
        assertThat(getOutput()).containsOnlyOnce("other");
    }

    /** Each round crashes a worker after one more commit of a replay that defers two keys. */
    @ParameterizedTest(name = "commitCount={0}")
    @ValueSource(ints = {1, 2, 3, 5})
    void keepsOrderOfDeferredKeysThroughCrash(int commitCount) {
        List<String> keys = streamKeys(true).limit(3).toList();
        List<String> texts = IntStream.range(0, 600)
                .mapToObj(index -> index == 30 || index == 301 ? "poison" : "text-" + index)
                .toList();
        IntStream.range(0, texts.size())
                .forEach(index -> cluster.input.appendRecord(0, new Event(keys.get(index % 3), 0, texts.get(index))));
        cluster.runUntil(() -> cluster.getJobRecord().isReplayBlocked());
        isPoisonFailing = false;
        for (int count = 0; count < commitCount; count++) {
            CheckpointId commit = cluster.getJobRecord().getCompleted();
            cluster.runUntil(() -> cluster.getJobRecord().getCompleted().isAfter(commit));
        }
        cluster.simulation.findRunningNode("worker-1").crash();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(getOutput().filter(text -> !text.equals("first"))).containsExactlyInAnyOrderElementsOf(texts);
        for (int stream = 0; stream < 2; stream++) {
            assertThat(cluster.destination.getRecords(stream).stream()
                            .filter(text -> text.startsWith("text-"))
                            .map(text -> Integer.parseInt(text.substring("text-".length())))
                            .collect(Collectors.groupingBy(index -> index % 3))
                            .values())
                    .allSatisfy(indexes -> assertThat(indexes).isSorted());
        }
    }

    @Test
    void pinsStoredStateAfterCommandHasRepeatedFatalFailure() {
        Stream.of("before", "fatal", "after").forEach(text -> cluster.input.appendRecord(0, new Event(key, 0, text)));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.startReplayTool(SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        CompletableFuture<PinnedCheckpoint> pin = cluster.getLeader().pinCheckpoint(null, true);
        cluster.runUntil(pin::isDone);
        assertThat(pin).isCompleted();
        assertThat(cluster.getJobRecord().lifecycle()).isInstanceOf(Lifecycle.Failed.class);
        skipPoisonRecord();
    }

    @Test
    void resumesWithPausedWorkersAfterReplayByCommand() {
        logRecord();
        List<SimulatedNode> workers =
                WORKER_NAMES.stream().map(cluster.simulation::findRunningNode).toList();
        workers.forEach(worker -> worker.setPaused(true));
        cluster.simulation.runFor(Duration.ofSeconds(10));
        SimulatedNode tool = cluster.startReplayTool(SETTINGS);
        cluster.runUntil(() -> cluster.getJobRecord().lifecycle().needsNewWorker());
        tool.crash();

        workers.forEach(worker -> worker.setPaused(false));
        cluster.input.appendRecord(0, new Event(key, 0, "after"));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(getOutput()).containsExactlyInAnyOrder("first", "logged", "after");
    }

    @Test
    void staysStoppedAfterReplayByCommand() {
        logPoisonRecord();
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone);
        isPoisonFailing = false;
        cluster.startReplayTool(SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(getOutput()).containsExactlyInAnyOrder("first", "before", "poison", "after");
        assertThat(cluster.getJobRecord().lifecycle()).isInstanceOf(Lifecycle.Stopped.class);
    }

    @Test
    void completesCheckpointAfterReplayWithoutWaitingForRollingDelay() {
        crashWithLoggedRecord();
        cluster.destination.rollingPolicy = new RollingPolicy(16 << 20, Duration.ofSeconds(45));
        cluster.input.appendRecord(0, new Event(key, 0, "after"));
        cluster.startWorker("worker-0", SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.countCommittedRecords()).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource(SecondEffect.class)
    void refusesSkipOfRecordWithCommittedEffect(SecondEffect effect) {
        logPoisonRecordWithCopy(effect);

        assertThat(getOutput()).contains("copy of poison");
        assertThatThrownBy(skipRecord(2, "")::join).hasMessageContaining("may have committed an effect");
        assertThatThrownBy(() -> skipLoggedRecord(2)).hasMessageContaining("has committed 1 of its 2 effects");
        assertThat(cluster.getJobRecord().skippedRecords()).isEmpty();

        isPoisonFailing = false;
        cluster.runUntil(() -> getOutput().anyMatch("poison"::equals));
        assertThat(getOutput()).containsOnlyOnce("poison", "copy of poison");
    }

    @Test
    void skipsOnlyUnappliedEffectOnRequest() {
        logPoisonRecordWithCopy(SecondEffect.LOCAL_KEY);

        cluster.runUntil(cluster.getLeader().skipRecord(null, "input", 0, 2, "", true)::isDone);
        cluster.input.appendRecord(0, new Event(key, 0, "after"));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(getOutput()).containsOnlyOnce("copy of poison", "after").doesNotContain("poison");
    }

    @Test
    void skipsAllEffectsOfRecordWhileLogHasAll() {
        restartWithCopies(() -> cluster.inputFunction = (event, output) -> {
            output.emit(event);
            output.emit(new Event(event.key(), 0, "copy of " + event.text()));
        });
        cluster.input.appendRecord(0, new Event(key, 0, "poison"));
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(skipLoggedRecord(2)).isCompleted();
        cluster.input.appendRecord(0, new Event(key, 0, "after"));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(getOutput())
                .containsExactlyInAnyOrder("first", "before", "copy of before", "after", "copy of after");
    }

    @Test
    void omitsWatermarkOfSkippedRecord() {
        cluster.input.appendRecord(0, new Event(key, 1000, "before"));
        cluster.input.appendRecord(0, new Event(key, 60_000, "poison"));
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(skipLoggedRecord(2)).isCompleted();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(getOutput()).containsExactly("first", "before");
        assertWatermark(999);
    }

    @Test
    void omitsWatermarksOfSeveralSkippedRecords() {
        Stream.of(70_000, 50_000, 60_000)
                .forEach(time -> cluster.input.appendRecord(0, new Event(key, time, "poison")));
        for (int offset = 1; offset <= 3; offset++) {
            cluster.simulation.runFor(Duration.ofSeconds(20));
            assertThat(skipLoggedRecord(offset)).isCompleted();
        }
        cluster.input.appendRecord(0, new Event(key, 2000, "after"));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(getOutput()).containsExactly("first", "after");
        assertWatermark(1999);
    }

    @Test
    void keepsWatermarkOfLoggedRecordThatIsAppliedAfterFailures() {
        cluster.input.appendRecord(0, new Event(key, 60_000, "poison"));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getJobRecord().recoveryPoint().positions().get(0).getLastWatermark())
                .isEqualTo(-1);

        isPoisonFailing = false;
        cluster.simulation.runFor(Duration.ofSeconds(60));

        assertWatermark(59_999);
    }

    @Test
    void advancesWatermarkWhileAllRecordsAreLogged() {
        for (int time = 1000; time <= 50_000; time += 1000) {
            cluster.input.appendRecord(0, new Event(key, time, "remote"));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isFalse();
        assertThat(cluster.getJobRecord().recoveryPoint().positions().get(0).getLastWatermark())
                .isGreaterThan(35_000);
    }

    private void assertWatermark(long expectedWatermark) {
        var point = cluster.getJobRecord().recoveryPoint();
        assertThat(point.positions().get(0).getLastWatermark()).isEqualTo(expectedWatermark);
        assertThat(Arrays.stream(point.keyGroupWatermarks())).containsOnly(expectedWatermark);
    }

    private void logPoisonRecordWithCopy(SecondEffect effect) {
        restartWithCopies(() -> {
            if (effect == SecondEffect.SINK) {
                cluster.copiesInputToSink = true;
                return;
            }
            cluster.inputFunction = (event, output) -> {
                output.emit(event);
                output.emit(new Event(streamKeys(false).findFirst().orElseThrow(), 0, "copy of " + event.text()));
            };
        });
        cluster.input.appendRecord(0, new Event(key, 0, "poison"));
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.countCommittedRecords()).isEqualTo(3);
    }

    /** Ends with a committed record at offset 1, so that the next epochs are not aligned. */
    private void restartWithCopies(Runnable changeJob) {
        cluster.simulation.runFor(Duration.ofSeconds(2));
        changeJob.run();
        crashWorkers();
        WORKER_NAMES.forEach(name -> cluster.startWorker(name, SETTINGS));
        cluster.simulation.runFor(Duration.ofSeconds(10));
        key = findRemoteKey();
        cluster.input.appendRecord(0, new Event(key, 0, "before"));
        cluster.commitInput();
    }

    @Test
    void statesOffsetsBeforeLoggedRecordInLookup() {
        crashWithLoggedRecord();

        KeyState state = lookUpKey(key).join();

        assertThat(Serializers.STRING.fromBytes(state.findValue(0))).isEqualTo("first");
        assertThat(state.appliedOffsets()).containsExactly(new AppliedOffset("input", 0, 1));
        assertThat(lookUpKey(streamKeys(false).findFirst().orElseThrow()).join().appliedOffsets())
                .isEmpty();
    }

    @Test
    void returnsNoStateWithoutLoggedRecordByDefault() {
        crashWithLoggedRecord();

        assertThatThrownBy(lookUpKey(key, false)::join).hasMessageContaining("may have only logged records of the key");
        assertThat(lookUpKey(streamKeys(false).findFirst().orElseThrow(), false))
                .isCompleted();

        cluster.startWorker("worker-0", SETTINGS);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(Serializers.STRING.fromBytes(lookUpKey(key, false).join().findValue(0)))
                .isEqualTo("logged");
    }

    @Test
    void refusesLookupOfKeyWhoseRecordBlocksReplay() {
        logPoisonRecord();

        assertThatThrownBy(lookUpKey(key)::join).hasMessageContaining("may have only logged records of the key");

        skipPoisonRecord();
        assertThat(Serializers.STRING.fromBytes(lookUpKey(key).join().findValue(0)))
                .isEqualTo("after");
    }

    @Test
    void listsReplayStepThatLookupNames() {
        logPoisonRecord();

        String identifier = lookUpKey(streamKeys(true).skip(1).findFirst().orElseThrow())
                .join()
                .getPosition()
                .toString();

        assertThat(cluster.getLeader().listCheckpoints(null, null, 1000).checkpoints())
                .filteredOn(summary -> summary.identifier().equals(identifier))
                .singleElement()
                .satisfies(summary -> {
                    assertThat(summary.outcome()).hasToString("REPLAYED");
                    assertThat(summary.isUnaligned()).isTrue();
                    assertThat(summary.sourceOffsets().get(0).offset()).isEqualTo(4);
                });
    }

    private CompletableFuture<KeyState> lookUpKey(String lookupKey) {
        return lookUpKey(lookupKey, true);
    }

    private CompletableFuture<KeyState> lookUpKey(String lookupKey, boolean acceptsAppliedOffsets) {
        SimulatedNode node = cluster.simulation.startNode("reader");
        LookupClient client = LookupClient.startClient(
                node, CustomJobCluster.COORDINATORS, cluster.getName(), Duration.ofSeconds(1), Duration.ofSeconds(1));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        int stateId = cluster.getJobRecord().catalog().getStateId("operator", LAST_TEXT.getName());
        CompletableFuture<List<KeyState>> states = client.readKeys(new Lookup(
                client.getLatestView(),
                List.of(Serializers.STRING.toBytes(lookupKey)),
                new StateSelection(new int[] {stateId}, new int[0], 1, new byte[0]),
                List.of(new LaneCheckpoint(client.getLatestView().getPosition())),
                acceptsAppliedOffsets ? Lookup.InputRule.APPLIED_OFFSETS : Lookup.InputRule.ALL_INPUT));
        cluster.runUntil(states::isDone);
        node.crash();
        return states.thenApply(results -> results.get(0));
    }

    /** Has the short format of its delegate, as a JSON class with another time zone has. */
    private record OtherValueFormat(Serializer<Event> delegate) implements Serializer<Event> {
        @Override
        public void write(Event value, ByteWriter writer) {
            delegate.write(value, writer);
        }

        @Override
        public Event read(ByteReader reader) {
            return delegate.read(reader);
        }

        @Override
        public Class<Event> getValueClass() {
            return Event.class;
        }

        @Override
        public String getFormat() {
            return delegate.getFormat();
        }

        @Override
        public String getValueFormat() {
            return delegate.getValueFormat() + " in another time zone";
        }
    }

    /** Runs until a checkpoint has logged one record at offset 1, which its receiver has yet to commit. */
    private void logRecord() {
        // Otherwise the receiver would commit it before Raft records the sender's epoch.
        SimulatedNetwork.Interceptor dropFrames =
                (senderName, receiverName, message) -> message instanceof ExchangeMessage.Frame ? null : message;
        cluster.simulation.getNetwork().addInterceptor(dropFrames);
        cluster.input.appendRecord(0, new Event(key, 0, "logged"));
        cluster.commitInput();
        cluster.simulation.getNetwork().removeInterceptor(dropFrames);
    }

    private void crashWithLoggedRecord() {
        logRecord();
        crashWorkers();
    }

    private void crashWorkers() {
        WORKER_NAMES.forEach(name -> cluster.simulation.findRunningNode(name).crash());
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    private CompletableFuture<SkippedRecord> skipRecord(long offset, String logVersion) {
        CompletableFuture<SkippedRecord> response =
                cluster.getLeader().skipRecord(null, "input", 0, offset, logVersion, false);
        cluster.runUntil(response::isDone);
        return response;
    }

    /** Takes the steps of {@code keylane skip}. */
    private CompletableFuture<SkippedRecord> skipLoggedRecord(long offset) {
        PinnedCheckpoint checkpoint = cluster.getLeader().describeCheckpoint(null);
        LoggedEffects.countEffects(listUnappliedRecords(checkpoint).stream()
                        .filter(record -> record.offset() == offset)
                        .toList())
                .checkAllUnapplied(new SkippedRecord("input", 0, offset, 0));
        return skipRecord(offset, checkpoint.replay().computeVersion());
    }

    private List<Long> listUnappliedOffsets() {
        return listUnappliedRecords(cluster.getLeader().describeCheckpoint(null)).stream()
                .map(LoggedRecord::offset)
                .toList();
    }

    private List<LoggedRecord> listUnappliedRecords(PinnedCheckpoint checkpoint) {
        SimulatedNode node = cluster.simulation.startNode("log-reader");
        List<LoggedRecord> records = new ArrayList<>();
        CompletableFuture<?> result = CompletableFuture.completedFuture(ToolReaders.openLogReader(node, checkpoint))
                .thenComposeAsync(
                        reader -> UnappliedRecordReader.readRecords(checkpoint.replay(), reader, records::add),
                        node.getMainLoop());
        cluster.runUntil(result::isDone);
        node.crash();
        assertThat(result).isCompleted();
        return records;
    }

    private Stream<String> getOutput() {
        return Stream.of(0, 1).flatMap(stream -> cluster.destination.getRecords(stream).stream());
    }

    /** Returns a key of the worker that does not read the partition. Each worker has two tasks. */
    private String findRemoteKey() {
        return streamKeys(true).findFirst().orElseThrow();
    }

    private Stream<String> streamKeys(boolean isRemote) {
        var attempt = cluster.getJobRecord().attempt();
        int[] owners = attempt.keyGroupOwners();
        return IntStream.range(0, 100).mapToObj(index -> "key-" + index).filter(key -> {
            byte[] bytes = Serializers.STRING.toBytes(key);
            int task = owners[KeyGroups.hashKey(bytes, 0, bytes.length) % owners.length];
            return isRemote == (task / 2 != attempt.partitions().get(0).task() / 2);
        });
    }
}
