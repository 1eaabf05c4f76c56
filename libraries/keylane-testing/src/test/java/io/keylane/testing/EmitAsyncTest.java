package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.DataStream;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EmitAsyncTest {
    private static final ValueState<Long> TOTAL = ValueState.declare("total", Serializers.LONG);
    private static final SideOutput<DeadLetter> FAILED = new SideOutput<>("failed");
    private static final AsyncCall<Long, Long> NEGATION = declareCall(requests -> CompletableFuture.completedFuture(
            requests.stream().map(request -> -request).toList()));

    private interface Step {
        void runStep(KeyContext<Object> context, long total, StateFuture<Long> stored);
    }

    @Test
    void keepsPositionOfEachCallAmongOutputsOfRecordsAndTimers() {
        JobHarness harness = startHarness((context, total, stored) -> {
            context.emit("before " + total);
            if (total != 2) {
                context.emitAsync(NEGATION, total, (result, output) -> output.emit(result.get()));
                context.emit("between");
                context.emitAsync(NEGATION, 10 * total, (result, output) -> output.emit(result.get()));
            }
            context.setTimer(100);
        });

        addRecords(harness, 3);
        harness.endInput();

        assertThat(harness.getOutput(0, Object.class))
                .containsExactly("before 1", -1L, "between", -10L, "before 2", "before 3", -3L, "between", -30L, -100L);
    }

    @Test
    void batchesRequestsOfOneKey() {
        AsyncCall<Long, Long> batchSize = declareCall(requests ->
                CompletableFuture.completedFuture(Collections.nCopies(requests.size(), (long) requests.size())));
        JobHarness harness = startHarness((context, total, stored) ->
                context.emitAsync(batchSize, total, (result, output) -> output.emit(result.get())));

        addRecords(harness, 100);

        assertThat(harness.getOutput(Long.class)).hasSize(100).contains(4L).allMatch(size -> size <= 4);
    }

    @Test
    void discardsOnlyOutputOfHandlerThatBecomesDeadLetter() {
        JobHarness harness = startHarness((context, total, stored) -> {
            context.countRecord(RecordOutcome.LATE);
            context.emit(total);
            context.emitAsync(NEGATION, total, (result, output) -> {
                output.emit(result.get());
                if (total == 2) {
                    throw new InvalidRecordException("Injected");
                }
            });
        });

        addRecords(harness, 3);

        assertThat(harness.getOutput(Long.class)).containsExactly(1L, -1L, 2L, 3L, -3L);
        assertThat(harness.getOutput(Event.class)).containsExactly(new Event("a", 2));
        assertThat(harness.getRecordCount(RecordOutcome.DEAD_LETTERED)).isEqualTo(1);
        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isEqualTo(3);
    }

    @Test
    void makesNoCallForRecordThatBecomesDeadLetter() {
        JobHarness harness = startHarness((context, total, stored) -> {
            context.emitAsync(NEGATION, total, (result, output) -> output.emit(result.get()));
            throw new InvalidRecordException("Injected");
        });

        addRecords(harness, 2);

        assertThat(harness.getOutput(Long.class)).isEmpty();
        assertThat(harness.getOutput(Event.class)).hasSize(2);
    }

    @Test
    void failsOnlyRequestWithNullResponse() {
        AsyncCall<Long, Long> call = declareCall(requests -> CompletableFuture.completedFuture(
                requests.stream().map(request -> request == 2 ? null : request).toList()));
        JobHarness harness = startHarness((context, total, stored) ->
                context.emitAsync(call, total, (result, output) -> output.emit(result.getOrDefault(0L))));

        addRecords(harness, 3);

        assertThat(harness.getOutput(Long.class)).containsExactly(1L, 0L, 3L);
    }

    @Test
    void failsJobIfBatchHasWrongResponseCount() {
        AsyncCall<Long, Long> call = declareCall(requests -> CompletableFuture.completedFuture(List.of()));

        assertFailure(
                (context, total, stored) ->
                        context.emitAsync(call, total, (result, output) -> output.emit(result.get())),
                "responseCount=0, expected requestCount=1");
    }

    @Test
    void refusesStateInHandler() {
        assertFailure(
                (context, total, stored) ->
                        context.emitAsync(NEGATION, total, (result, output) -> context.put(TOTAL, result.get())),
                "The handler of emitAsync must use its own Output");
        assertFailure(
                (context, total, stored) ->
                        context.emitAsync(NEGATION, total, (result, output) -> output.emit(stored.getOrDefault(0L))),
                "not in the handler of emitAsync");
    }

    private static void assertFailure(Step step, String expectedMessage) {
        JobHarness harness = startHarness(step);
        addRecords(harness, 1);
        assertThatThrownBy(harness::runUntilIdle).hasMessageContaining(expectedMessage);
    }

    private static AsyncCall<Long, Long> declareCall(Function<List<Long>, CompletionStage<List<Long>>> function) {
        return AsyncCall.createBatched("model", function, Duration.ofSeconds(10), 2, 4, Duration.ofMillis(5));
    }

    private static void addRecords(JobHarness harness, int recordCount) {
        harness.addRecords(
                "events",
                LongStream.rangeClosed(1, recordCount)
                        .mapToObj(timeMillis -> new Event("a", timeMillis))
                        .toList());
    }

    private static JobHarness startHarness(Step step) {
        return JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Object> output = GraphJob.keyEvents(GraphJob.readTimedEvents(graph, "events"))
                            .withDeadLetters(FAILED)
                            .process("function", new CountingFunction(step));
                    output.writeTo(Placeholders.createSink());
                    output.getSideOutput(FAILED).map(DeadLetter::input).writeTo(Placeholders.createSink());
                }))
                .start();
    }

    private record CountingFunction(Step step) implements KeyedFunction<String, Event, Object> {
        @Override
        public List<State<?>> getStates() {
            return List.of(TOTAL);
        }

        @Override
        public Callback<Object> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(TOTAL);
            return context -> {
                long total = stored.getOrDefault(0L) + 1;
                context.put(TOTAL, total);
                step.runStep(context, total, stored);
            };
        }

        @Override
        public Callback<Object> processTimer(String key, Timer timer, StateReader reader) {
            return context ->
                    context.emitAsync(NEGATION, timer.timeMillis(), (result, output) -> output.emit(result.get()));
        }
    }
}
