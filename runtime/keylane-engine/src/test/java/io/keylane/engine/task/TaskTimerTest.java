package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskTimerTest {
    private static final ValueState<String> HISTORY = ValueState.declare("history", Serializers.STRING);

    /** Appends each record and timer to the key's history. The record "set" sets a timer at 100. */
    private static final LambdaFunction<String> HISTORY_FUNCTION = new LambdaFunction<>(
            List.of(HISTORY),
            (event, reader) -> {
                StateFuture<String> history = reader.read(HISTORY);
                return context -> {
                    context.put(HISTORY, history.getOrDefault("") + event.text() + " ");
                    if (event.text().equals("set")) {
                        context.setTimer(100);
                    }
                };
            },
            (timer, reader) -> {
                StateFuture<String> history = reader.read(HISTORY);
                return context -> context.emit(history.get() + "timer");
            });

    @Test
    void firesEachTimerOnceAfterOneWatermarkAndSilence() {
        TaskScenario scenario = new TaskScenario(HISTORY_FUNCTION);
        IntStream.range(0, 50).forEach(index -> scenario.sendEvent("key-" + index, 0, "set"));
        scenario.sendEvent("clock", 101, "advance");
        scenario.cluster.simulation.runFor(Duration.ofSeconds(10));
        scenario.cluster.startAttempt(2);
        scenario.cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(scenario.outputs).hasSize(50).containsOnly("set timer");
    }

    @Test
    void firesRestoredTimersAfterSlowRecordsOfTheirKeys() {
        TaskScenario scenario = new TaskScenario(
                HISTORY_FUNCTION, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT.withReadNanos(500_000_000));
        IntStream.range(0, 20).forEach(index -> scenario.sendEvent("key-" + index, 0, "set"));
        scenario.commitInput();

        scenario.cluster.startAttempt(3);
        scenario.cluster.simulation.runFor(Duration.ofSeconds(30));
        IntStream.range(0, 20).forEach(index -> scenario.sendEvent("key-" + index, 50, "slow"));
        scenario.sendEvent("clock", 101, "advance");
        scenario.commitInput();

        assertThat(scenario.outputs).hasSize(20).containsOnly("set slow timer");
    }

    @Test
    void firesExactlyRemainingTimersAfterRecoveryBetweenTimersOfOneTime() {
        int timerCount = 200;
        int timersPerSecond = 100;
        LambdaFunction<String> function = new LambdaFunction<>(
                List.of(),
                (event, reader) -> context -> {
                    if (!event.text().equals("advance")) {
                        context.setTimer(100, event.text());
                    }
                },
                (timer, reader) -> context -> context.emit(timer.tag()));
        TaskLimits limits = new TaskLimits(256 << 10, 64 << 10, 1 << 20, 1 << 20, timersPerSecond, 100_000, 1_000_000);
        TaskScenario scenario = new TaskScenario(function, limits, TaskTiming.DEFAULT);
        List<String> tags =
                IntStream.range(0, timerCount).mapToObj(Integer::toString).toList();
        tags.forEach(tag -> scenario.sendEvent("key-" + tag, 0, tag));
        scenario.commitInput();

        scenario.sendEvent("clock", 101, "advance");
        for (int taskCount : new int[] {2, 3, 1}) {
            int firedCount = scenario.outputs.size();
            scenario.runUntil(() -> scenario.outputs.size() > firedCount);
            assertThat(scenario.outputs).hasSizeLessThan(timerCount);
            scenario.cluster.startAttempt(taskCount);
        }
        scenario.cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(scenario.outputs).containsExactlyInAnyOrderElementsOf(tags);
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void spreadsHundredThousandTimersOfOneKeyOverCheckpoints() {
        int timerCount = 100_000;
        int timersPerSecond = 20_000;
        int[] startedCount = {0};
        int[] finishedCount = {0};
        LambdaFunction<String> function = new LambdaFunction<>(
                List.of(HISTORY),
                (event, reader) -> context -> context.setTimer(100, event.text()),
                (timer, reader) -> {
                    assertThat(++startedCount[0] - finishedCount[0]).isLessThan(timerCount / 5);
                    reader.read(HISTORY);
                    return context -> {
                        finishedCount[0]++;
                        context.emit(timer.tag());
                    };
                });
        TaskLimits limits = new TaskLimits(256 << 10, 64 << 10, 1 << 20, 1 << 20, timersPerSecond, 100_000, 1_000_000);
        TaskScenario scenario = new TaskScenario(function, limits, TaskTiming.DEFAULT);
        List<String> tags = IntStream.range(timerCount, 2 * timerCount)
                .mapToObj(Integer::toString)
                .toList();
        tags.forEach(tag -> scenario.sendEvent("hot", 0, tag));
        scenario.commitInput();

        scenario.sendEvent("clock", 101, "late");
        scenario.runUntil(() -> !scenario.outputs.isEmpty());
        assertThat(scenario.outputs).hasSizeLessThan(timerCount / 5);
        scenario.commitInput();

        scenario.outputs.remove("late");
        assertThat(scenario.outputs).isEqualTo(tags);
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void spreadsChainOfPeriodicTimersOverCheckpoints() {
        int timerCount = 100_000;
        LambdaFunction<String> function = new LambdaFunction<>(
                List.of(),
                (event, reader) -> context -> {
                    if (event.text().equals("start")) {
                        context.setTimer(1000);
                    }
                },
                (timer, reader) -> context -> {
                    context.emit(Long.toString(timer.timeMillis()));
                    context.setTimer(timer.timeMillis() + 1000);
                });
        TaskScenario scenario = new TaskScenario(function);
        scenario.sendEvent("periodic", 0, "start");
        scenario.commitInput();

        scenario.sendEvent("clock", timerCount * 1000L + 1, "advance");
        scenario.runUntil(() -> !scenario.outputs.isEmpty());
        assertThat(scenario.outputs).hasSizeLessThan(timerCount / 5);
        scenario.commitInput();

        assertThat(scenario.outputs)
                .isEqualTo(IntStream.rangeClosed(1, timerCount)
                        .mapToObj(second -> Long.toString(second * 1000L))
                        .toList());
    }

    @Test
    void advancesWatermarkOverRecordsThatTouchNoStateEmitNothingOrAreFiltered() {
        LambdaFunction<String> function = new LambdaFunction<>(List.of(), (event, reader) -> context -> {
            if (event.text().equals("set")) {
                context.setTimer(event.timeMillis() + 10);
            }
        });
        TaskScenario scenario = new TaskScenario(
                events -> TaskScenario.processByKey(
                        events.filter(event -> !event.text().equals("rejected")), function),
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);
        scenario.cluster.startAttempt(2);
        for (int round = 0; round < 20; round++) {
            scenario.sendEvent("key-" + round, round * 100L, "set");
            scenario.sendEvent("key-" + round, round * 100L + 1, "ignored");
            scenario.input.appendMarker(0);
            scenario.sendEvent("key-" + round, round * 100L + 11, "rejected");
            scenario.commitInput();

            assertThat(scenario.outputs).hasSize(round + 1).endsWith("timer " + (round * 100 + 10));
        }
    }
}
