package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that are already admitted request many entries in their callbacks, as the timers of windows do. */
class PointReadLimitTest {
    private static final int HEAP_READ_COUNT = 8000;
    private static final MapState<Integer, Long> MAP = MapState.declare("map", Serializers.INTEGER, Serializers.LONG);
    private static final TaskTiming SLOW_SCANS =
            new TaskTiming(5_000_000, 200_000_000, 1_000_000, 1_000_000, 20_000_000, 3, 1000);

    private final CompletableFuture<String> response = new CompletableFuture<>();
    private final AsyncCall<String, String> call =
            new AsyncCall<>("call", request -> response, Duration.ofSeconds(10), 100);

    private long effectBytes = Long.MAX_VALUE;

    /** The requests of the callback that precedes the one with many reads. */
    private Consumer<KeyContext<String>> firstRequests = context -> {};

    /** The further requests of the callback with many reads. */
    private Consumer<KeyContext<String>> otherRequests = context -> {};

    private int heldReadCount;
    private int peakReadCount;

    @Test
    void boundsReadsOfAllKeysOfTask() {
        runRecords(1, 500);

        assertThat(peakReadCount).isLessThan(HEAP_READ_COUNT / 4);
    }

    @Test
    void boundsReadsOfOneLargeRecordPerTask() {
        runRecords(4, HEAP_READ_COUNT / 2);

        assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT / 2);
    }

    @ParameterizedTest(name = "taskCount={0}")
    @ValueSource(ints = {1, 4})
    void boundsReadsOfCallbacksThatAwaitCall(int taskCount) {
        otherRequests = context -> context.callAsync(call, "");

        runRecords(taskCount, HEAP_READ_COUNT / 4);

        assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT / 4);
    }

    /** With a budget of one byte, each scan waits for the older ones. */
    @ParameterizedTest(name = "effectBytes={0} hasEarlierScan={1}")
    @CsvSource({"1000000000,false", "1000000000,true", "4,false", "4,true"})
    void boundsReadsOfCallbacksThatAwaitScan(long budgetBytes, boolean hasEarlierScan) {
        effectBytes = budgetBytes;
        otherRequests = context -> context.readPage(MAP, 100);
        if (hasEarlierScan) {
            firstRequests = context -> context.readPage(MAP, 1);
        }

        runRecords(1, HEAP_READ_COUNT / 4);

        assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT / 2);
    }

    @Test
    void boundsReadsOfCallbacksThatAlreadyHoldSome() {
        firstRequests = context -> IntStream.range(2, 30).forEach(index -> context.read(MAP, -index));

        runRecords(1, HEAP_READ_COUNT / 4);

        assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT / 2);
    }

    @Test
    void boundsReadsOfOneLargeRecordPerTaskThatAwaitsScan() {
        otherRequests = context -> context.readPage(MAP, 100);

        runRecords(4, HEAP_READ_COUNT / 2);

        assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT / 2);
    }

    @Test
    void boundsReadsOfOneLargeRecordPerTaskThatHoldsPage() {
        firstRequests = context -> context.readPage(MAP, 1);
        otherRequests = context -> context.callAsync(call, "");

        runRecords(4, HEAP_READ_COUNT / 2);

        assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT / 2);
    }

    /** With a budget of one byte, each scan waits for the older ones of its task. */
    @ParameterizedTest(name = "effectBytes={0}")
    @ValueSource(longs = {1_000_000_000, 4})
    void boundsReadsOfOneLargeRecordPerTaskBetweenTwoScans(long budgetBytes) {
        effectBytes = budgetBytes;
        firstRequests = context -> context.readPage(MAP, 1);
        otherRequests = context -> context.readPage(MAP, 100);

        runRecords(4, HEAP_READ_COUNT / 2);

        assertThat(peakReadCount).isLessThanOrEqualTo(HEAP_READ_COUNT);
    }

    @Test
    void releasesReadsOfEndedAttempt() {
        otherRequests = context -> {
            throw new IllegalStateException("The callback fails after its reads");
        };
        TaskScenario scenario = startScenario(4, HEAP_READ_COUNT / 2);
        scenario.sendEvent("key", 0, "");
        scenario.runUntilFailure();

        otherRequests = context -> {};
        scenario.cluster.startAttempt(4);
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("key");
    }

    private void runRecords(int taskCount, int readCount) {
        TaskScenario scenario = startScenario(taskCount, readCount);
        List<String> keys =
                IntStream.range(0, 24).mapToObj(index -> "key-" + index).toList();
        keys.forEach(key -> scenario.sendEvent(key, 0, ""));
        scenario.cluster.simulation.schedule(Duration.ofSeconds(1).toNanos(), () -> response.complete(""));

        scenario.commitInput();

        assertThat(scenario.outputs).containsExactlyInAnyOrderElementsOf(keys);
    }

    private TaskScenario startScenario(int taskCount, int readCount) {
        TaskScenario scenario = new TaskScenario(
                new LambdaFunction<String>(List.of(MAP), (event, reader) -> {
                    reader.read(MAP, -1);
                    return context -> {
                        firstRequests.accept(context);
                        context.continueWith(createLargeReader(event.key(), readCount));
                    };
                }),
                TaskScenario.DEFAULT_LIMITS,
                SLOW_SCANS);
        scenario.cluster.effectBudget = new EffectBudget(effectBytes, taskCount, 320L * HEAP_READ_COUNT);
        scenario.cluster.startAttempt(taskCount);
        return scenario;
    }

    private Callback<String> createLargeReader(String key, int readCount) {
        return context -> {
            IntStream.range(0, readCount).forEach(index -> context.read(MAP, index));
            otherRequests.accept(context);
            heldReadCount += readCount;
            peakReadCount = Math.max(peakReadCount, heldReadCount);
            context.continueWith(lastContext -> {
                heldReadCount -= readCount;
                lastContext.emit(key);
            });
        };
    }
}
