package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Records that are already admitted request many entries in their callbacks, as the timers of windows do. */
class PointReadLimitTest {
    private static final int HEAP_READ_COUNT = 8000;

    private final CompletableFuture<String> response = new CompletableFuture<>();
    private final AsyncCall<String, String> call =
            new AsyncCall<>("call", request -> response, Duration.ofSeconds(10), 100);

    private boolean hasCall;
    private int heldReadCount;
    private int peakReadCount;

    @Test
    void boundsReadsOfAllKeysOfTask() {
        runRecords(1, 500);

        assertThat(peakReadCount).isLessThan(HEAP_READ_COUNT / 4);
    }

    @KnownIssue("Each task may exceed its share by one record.")
    @Test
    void failsToBoundReadsOfOneLargeRecordPerTask() {
        runRecords(4, HEAP_READ_COUNT / 2);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT));
    }

    @KnownIssue("The reads of a callback are not counted while it waits for an external call.")
    @Test
    void failsToBoundReadsOfCallbacksThatAwaitCall() {
        hasCall = true;
        runRecords(1, HEAP_READ_COUNT / 4);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT));
    }

    private void runRecords(int taskCount, int readCount) {
        TaskScenario scenario = new TaskScenario(createFunction(readCount));
        scenario.cluster.effectBudget = new EffectBudget(Long.MAX_VALUE, taskCount, 320L * HEAP_READ_COUNT);
        scenario.cluster.startAttempt(taskCount);
        List<String> keys =
                IntStream.range(0, 24).mapToObj(index -> "key-" + index).toList();
        keys.forEach(key -> scenario.sendEvent(key, 0, ""));
        scenario.cluster.simulation.schedule(Duration.ofSeconds(1).toNanos(), () -> response.complete(""));

        scenario.commitInput();

        assertThat(scenario.outputs).containsExactlyInAnyOrderElementsOf(keys);
    }

    private LambdaFunction<String> createFunction(int readCount) {
        MapState<Integer, Long> map = MapState.declare("map", Serializers.INTEGER, Serializers.LONG);
        return new LambdaFunction<>(List.of(map), (event, reader) -> {
            reader.read(map, -1);
            return context -> {
                IntStream.range(0, readCount).forEach(index -> context.read(map, index));
                if (hasCall) {
                    context.callAsync(call, event.key());
                }
                heldReadCount += readCount;
                peakReadCount = Math.max(peakReadCount, heldReadCount);
                context.continueWith(lastContext -> {
                    heldReadCount -= readCount;
                    lastContext.emit(event.key());
                });
            };
        });
    }
}
