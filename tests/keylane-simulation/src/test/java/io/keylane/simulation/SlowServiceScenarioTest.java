package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.AsyncCallException;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service that many keys call turns slow or silent after its fast responses have raised the limits. */
class SlowServiceScenarioTest {
    private static final int PARTITION_COUNT = 4;
    private static final int MAX_CONCURRENCY = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MAX_OUTPUT_GAP = Duration.ofSeconds(8);
    private static final Duration SILENT_RESPONSE_TIME = Duration.ofHours(1);

    private final CustomJobCluster cluster =
            new CustomJobCluster(new CallingFunction(TIMEOUT), PARTITION_COUNT, StorageSettings.DEFAULT);
    private Duration responseTime = Duration.ZERO;
    private int workerCount = 1;
    private int recordCount;
    private int callCount;

    @ParameterizedTest(name = "{0} keyCount={1} workerCount={2} responseMillis={3}")
    @CsvSource({
        "emitAsync,100000,1,3600000",
        "emitAsync,100000,2,500",
        "emitAsync,1,1,3600000",
        "callAsync,100000,2,3600000",
        "callAsync,100,1,500",
        "batch,100000,1,3600000",
        "timer,100000,1,3600000"
    })
    void publishesOutputAfterServiceTurnsSlow(String command, int keyCount, int workers, int responseMillis) {
        startWorkers(workers);
        appendRecords(command, 20_000, keyCount);
        cluster.runUntil(() -> callCount >= 6000);
        int oldAttempt = getAttempt();

        responseTime = Duration.ofMillis(responseMillis);
        assertOutputContinues(Duration.ofSeconds(25));
        responseTime = Duration.ZERO;

        assertCompleteOutput();
        assertThat(getAttempt()).isLessThanOrEqualTo(oldAttempt + 1);
        assertThat(listOutputs().stream().anyMatch(output -> output.endsWith("fallback")))
                .isEqualTo(responseMillis > TIMEOUT.toMillis());
    }

    @Test
    void publishesOutputDuringSecondOutage() {
        startWorkers(1);
        appendRecords("emitAsync", 40_000, 100_000);
        for (int outageIndex = 0; outageIndex < 2; outageIndex++) {
            int oldCallCount = callCount;
            responseTime = Duration.ZERO;
            cluster.runUntil(() -> callCount >= oldCallCount + 15_000);

            responseTime = SILENT_RESPONSE_TIME;
            assertOutputContinues(Duration.ofSeconds(20));
        }
    }

    @Test
    void doesNotRollBackForPauseOfService() {
        cluster.function = new CallingFunction(Duration.ofSeconds(30));
        startWorkers(1);
        appendRecords("emitAsync", 20_000, 100_000);
        cluster.runUntil(() -> callCount >= 6000);

        responseTime = Duration.ofSeconds(10);
        cluster.simulation.runFor(Duration.ofSeconds(9));
        responseTime = Duration.ZERO;

        assertCompleteOutput();
        assertThat(getAttempt()).isEqualTo(1);
    }

    @Test
    void publishesOutputOfChainedOperatorAfterServiceTurnsSilent() {
        chainOperator();
        publishesOutputAfterServiceTurnsSlow("emitAsync", 100_000, 2, (int) SILENT_RESPONSE_TIME.toMillis());
    }

    @ParameterizedTest(name = "{0} isChained={1}")
    @CsvSource({"emitAsync,false", "emitAsync,true", "callAsync,true", "batch,true", "timer,false", "fan-out,false"})
    void doesNotRollBackForServiceThatIsAlwaysSlow(String command, boolean isChained) {
        if (isChained) {
            chainOperator();
        }
        responseTime = Duration.ofMillis(900);
        startWorkers(2);
        int oldAttempt = getAttempt();
        appendRecords(command, 10_000, 100_000);

        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(callCount).isGreaterThan(300);
        assertThat(getAttempt()).isEqualTo(oldAttempt);
    }

    private void chainOperator() {
        var forwarder = new KeyedFunction<String, Event, Event>() {
            @Override
            public List<State<?>> getStates() {
                return List.of();
            }

            @Override
            public Callback<Event> processRecord(String key, Event event, StateReader reader) {
                return context -> context.emit(event);
            }
        };
        cluster.operatorFactory = events -> events.process("forwarder", forwarder)
                .keyBy(Event::key, Serializers.STRING, cluster.recordSerializer)
                .process("caller", cluster.function);
    }

    private void assertOutputContinues(Duration duration) {
        long endNanos = cluster.simulation.getNanos() + duration.toNanos();
        while (cluster.simulation.getNanos() < endNanos) {
            int oldCount = countOutputs();
            cluster.simulation.runUntil(() -> countOutputs() > oldCount, MAX_OUTPUT_GAP);
        }
    }

    private void assertCompleteOutput() {
        cluster.simulation.runUntil(() -> countOutputs() >= recordCount, Duration.ofSeconds(60));
        assertThat(listOutputs().stream()
                        .map(output -> Integer.valueOf(output.substring(0, output.indexOf(' '))))
                        .sorted()
                        .toList())
                .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
    }

    private int countOutputs() {
        return IntStream.range(0, workerCount)
                .map(stream -> cluster.destination.getRecords(stream).size())
                .sum();
    }

    private List<String> listOutputs() {
        return IntStream.range(0, workerCount)
                .mapToObj(cluster.destination::getRecords)
                .flatMap(List::stream)
                .toList();
    }

    private void appendRecords(String command, int count, int keyCount) {
        for (; recordCount < count; recordCount++) {
            cluster.input.appendRecord(
                    recordCount % PARTITION_COUNT,
                    new Event("key-" + recordCount % keyCount, 0, command + " " + recordCount));
        }
        IntStream.range(0, PARTITION_COUNT)
                .forEach(partition -> cluster.input.appendRecord(partition, new Event("clock", 10, "clock 0")));
    }

    private void startWorkers(int count) {
        workerCount = count;
        WorkerSettings settings = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));
        IntStream.range(0, count).forEach(index -> cluster.startWorker("worker-" + index, settings));
        cluster.runUntil(() -> cluster.getJobRecord() != null
                && cluster.getJobRecord().attempt().workers().size() == count);
    }

    private int getAttempt() {
        return cluster.getJobRecord().attempt().number();
    }

    /** A record's text has a command and an id. Its output has that id, and "response" or "fallback". */
    private final class CallingFunction implements KeyedFunction<String, Event, String> {
        private final AsyncCall<String, String> call;
        private final AsyncCall<String, String> batchedCall;

        CallingFunction(Duration timeout) {
            call = new AsyncCall<>("service", request -> startCall(request, 1), timeout, MAX_CONCURRENCY);
            batchedCall = AsyncCall.createBatched(
                    "batched-service",
                    requests -> startCall(requests, requests.size()),
                    timeout,
                    2,
                    10,
                    Duration.ofMillis(1));
        }

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<String> processRecord(String key, Event event, StateReader reader) {
            int separatorIndex = event.text().indexOf(' ');
            String id = event.text().substring(separatorIndex + 1);
            return switch (event.text().substring(0, separatorIndex)) {
                case "emitAsync" -> emitResponse(call, id);
                case "batch" -> emitResponse(batchedCall, id);
                case "callAsync" ->
                    context -> {
                        CallFuture<String> response = context.callAsync(call, id);
                        context.continueWith(next -> next.emit(formatResult(id, response)));
                    };
                case "fan-out" ->
                    context -> {
                        IntStream.range(0, 20).forEach(index -> context.callAsync(call, id));
                        context.continueWith(next -> {});
                    };
                case "timer" -> context -> context.setTimer(1, id);
                default -> context -> {};
            };
        }

        @Override
        public Callback<String> processTimer(String key, Timer timer, StateReader reader) {
            return emitResponse(call, timer.tag());
        }

        private Callback<String> emitResponse(AsyncCall<String, String> declaration, String id) {
            return context ->
                    context.emitAsync(declaration, id, (response, output) -> output.emit(formatResult(id, response)));
        }

        private String formatResult(String id, CallFuture<String> response) {
            try {
                return response.get() + " response";
            } catch (AsyncCallException exception) {
                return id + " fallback";
            }
        }

        private <R> CompletableFuture<R> startCall(R result, int requestCount) {
            callCount += requestCount;
            CompletableFuture<R> response = new CompletableFuture<>();
            cluster.simulation.schedule(responseTime.toNanos(), () -> response.complete(result));
            return response;
        }
    }
}
