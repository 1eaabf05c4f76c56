package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.temporal.SequencePattern;
import io.keylane.api.window.Windows;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Holds the watermark inside a burst of timers, by a quota of 20 timers per second. */
class TimerBurstOrderTest {
    private static final TaskLimits LIMITS = new TaskLimits(1 << 24, 1 << 24, 1 << 24, 1 << 24, 20, 0, 0);
    private static final Serializer<Event> EVENTS = Serializers.forRecord(Event.class);
    private static final SideOutput<Event> LATE = new SideOutput<>("late");
    private static final int KEY_COUNT = 200;

    @Test
    void treatsRecordAsLateOnceItsOwnWindowHasFired() {
        TaskScenario scenario = new TaskScenario(
                events -> {
                    DataStream<String> results = events.keyBy(Event::key, Serializers.STRING, EVENTS)
                            .window(Windows.createTumbling(Duration.ofMillis(10)), Event::timeMillis)
                            .withLateRecords(LATE)
                            .process(
                                    "window",
                                    (key, window, contents, output) -> output.emit(key + " has " + contents.size()));
                    return results.union(results.getSideOutput(LATE).map(event -> event.key() + " is late"));
                },
                LIMITS,
                TaskTiming.DEFAULT);
        startBurst(scenario);
        scenario.runUntil(() -> scenario.outputs.contains("100 has 1"));

        scenario.cluster.startAttempt(1);
        scenario.sendEvent("100", 5, "");
        scenario.sendEvent("299", 5, "");
        scenario.commitInput();

        assertThat(scenario.outputs).hasSize(KEY_COUNT + 1).contains("100 is late", "299 has 2");
    }

    @Test
    void countsOrderedRecordsThatWaitedBehindCleanupOfOtherKeyGroups() {
        ToLongFunction<Event> recordTime = event -> event.timeMillis() + 100;
        TaskScenario scenario = new TaskScenario(
                events -> {
                    DataStream<String> results = events.keyBy(Event::key, Serializers.STRING, EVENTS)
                            .orderByEventTime(recordTime)
                            .window(Windows.createTumbling(Duration.ofMillis(10)), recordTime)
                            .withLateRecords(LATE)
                            .process(
                                    "window",
                                    (key, window, contents, output) -> output.emit(key + " has " + contents.size()));
                    return results.union(results.getSideOutput(LATE).map(event -> event.key() + " is late"));
                },
                LIMITS,
                TaskTiming.DEFAULT);
        scenario.sendEvent("lagging", 5, "");
        scenario.sendEvent("lagging", 9, "");
        scenario.commitInput();

        scenario.cluster.startAttemptBehindCleanup("window", 119);
        scenario.sendEvent("leading", 9, "");
        scenario.sendEvent("clock", 200, "");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactlyInAnyOrder("lagging has 2", "leading is late");
    }

    @Test
    void keepsPartialMatchOfKeyThatWasAheadOfMergedKeyGroups() {
        SequencePattern<Event> pattern = SequencePattern.<Event>builder(Duration.ofSeconds(1))
                .addStep(event -> event.text().equals("first"))
                .addStep(event -> event.text().equals("second"))
                .build();
        TaskScenario scenario = new TaskScenario(
                events -> events.keyBy(Event::key, Serializers.STRING, EVENTS)
                        .matchPattern("pattern", pattern, Event::timeMillis)
                        .map(match -> match.get(0).key() + " matches"),
                LIMITS,
                TaskTiming.DEFAULT);
        scenario.sendEvent("leading", 100, "first");
        scenario.sendEvent("clock", 110, "");
        scenario.commitInput();

        scenario.cluster.startAttemptAtWatermark(50);
        scenario.sendEvent("leading", 90, "second");
        scenario.sendEvent("leading", 120, "second");
        scenario.sendEvent("clock", 200, "");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("leading matches");
    }

    /** At time 30, each key has the cleanup timer of its session [0, 5) and then the firing timer of [25, 30). */
    @Test
    void firesSessionOnceForRecordBetweenTimersOfOneTime() {
        TaskScenario scenario = new TaskScenario(
                events -> events.keyBy(Event::key, Serializers.STRING, EVENTS)
                        .window(Windows.createSessions(Duration.ofMillis(5)), Event::timeMillis)
                        .withAllowedLateness(Duration.ofMillis(20))
                        .countRecords("sessions")
                        .filter(result -> result.window().startMillis() == 25)
                        .map(result -> result.key() + " has " + result.value()),
                LIMITS,
                TaskTiming.DEFAULT);
        List<String> keys =
                IntStream.range(0, KEY_COUNT).mapToObj(Integer::toString).toList();
        keys.forEach(key -> scenario.sendEvent(key, 0, ""));
        keys.forEach(key -> scenario.sendEvent(key, 25, ""));
        scenario.commitInput();
        scenario.cluster.simulation.runFor(Duration.ofSeconds(30));
        scenario.sendEvent("clock", 35, "");
        scenario.runUntil(() -> !scenario.outputs.isEmpty());

        keys.forEach(key -> scenario.sendEvent(key, 25, ""));
        scenario.commitInput();
        scenario.cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(scenario.outputs)
                .doesNotHaveDuplicates()
                .containsAll(keys.stream().map(key -> key + " has 2").toList());
    }

    @Test
    void restoresWatermarkOfFragmentThatIsAheadOfLastFragment() {
        LambdaFunction<String> last = new LambdaFunction<>(List.of(), (event, reader) -> context -> {
            context.setTimer(event.timeMillis());
            context.emit(event.text());
        });
        TaskScenario scenario = new TaskScenario(
                events -> TaskScenario.processByKey(
                        events.keyBy(Event::key, Serializers.STRING, EVENTS)
                                .process(
                                        "first",
                                        new LambdaFunction<>(
                                                List.of(),
                                                (event, reader) -> context ->
                                                        context.emit(event.key() + " " + context.getWatermark())))
                                .map(text -> new Event(text, 5, text)),
                        last),
                LIMITS,
                TaskTiming.DEFAULT);
        startBurst(scenario);
        scenario.runUntil(() -> scenario.outputs.contains("timer 5"));

        scenario.cluster.startAttempt(1);
        scenario.sendEvent("probe", 0, "");
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(scenario.cluster.getExpiryWatermark(0)).isEqualTo(4);
        assertThat(scenario.outputs).contains("probe 999");
    }

    @Test
    void firesTimersAsFastAsWindowsSetThem() {
        TaskScenario scenario = new TaskScenario(
                events -> events.keyBy(Event::key, Serializers.STRING, EVENTS)
                        .window(Windows.createSessions(Duration.ofMillis(5)), Event::timeMillis)
                        .withAllowedLateness(Duration.ofMillis(5))
                        .countRecords("sessions")
                        .map(result -> Long.toString(result.value())),
                LIMITS,
                TaskTiming.DEFAULT);

        // Each session has two records and three timers: the first, its move to the end, and the cleanup.
        for (int index = 0; index < 4000; index++) {
            scenario.sendEvent("key " + index / 2, index, "");
            scenario.cluster.simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(scenario.outputs).hasSizeGreaterThan(1700).containsOnly("2");
    }

    private static void startBurst(TaskScenario scenario) {
        IntStream.range(100, 100 + KEY_COUNT).forEach(key -> scenario.sendEvent(Integer.toString(key), 5, ""));
        scenario.commitInput();
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
        scenario.sendEvent("clock", 1000, "");
    }
}
