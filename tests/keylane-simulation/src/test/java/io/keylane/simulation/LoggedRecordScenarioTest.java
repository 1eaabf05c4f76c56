package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.stateclient.ClientSettings;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.transfer.editor.StateEditor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Records that fail their operator after a checkpoint has covered their offsets. */
class LoggedRecordScenarioTest {
    private static final WorkerSettings SETTINGS = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private record Echo(BooleanSupplier failsOnPoison) implements KeyedFunction<String, Event, String> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> {
                if (event.text().equals("poison") && failsOnPoison.getAsBoolean()) {
                    throw new ArithmeticException("Injected");
                }
                context.emit(event.text());
            };
        }
    }

    private final CustomJobCluster cluster = new CustomJobCluster(
            new Echo(() -> true),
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
        CompletableFuture<SkippedRecord> response = cluster.getLeader().skipRecord(null, "input", 0, 2);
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
        CompletableFuture<SkippedRecord> response = cluster.getLeader().skipRecord(null, "input", 0, 2);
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

        CompletableFuture<SkippedRecord> response = cluster.getLeader().skipRecord(null, "input", 0, 2);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(response).isCompleted();
        assertThat(getOutput()).containsExactly("first", "before", "after");
        assertThat(cluster.getJobRecord().recoveryPoint().getRecordCounts())
                .extracting(RecordCount::describeCount)
                .containsExactly("1 skipped record in 'input', the last at partition=0, offset=2");
    }

    private Stream<String> getOutput() {
        return Stream.of(0, 1).flatMap(stream -> cluster.destination.getRecords(stream).stream());
    }

    /** Returns a key of the worker that does not read the partition. Each worker has two tasks. */
    private String findRemoteKey() {
        var attempt = cluster.getJobRecord().attempt();
        int[] owners = attempt.keyGroupOwners();
        return IntStream.range(0, 100)
                .mapToObj(index -> "key-" + index)
                .filter(key -> {
                    byte[] bytes = Serializers.STRING.toBytes(key);
                    return owners[KeyGroups.hashKey(bytes, 0, bytes.length) % owners.length] / 2
                            != attempt.partitions().get(0).task() / 2;
                })
                .findFirst()
                .orElseThrow();
    }
}
