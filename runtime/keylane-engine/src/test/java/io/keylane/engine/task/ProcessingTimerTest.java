package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TimeDomain;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.engine.timer.TaskClock;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessingTimerTest {
    /** An event's time is its timer's delay. A timer with the tag "periodic" sets its successor. */
    private static final LambdaFunction<String> FUNCTION = new LambdaFunction<>(
            List.of(),
            (event, reader) -> context ->
                    context.setProcessingTimer(SimulatedNode.START_EPOCH_MILLIS + event.timeMillis(), event.text()),
            (timer, reader) -> context -> {
                context.emit(timer.tag() + " " + (timer.timeMillis() - SimulatedNode.START_EPOCH_MILLIS));
                if (timer.tag().equals("periodic")) {
                    context.setProcessingTimer(timer.timeMillis() + 10_000, timer.tag());
                }
            });

    private static final ValueState<Long> UNCACHED = ValueState.declare("uncached", Serializers.LONG);
    private static final long FLUSH_TIME_MILLIS = SimulatedNode.START_EPOCH_MILLIS + 1_000_000_000;

    private TaskScenario scenario = new TaskScenario(FUNCTION, TaskLimits.createDefault(20_000), TaskTiming.DEFAULT);

    @Test
    void firesOnceAtItsTimeAfterRecovery() {
        scenario.sendEvent("key", 10_000, "periodic");
        scenario.commitInput();

        for (int attempt = 0; attempt < 5; attempt++) {
            scenario.cluster.startAttempt(1 + attempt % 2);
            scenario.cluster.simulation.runFor(Duration.ofSeconds(7));
        }

        assertThat(scenario.outputs).containsExactly("periodic 10000", "periodic 20000", "periodic 30000");
    }

    @Test
    void followsCorrectionOfWrongClock() {
        scenario.cluster.clockErrorMillis = 3_600_000;
        scenario.sendEvent("key", 0, "past");
        scenario.runUntil(() -> !scenario.outputs.isEmpty());

        scenario.cluster.clockErrorMillis = 0;
        scenario.sendEvent("key", 60_000, "future");
        scenario.sendEvent("key", 5_000, "near");
        scenario.cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(scenario.outputs).containsExactly("past 0", "near 5000");
    }

    @Test
    void detectsFutureDatedRecordAfterCorrectionOfWrongClock() {
        scenario.cluster.clockErrorMillis = 3_600_000;
        scenario.sendEvent("key", SimulatedNode.START_EPOCH_MILLIS, "once");
        scenario.commitInput();

        scenario.cluster.clockErrorMillis = 0;
        scenario.sendEvent("key", SimulatedNode.START_EPOCH_MILLIS + 1_800_000, "once");
        scenario.commitInput();

        assertThat(scenario.cluster.getWatermark(0)).isEqualTo(SimulatedNode.START_EPOCH_MILLIS - 1);
    }

    @Test
    void firesMoreTimersThanFitInMemoryInTimeOrder() {
        List<Integer> delays = IntStream.range(60_000, 63_000).boxed().toList();
        delays.forEach(delay -> scenario.sendEvent("key", 122_999 - delay, "once"));

        scenario.runUntil(() -> scenario.outputs.size() >= delays.size());

        assertThat(scenario.outputs)
                .isEqualTo(delays.stream().map(delay -> "once " + delay).toList());
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void firesPendingTimersBeforeBoundedInputFinishes() {
        scenario.sendEvent("key", 1_000_000_000, "periodic");
        scenario.input.endPartition(0);

        scenario.runUntil(() -> IntStream.range(0, 4)
                .allMatch(shard -> scenario.cluster.getWatermark(shard) == Timer.END_OF_INPUT_MILLIS));

        assertThat(scenario.outputs).containsExactly("periodic 1000000000");
    }

    @ParameterizedTest(name = "cause={0} isChained={1}")
    @CsvSource({"record,false", "event-timer,false", "record,true"})
    void firesInTimeOrderIfInputEndsBeforeSlowReadSetsTimer(String cause, boolean isChained) {
        var function = new LambdaFunction<String>(
                List.of(UNCACHED),
                (event, reader) -> switch (event.text()) {
                    case "cleanup" -> context -> context.setProcessingTimer(FLUSH_TIME_MILLIS + 1, "cleanup");
                    case "event-timer" -> {
                        var value = reader.read(UNCACHED);
                        yield context -> context.setTimer(value.getOrDefault(1000L));
                    }
                    default -> setFlushTimerAfterRead(reader);
                },
                (timer, reader) -> timer.domain() == TimeDomain.EVENT_TIME
                        ? setFlushTimerAfterRead(reader)
                        : context -> context.emit(timer.tag()));
        long millisecond = 1_000_000;
        scenario = new TaskScenario(
                events -> TaskScenario.processByKey(isChained ? delayUntilEnd(events) : events, function),
                TaskScenario.DEFAULT_LIMITS,
                new TaskTiming(1000 * millisecond, millisecond, millisecond, millisecond, 20 * millisecond, 3, 1000));
        scenario.sendEvent("key", Long.MIN_VALUE + 1, "cleanup");
        scenario.sendEvent("key", Long.MIN_VALUE + 1, cause);
        scenario.input.endPartition(0);

        scenario.runUntil(() -> scenario.outputs.size() == 2);

        assertThat(scenario.outputs).containsExactly("flush", "cleanup");
    }

    @ParameterizedTest(name = "usesEventTimer={0} isChained={1}")
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void finishesBoundedInputWhileSlowTimersAreAlwaysDue(boolean usesEventTimer, boolean isChained) {
        var function = new LambdaFunction<String>(
                List.of(UNCACHED),
                (event, reader) -> context -> context.setProcessingTimer(context.getProcessingTime(), ""),
                (timer, reader) -> {
                    reader.read(UNCACHED);
                    return context -> {
                        context.emit("fired");
                        if (usesEventTimer && timer.domain() == TimeDomain.PROCESSING_TIME) {
                            context.setTimer(context.getWatermark());
                        } else {
                            context.setProcessingTimer(context.getProcessingTime(), "");
                        }
                    };
                });
        long millisecond = 1_000_000;
        scenario = new TaskScenario(
                events -> TaskScenario.processByKey(isChained ? forwardEvents(events) : events, function),
                TaskLimits.createDefault(1),
                new TaskTiming(50 * millisecond, millisecond, millisecond, millisecond, 20 * millisecond, 3, 1000));
        int keyCount = 20;
        IntStream.range(0, keyCount).forEach(index -> scenario.sendEvent("key-" + index, 1000, ""));
        scenario.runUntil(() -> scenario.outputs.size() > 10 * keyCount);
        int firedCount = scenario.outputs.size();

        scenario.input.endPartition(0);
        scenario.runUntil(() -> IntStream.range(0, 4)
                .allMatch(shard -> scenario.cluster.getWatermark(shard) == Timer.END_OF_INPUT_MILLIS));

        assertThat(scenario.outputs).hasSizeLessThan(firedCount + 10 * keyCount);
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void setsNoTimerAfterRecoveryAtEndOfBoundedInput() {
        // The slow exchange reports the end of the input only after the restored timers have started to fire.
        long millisecond = 1_000_000;
        var timing =
                new TaskTiming(millisecond, 5 * millisecond, 2000 * millisecond, millisecond, 20 * millisecond, 3, 1);
        scenario = new TaskScenario(FUNCTION, TaskLimits.createDefault(20_000), timing);
        List<Integer> delays = IntStream.range(600_000, 603_000).boxed().toList();
        delays.forEach(delay -> scenario.sendEvent("key", delay, "periodic"));
        scenario.input.endPartition(0);
        scenario.runUntil(() -> scenario.cluster.getWatermark(0) == TaskClock.FINAL_WATERMARK);
        assertThat(scenario.outputs).hasSizeLessThan(delays.size());

        scenario.cluster.simulation.findRunningNode("worker").setPaused(true);
        scenario.cluster.simulation.runFor(Duration.ofMinutes(20));
        scenario.cluster.startAttempt(1);
        scenario.runUntil(() -> scenario.cluster.getWatermark(0) == Timer.END_OF_INPUT_MILLIS);

        assertThat(scenario.outputs)
                .isEqualTo(delays.stream().map(delay -> "periodic " + delay).toList());
    }

    private static Callback<String> setFlushTimerAfterRead(StateReader reader) {
        var value = reader.read(UNCACHED);
        return context -> context.setProcessingTimer(value.getOrDefault(FLUSH_TIME_MILLIS), "flush");
    }

    private static DataStream<Event> delayUntilEnd(DataStream<Event> events) {
        return events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                .process("delay", new DelayFunction());
    }

    private static DataStream<Event> forwardEvents(DataStream<Event> events) {
        return events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                .process("forward", new ForwardFunction());
    }

    private static final class ForwardFunction implements KeyedFunction<String, Event, Event> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            return context -> context.emit(event);
        }
    }

    /** Emits each event from a processing-time timer that only the end of the input fires. */
    private static final class DelayFunction implements KeyedFunction<String, Event, Event> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            return context -> context.setProcessingTimer(
                    FLUSH_TIME_MILLIS + (event.text().equals("cleanup") ? 0 : 1), event.text());
        }

        @Override
        public Callback<Event> processTimer(String key, Timer timer, StateReader reader) {
            return context -> context.emit(new Event(key, 0, timer.tag()));
        }
    }
}
