package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputLimitTest {
    private static final long MILLISECOND = 1_000_000;
    private static final ValueState<Integer> COUNT = ValueState.declare("count", Serializers.INTEGER);
    private static final MapState<Integer, String> ENTRIES =
            MapState.declare("entries", Serializers.INTEGER, Serializers.STRING);

    /** Each record's second read depends on the previous record's write, so run-ahead cannot predict it. */
    private static final LambdaFunction<String> CHAINED_READS =
            new LambdaFunction<>(List.of(COUNT, ENTRIES), (event, reader) -> {
                StateFuture<Integer> count = reader.read(COUNT);
                return first -> {
                    int index = count.getOrDefault(0);
                    StateFuture<String> entry = first.read(ENTRIES, index);
                    first.put(COUNT, index + 1);
                    first.continueWith(second -> second.emit(index + entry.getOrDefault("")));
                };
            });

    @Test
    void keepsCompletingCheckpointsBehindSlowKeyAndReportsIt() {
        TaskScenario scenario = new TaskScenario(CHAINED_READS);
        IntStream.range(0, 20_000).forEach(number -> scenario.sendEvent("slow", 0, ""));

        // The whole input takes about a minute. Without a bound on the queue, no checkpoint would complete before that.
        scenario.cluster.simulation.runFor(Duration.ofSeconds(2));
        for (int second = 0; second < 10; second++) {
            int oldOutputCount = scenario.outputs.size();
            scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
            assertThat(scenario.outputs.size() - oldOutputCount).isGreaterThan(100);
        }

        scenario.runUntil(
                () -> !scenario.cluster.getHosts().get(0).getKeyReports().isEmpty());
        assertThat(scenario.cluster.getHosts().get(0).getKeyReports())
                .singleElement()
                .satisfies(report -> {
                    assertThat(report.key()).asString(StandardCharsets.UTF_8).isEqualTo("slow");
                    assertThat(report.isSlow()).isTrue();
                    assertThat(report.drainMillis()).isBetween(10L, 1000L);
                });
        scenario.commitInput();
        assertThat(scenario.outputs)
                .isEqualTo(
                        IntStream.range(0, 20_000).mapToObj(Integer::toString).toList());
    }

    @Test
    void keepsManyReadsInFlightOnSlowStorage() {
        TaskScenario scenario = new TaskScenario(
                CHAINED_READS, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT.withReadNanos(200 * MILLISECOND));
        IntStream.range(0, 20_000).forEach(number -> scenario.sendEvent("key-" + number, 0, ""));

        scenario.cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(scenario.outputs).hasSize(20_000);
    }

    @Test
    void reportsHotKeyThatKeepsUp() {
        Callback<String> noEffect = context -> {};
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(), (event, reader) -> noEffect));
        for (int number = 0; number < 25_000; number++) {
            scenario.sendEvent(number % 2 == 0 ? "hot" : "key-" + number, 0, "");
            scenario.cluster.simulation.runFor(Duration.ofNanos(100_000));
        }

        assertThat(scenario.cluster.getHosts().get(0).getKeyReports())
                .singleElement()
                .satisfies(report -> {
                    assertThat(report.key()).asString(StandardCharsets.UTF_8).isEqualTo("hot");
                    assertThat(report.isSlow()).isFalse();
                    assertThat(report.recordsPerSecond()).isBetween(4_000L, 6_000L);
                });
    }

    @Test
    void reportsHotKeyOfSlowPeriodicInputInEachSecond() {
        Callback<String> noEffect = context -> {};
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(), (event, reader) -> noEffect));
        for (int number = 1; number <= 12_000; number++) {
            scenario.sendEvent(number % 20 == 0 ? "hot" : "key-" + number, 0, "");
            scenario.cluster.simulation.runFor(Duration.ofNanos(500_000));
            if (number > 2000 && number % 2000 == 0) {
                assertThat(scenario.cluster.getHosts().get(0).getKeyReports())
                        .singleElement()
                        .satisfies(
                                report -> assertThat(report.recordsPerSecond()).isBetween(65L, 135L));
            }
        }
    }

    @Test
    void measuresWatermarkUntilItsTimerHasRun() {
        var function = new LambdaFunction<String>(
                List.of(ENTRIES), (event, reader) -> context -> context.setTimer(10, ""), (timer, reader) -> {
                    List<StateFuture<String>> entries = IntStream.range(0, 100)
                            .mapToObj(index -> reader.read(ENTRIES, index))
                            .toList();
                    return context -> context.emit("timer " + entries.size());
                });
        TaskScenario scenario = new TaskScenario(
                function, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT.withReadNanos(200 * MILLISECOND));
        scenario.sendEvent("key", 0, "");
        scenario.commitInput();
        var latency = scenario.cluster
                .getHosts()
                .get(0)
                .registry
                .get("keylane.task.watermark.latency")
                .timer();
        double oldMillis = latency.totalTime(TimeUnit.MILLISECONDS);

        scenario.sendEvent("other", 11, "");
        scenario.commitInput();

        assertThat(latency.totalTime(TimeUnit.MILLISECONDS) - oldMillis)
                .as("the slowest of 100 reads")
                .isGreaterThan(150);
    }
}
