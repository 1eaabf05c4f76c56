package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.LogReplay;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An elastic job with two sources crashes while the log of only one of them is replayed. */
class ReplayFlowScenarioTest {
    private static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    private static final WorkerSettings SETTINGS = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));
    private static final Duration CALL_TIME = Duration.ofMillis(100);

    private final CustomJobCluster cluster = new CustomJobCluster(
            new CountingFunction(),
            2,
            StorageSettings.DEFAULT,
            CoordinatorSettings.Checkpoints.DEFAULTS.withMode(CheckpointMode.ELASTIC));
    private final InputLog<Event> secondInput = new InputLog<>(2);
    private final Map<String, Long> countsByKey = new HashMap<>();
    private final List<String> expectedOutputs = new ArrayList<>();
    private int callCount;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void appliesEachRecordOnceAndInOrder(long seed) {
        var random = new SplittableRandom(seed);
        cluster.secondInput = secondInput;
        InputLog<Event> slowInput = seed % 2 == 0 ? cluster.input : secondInput;
        InputLog<Event> fastInput = seed % 2 == 0 ? secondInput : cluster.input;
        cluster.startWorker("worker-0", SETTINGS);
        cluster.startWorker("worker-1", SETTINGS);
        appendRecords(fastInput, "fast", 10_000, "");
        appendRecords(slowInput, "slow", 20_000, "");
        appendRecords(slowInput, "slow", 4000, "call");
        cluster.simulation.runUntil(() -> callCount > 0, Duration.ofSeconds(20));
        appendRecords(fastInput, "fast", 5000, "");
        cluster.simulation.runFor(Duration.ofMillis(150));
        cluster.startWorker("worker-0", SETTINGS);
        cluster.simulation.runUntil(this::isOneFlowReplayed, Duration.ofSeconds(20));

        for (int round = 0; round < 4; round++) {
            appendRecords(fastInput, "fast", 3000, "");
            cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
            if (random.nextInt(3) == 0) {
                cluster.changeLeader();
            } else {
                cluster.startWorker("worker-" + random.nextInt(2), SETTINGS);
            }
        }
        cluster.simulation.runUntil(
                () -> cluster.countCommittedRecords() == expectedOutputs.size()
                        && cluster.getJobRecord().recoveryPoint().isAligned(),
                Duration.ofMinutes(2));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(Stream.of(0, 1)
                        .flatMap(stream -> cluster.destination.getRecords(stream).stream())
                        .sorted()
                        .toList())
                .isEqualTo(expectedOutputs.stream().sorted().toList());
    }

    private boolean isOneFlowReplayed() {
        LogReplay replay = cluster.getJobRecord() == null
                ? null
                : cluster.getJobRecord().recoveryPoint().replay();
        return replay != null && replay.listFinishedFlows().length == 1;
    }

    /** Each key has one partition. The first four keys get {@code command}. */
    private void appendRecords(InputLog<Event> input, String keyPrefix, int recordCount, String command) {
        for (int index = 0; index < recordCount; index++) {
            String key = keyPrefix + "-" + index % 40;
            long number = countsByKey.merge(key, 1L, Long::sum);
            input.appendRecord(index % 2, new Event(key, 0, number + (index % 40 < 4 ? command : "")));
            expectedOutputs.add(key + " " + number + " " + number);
        }
    }

    /** Emits the key, the record's number, and the count of the key's records. */
    private final class CountingFunction implements KeyedFunction<String, Event, String> {
        private final AsyncCall<String, String> call =
                new AsyncCall<>("service", this::startCall, Duration.ofSeconds(1), 100);

        @Override
        public List<State<?>> getStates() {
            return List.of(COUNT);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                context.put(COUNT, count);
                if (event.text().endsWith("call")) {
                    context.callAsync(call, key);
                }
                context.continueWith(next -> next.emit(key + " " + event.text().replace("call", "") + " " + count));
            };
        }

        private CompletableFuture<String> startCall(String request) {
            callCount++;
            CompletableFuture<String> response = new CompletableFuture<>();
            cluster.simulation.schedule(CALL_TIME.toNanos(), () -> response.complete(request));
            return response;
        }
    }
}
