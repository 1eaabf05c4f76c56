package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerQueueLimitTest {
    private static final MapState<String, String> MAP = MapState.declare("map", Serializers.STRING, Serializers.STRING);
    private static final int TIMER_COUNT = 20_000;
    private static final long READ_NANOS = 20_000_000;

    private int firedCount;
    private boolean hasFiredOtherTimer;

    @ParameterizedTest(name = "stepMillis={0} dependentReadCount={1}")
    @CsvSource({"0,1", "1,0"})
    void doublesBoundOfFastKeyPerRoundTrip(int stepMillis, int dependentReadCount) {
        LambdaFunction<String> function = new LambdaFunction<>(
                List.of(MAP),
                (event, reader) -> context -> IntStream.range(0, event.text().isEmpty() ? 0 : TIMER_COUNT)
                        .forEach(index -> context.setTimer(1000 + (long) index * stepMillis, "tag " + index)),
                (timer, reader) -> {
                    reader.read(MAP, timer.tag());
                    return context -> {
                        if (firedCount++ < dependentReadCount) {
                            context.read(MAP, "dependent " + timer.tag());
                            context.continueWith(next -> {});
                        }
                    };
                });
        TaskScenario scenario =
                new TaskScenario(function, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT.withReadNanos(READ_NANOS));
        scenario.sendEvent("key", 0, "set");
        scenario.commitInput();
        long startNanos = scenario.cluster.simulation.getNanos();

        scenario.sendEvent("key", 1_000_000, "");
        scenario.runUntil(() -> firedCount == TIMER_COUNT);

        assertThat(Duration.ofNanos(scenario.cluster.simulation.getNanos() - startNanos))
                .isLessThan(Duration.ofSeconds(10));
    }

    @ParameterizedTest(name = "slowTimerMillis={0}")
    @ValueSource(longs = {1000, 1001})
    void keepsBoundOfFastKeyFromSlowKey(long slowTimerMillis) {
        LambdaFunction<String> function = new LambdaFunction<>(
                List.of(MAP),
                (event, reader) -> context -> IntStream.range(0, Integer.parseInt(event.text()))
                        .forEach(index -> context.setTimer(
                                event.key().equals("fast") ? 1000 : slowTimerMillis, event.key() + index)),
                (timer, reader) -> {
                    reader.read(MAP, timer.tag());
                    return context -> {
                        if (timer.tag().startsWith("slow")) {
                            context.read(MAP, "dependent " + firedCount++);
                            context.continueWith(next -> next.emit("fired"));
                        }
                    };
                });
        TaskScenario scenario =
                new TaskScenario(function, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT.withReadNanos(READ_NANOS));
        scenario.sendEvent("fast", 0, "5000");
        scenario.sendEvent("slow", 0, "1000");
        scenario.commitInput();

        scenario.sendEvent("other", 1_000_000, "0");
        scenario.runUntil(() -> !scenario.outputs.isEmpty());

        assertThat(scenario.outputs).as("the timers of one checkpoint").hasSizeLessThan(150);
    }

    /** The fast processing-time timers raise their bound, so that hundreds of slow ones are queued. */
    @Test
    void defersNoEventTimerForQueuedProcessingTimersOfItsKey() {
        int fastTimerCount = 1000;
        LambdaFunction<String> function = new LambdaFunction<>(
                List.of(MAP),
                (event, reader) -> context -> {
                    if (event.text().equals("processing")) {
                        IntStream.range(0, 2 * fastTimerCount)
                                .forEach(index -> context.setProcessingTimer(0, "tag " + index));
                    } else if (!event.text().isEmpty()) {
                        context.setTimer(Long.parseLong(event.text()), event.key());
                    }
                },
                (timer, reader) -> {
                    reader.read(MAP, timer.tag());
                    return context -> {
                        hasFiredOtherTimer |= timer.tag().equals("other");
                        if (firedCount++ >= fastTimerCount) {
                            context.read(MAP, "dependent " + timer.tag());
                            context.continueWith(next -> {});
                        }
                    };
                });
        TaskScenario scenario =
                new TaskScenario(function, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT.withReadNanos(READ_NANOS));
        scenario.sendEvent("busy", 900, "1000");
        scenario.sendEvent("other", 900, "1001");
        scenario.commitInput();
        scenario.sendEvent("busy", 900, "processing");
        scenario.runUntil(() -> firedCount > fastTimerCount);

        scenario.sendEvent("third", 1100, "");
        scenario.runUntil(() -> hasFiredOtherTimer);

        assertThat(firedCount).isLessThan(fastTimerCount + 20);
    }
}
