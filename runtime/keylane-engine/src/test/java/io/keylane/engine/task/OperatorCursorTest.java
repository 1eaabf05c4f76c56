package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.engine.timer.TaskClock;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Restores an operator that is ahead of its task's cursor, as after a rescale, in a chain or beside an added operator. */
class OperatorCursorTest {
    private static final long MILLISECOND = 1_000_000;

    /** The sources report their watermark and their end long after the restored timers have loaded. */
    private static final TaskTiming SLOW_EXCHANGE =
            new TaskTiming(MILLISECOND, MILLISECOND, 20_000 * MILLISECOND, MILLISECOND, 500 * MILLISECOND, 3, 1000);

    private static final Duration DOWNTIME = Duration.ofHours(1);
    private static final long WAKE_UP_MILLIS = SimulatedNode.START_EPOCH_MILLIS + DOWNTIME.toMillis();
    private static final MapState<String, Long> ENTRIES = MapState.declare(
                    "entries", Serializers.STRING, Serializers.LONG)
            .withTtl(Duration.ofMillis(100), timeMillis -> timeMillis);

    @Test
    void firesLateTimerOnceIfScanLoadsItWhileItIsQueued() {
        var function = new LambdaFunction<String>(
                List.of(ENTRIES), (event, reader) -> context -> context.setTimer(100, event.key()), (timer, reader) -> {
                    reader.read(ENTRIES, "cold");
                    return context -> context.emit(timer.tag());
                });
        // The first scans return while the late timers wait for their reads.
        var timing = new TaskTiming(
                2000 * MILLISECOND, 300 * MILLISECOND, MILLISECOND, MILLISECOND, 20 * MILLISECOND, 3, 1000);
        TaskScenario scenario = new TaskScenario(function, TaskScenario.DEFAULT_LIMITS, timing);
        scenario.cluster.startAttemptBehindOperator("operator", 1000);
        List<String> keys =
                IntStream.range(0, 8).mapToObj(index -> "key-" + index).toList();

        keys.forEach(key -> scenario.sendEvent(key, 2000, ""));
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void setsNoProcessingTimerAtFinalWatermarkOfOperator() {
        var function = new LambdaFunction<String>(
                List.of(),
                (event, reader) -> context -> context.setProcessingTimer(WAKE_UP_MILLIS, "first"),
                (timer, reader) -> context -> {
                    context.emit(timer.tag());
                    context.setProcessingTimer(timer.timeMillis() + DOWNTIME.toMillis(), "successor");
                });

        assertThat(recoverAfterEndOfInput(function, TaskClock.FINAL_WATERMARK)).containsExactly("first");
    }

    @Test
    void reportsEndOfInputToLateTimerBeforeSourcesEndAgain() {
        var function = new LambdaFunction<String>(
                List.of(),
                (event, reader) -> context -> context.setProcessingTimer(WAKE_UP_MILLIS, "setter"),
                (timer, reader) -> context -> {
                    context.emit(timer.tag() + " " + context.isEndOfInput());
                    if (timer.tag().equals("setter")) {
                        context.setTimer(500, "late");
                    }
                });

        assertThat(recoverAfterEndOfInput(function, 1000)).containsExactly("setter false", "late true");
    }

    @Test
    void keepsEntryThatOnlyTimerBeyondEndOfInputSeesAsExpired() {
        var function = new LambdaFunction<String>(
                List.of(ENTRIES),
                (event, reader) -> context -> {
                    context.put(ENTRIES, "entry", event.timeMillis());
                    context.setProcessingTimer(WAKE_UP_MILLIS, "setter");
                    context.setProcessingTimer(WAKE_UP_MILLIS + 1, "reader");
                },
                (timer, reader) -> {
                    var entries = reader.readAll(ENTRIES);
                    return context -> {
                        context.emit(timer.tag() + " " + entries.get().size());
                        if (timer.tag().equals("setter")) {
                            context.setTimer(500, "late");
                        }
                    };
                });

        assertThat(recoverAfterEndOfInput(function, 1000)).containsExactly("setter 1", "late 0", "reader 1");
    }

    /** Runs one event, recovers after {@link #DOWNTIME} at {@code operatorWatermark}, and returns all output. */
    private static List<String> recoverAfterEndOfInput(LambdaFunction<String> function, long operatorWatermark) {
        TaskScenario scenario = new TaskScenario(function, TaskScenario.DEFAULT_LIMITS, SLOW_EXCHANGE);
        scenario.sendEvent("key", 10, "");
        scenario.commitInput();
        scenario.cluster.simulation.findRunningNode("worker").setPaused(true);
        scenario.input.endPartition(0);
        scenario.cluster.simulation.runFor(DOWNTIME);

        scenario.cluster.startAttemptBehindOperator("operator", operatorWatermark);
        scenario.runUntil(() -> scenario.cluster.getWatermark(0) == Timer.END_OF_INPUT_MILLIS);
        return scenario.outputs;
    }
}
