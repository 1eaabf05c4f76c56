package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimerQueueLimitTest {
    private static final MapState<String, String> MAP = MapState.declare("map", Serializers.STRING, Serializers.STRING);
    private static final int TIMER_COUNT = 20_000;
    private static final long READ_NANOS = 20_000_000;

    private int firedCount;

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
}
