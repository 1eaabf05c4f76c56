package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Batched calls whose responses overtake each other. Each key's outputs must count its records from 1. */
class EmitAsyncScenarioTest {
    private static final ValueState<Long> TOTAL = ValueState.declare("total", Serializers.LONG);
    private static final int MAX_BATCH_SIZE = 32;
    private static final int WORKER_COUNT = 2;

    private final Map<String, Integer> recordCountsByKey = new TreeMap<>();
    private CustomJobCluster cluster;
    private SplittableRandom random = new SplittableRandom(0);
    private boolean hasModelFaults;
    private int callCount;
    private int openCount;
    private int closeCount;

    static Stream<Arguments> listRuns() {
        return IntStream.range(0, Integer.getInteger("keylane.call-seeds", 3))
                .boxed()
                .flatMap(seed -> Stream.of(
                        Arguments.of(CheckpointMode.ALIGNED, false, seed),
                        Arguments.of(CheckpointMode.ELASTIC, false, seed),
                        Arguments.of(CheckpointMode.ALIGNED, true, seed)));
    }

    @ParameterizedTest(name = "mode={0} isChained={1} seed={2}")
    @MethodSource("listRuns")
    void emitsEachResultOnceInKeyOrderUnderFaults(CheckpointMode mode, boolean isChained, int seed) {
        random = new SplittableRandom(seed);
        hasModelFaults = true;
        startCluster(mode, isChained);
        for (int faultIndex = 0; faultIndex < 6; faultIndex++) {
            int committedCount = (int) cluster.countCommittedRecords();
            appendRecords(1500, 0.2);
            cluster.runUntil(() -> cluster.countCommittedRecords() > committedCount);
            cluster.simulation.runFor(Duration.ofMillis(random.nextInt(60)));
            injectFault();
        }
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertOutputs(isChained);
    }

    @ParameterizedTest
    @EnumSource(names = {"ALIGNED", "ELASTIC"})
    void keepsRateWithHotKey(CheckpointMode mode) {
        long evenNanos = measureBacklog(mode, 0);
        long hotNanos = measureBacklog(mode, 0.05);

        assertThat((double) evenNanos / hotNanos).isGreaterThan(0.8);
        assertThat(callCount).as("the calls for 40,000 records").isLessThan(40_000 / 8);
    }

    @Test
    void closesFunctionsBeforeNextAttemptOpensThem() {
        startCluster(CheckpointMode.ALIGNED, false);
        int formerOpenCount = openCount;
        int formerCloseCount = closeCount;

        cluster.simulation.findRunningNode("worker-1").crash();
        appendRecords(100, 0);
        cluster.commitInput();

        assertThat(closeCount - formerCloseCount).isPositive().isEqualTo(openCount - formerOpenCount);
    }

    private long measureBacklog(CheckpointMode mode, double hotShare) {
        recordCountsByKey.clear();
        startCluster(mode, false);
        long startNanos = cluster.simulation.getNanos();
        appendRecords(20_000, hotShare);
        cluster.commitInput();
        return cluster.simulation.getNanos() - startNanos;
    }

    private void startCluster(CheckpointMode mode, boolean isChained) {
        cluster = new CustomJobCluster(
                new RunningCount(),
                4,
                StorageSettings.DEFAULT,
                CoordinatorSettings.Checkpoints.DEFAULTS.withMode(mode));
        cluster.operatorFactory = keyed -> keyed.process("operator", new ScoringFunction());
        cluster.chainedFunction = isChained ? new ForwardingFunction() : null;
        IntStream.range(0, WORKER_COUNT).forEach(this::startWorker);
        cluster.commitInput();
        cluster.runUntil(() -> cluster.getJobRecord().attempt().workers().size() == WORKER_COUNT);
        cluster.commitInput();
    }

    private void startWorker(int workerIndex) {
        cluster.startWorker("worker-" + workerIndex, WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24)));
    }

    private void injectFault() {
        int workerIndex = random.nextInt(WORKER_COUNT);
        switch (random.nextInt(5)) {
            case 0 -> cluster.restartStorageAfterPowerLoss();
            case 1 -> cluster.changeLeader();
            case 2 -> {
                SimulatedNode worker = cluster.simulation.findRunningNode("worker-" + workerIndex);
                worker.setPaused(true);
                cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
                worker.setPaused(false);
            }
            default -> startWorker(workerIndex);
        }
    }

    private void appendRecords(int recordCount, double hotShare) {
        for (int index = 0; index < recordCount; index++) {
            String key = random.nextDouble() < hotShare ? "hot" : "key-" + random.nextInt(500);
            recordCountsByKey.merge(key, 1, Integer::sum);
            cluster.input.appendRecord(Math.floorMod(key.hashCode(), 4), new Event(key, 0, ""));
        }
    }

    /** A key may move to another worker's stream, so the order across streams is that of publication. */
    private void assertOutputs(boolean isChained) {
        Map<String, List<Integer>> totalsByKey = new TreeMap<>();
        for (String output : cluster.destination.getAllRecords()) {
            String[] fields = output.split(" ", -1);
            totalsByKey.computeIfAbsent(fields[0], key -> new ArrayList<>()).add(Integer.parseInt(fields[1]));
        }
        assertThat(totalsByKey.keySet()).isEqualTo(recordCountsByKey.keySet());
        totalsByKey.forEach((key, totals) -> assertThat(totals)
                .as("key=%s, isChained=%s", key, isChained)
                .isEqualTo(IntStream.rangeClosed(1, recordCountsByKey.get(key))
                        .boxed()
                        .toList()));
    }

    /** Echoes each request after 10 ms. With faults, it takes up to 40 ms, fails, or never responds. */
    private CompletableFuture<List<String>> callModel(List<String> requests) {
        assertThat(requests.size()).isBetween(1, MAX_BATCH_SIZE);
        callCount++;
        CompletableFuture<List<String>> responses = new CompletableFuture<>();
        int outcome = hasModelFaults ? random.nextInt(30) : -1;
        long delayNanos = hasModelFaults ? random.nextLong(40_000_000) : 10_000_000;
        if (outcome == 0) {
            responses.completeExceptionally(new IllegalStateException("Injected"));
        } else if (outcome != 1) {
            cluster.simulation.schedule(delayNanos, () -> responses.complete(requests));
        }
        return responses;
    }

    private AsyncCall<String, String> declareCall() {
        return AsyncCall.createBatched(
                "model", this::callModel, Duration.ofMillis(100), 8, MAX_BATCH_SIZE, Duration.ofMillis(2));
    }

    private final class ScoringFunction implements KeyedFunction<String, Event, String> {
        private final AsyncCall<String, String> model = declareCall();
        private boolean isOpen;

        @Override
        public void open(FunctionContext context) {
            assertThat(isOpen).isFalse();
            isOpen = true;
            openCount++;
        }

        @Override
        public void close() {
            isOpen = false;
            closeCount++;
        }

        @Override
        public List<State<?>> getStates() {
            return List.of(TOTAL);
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(TOTAL);
            return context -> {
                assertThat(isOpen).isTrue();
                long total = stored.getOrDefault(0L) + 1;
                context.put(TOTAL, total);
                String text = key + " " + total;
                if (total % 3 == 0) {
                    context.emit(text);
                } else {
                    context.emitAsync(model, text, (result, output) -> output.emit(result.getOrDefault(text)));
                }
            };
        }
    }

    private final class ForwardingFunction implements KeyedFunction<String, Event, String> {
        private final AsyncCall<String, String> model = declareCall();

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            return context -> context.emitAsync(
                    model, event.text(), (result, output) -> output.emit(result.getOrDefault(event.text())));
        }
    }
}
