package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.keylane.api.Limits;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.SideOutput;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.api.window.Windows;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import io.keylane.protocol.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TaskFailureTest {
    private static final ValueState<String> VALUE = ValueState.declare("value", Serializers.STRING);
    private static final MapState<String, String> MAP = MapState.declare("map", Serializers.STRING, Serializers.STRING);
    private static final SideOutput<DeadLetter> DEAD_LETTERS = new SideOutput<>("dead-letters");
    private static final String LONG_KEY = "k".repeat(Limits.MAX_KEY_BYTES + 1);
    private static final String LONG_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES + 1);

    static Stream<Arguments> createInvalidCallbacks() {
        String keyLimit = Integer.toString(Limits.MAX_KEY_BYTES);
        String valueLimit = Integer.toString(Limits.MAX_VALUE_BYTES);
        return Stream.of(
                createCase("long map key in a write", keyLimit, context -> context.put(MAP, LONG_KEY, "")),
                createCase("long map key in a read", keyLimit, context -> context.read(MAP, LONG_KEY)),
                createCase("long timer tag", keyLimit, context -> context.setTimer(1, LONG_KEY)),
                createCase("long value", valueLimit, context -> context.put(VALUE, LONG_VALUE)),
                createCase("long output", valueLimit, context -> context.emit(LONG_VALUE)),
                createCase(
                        "undeclared state",
                        "other",
                        context -> context.put(ValueState.declare("other", Serializers.STRING), "")),
                createCase("future in the callback that requested it", "IllegalStateException", context -> context.read(
                                VALUE)
                        .get()),
                createCase("second continuation", "IllegalStateException", context -> {
                    context.continueWith(next -> {});
                    context.continueWith(next -> {});
                }));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("createInvalidCallbacks")
    void failsAndStagesNothingAfterInvalidCall(Callback<String> callback, String expectedText) {
        TaskScenario scenario = new TaskScenario(createFunctionWithEffects(callback));
        scenario.input.appendMarker(0);
        scenario.sendEvent("secret", 0, "");

        Failure failure = scenario.runUntilFailure();
        assertThat(failure.message()).contains(expectedText).doesNotContain("secret", "kkk", "vvv");
        assertThat(failure).extracting("operator", "partition", "offset").containsExactly("operator", 0, 1L);
        assertThat(scenario.outputs).isEmpty();
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void acceptsKeysAndValuesAtTheirLimits() {
        String key = LONG_KEY.substring(1);
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(MAP), (event, reader) -> context -> {
            context.put(MAP, key, LONG_VALUE.substring(1));
            context.setTimer(100, key);
        }));
        scenario.sendEvent(key, 0, "");
        scenario.commitInput();

        assertThat(scenario.readStoredEntries())
                .extracting(entry -> entry.value().length())
                .containsExactly(0, Limits.MAX_VALUE_BYTES);
    }

    @Test
    void refusesLongKey() {
        TaskScenario scenario = new TaskScenario(createFunctionWithEffects(context -> {}));
        scenario.sendEvent(LONG_KEY, 0, "");

        assertThat(scenario.runUntilFailure().message()).contains(Integer.toString(Limits.MAX_KEY_BYTES));
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void refusesLongRecord() {
        TaskScenario scenario = new TaskScenario(createFunctionWithEffects(context -> {}));
        scenario.sendEvent("key", 0, LONG_VALUE);

        assertThat(scenario.runUntilFailure().message()).contains(Integer.toString(Limits.MAX_VALUE_BYTES));
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void refusesFutureInFunctionBody() {
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(VALUE), (event, reader) -> {
            String value = reader.read(VALUE).getOrDefault("absent");
            return context -> context.emit(value);
        }));
        scenario.sendEvent("key", 0, "");

        assertThat(scenario.runUntilFailure().message()).contains("IllegalStateException");
    }

    @Test
    void refusesFutureOfAnotherRecord() {
        List<StateFuture<String>> futures = new ArrayList<>();
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(VALUE), (event, reader) -> {
            futures.add(reader.read(VALUE));
            return context -> context.emit(futures.get(0).getOrDefault("absent"));
        }));
        scenario.sendEvent("first", 0, "");
        scenario.commitInput();
        scenario.sendEvent("second", 0, "");

        assertThat(scenario.runUntilFailure().message()).contains("IllegalStateException");
        assertThat(scenario.outputs).containsExactly("absent");
    }

    @Test
    void refusesContextOutsideCallback() {
        List<KeyContext<String>> contexts = new ArrayList<>();
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(VALUE), (event, reader) -> {
            contexts.forEach(context -> context.put(VALUE, "leaked"));
            return contexts::add;
        }));
        scenario.sendEvent("first", 0, "");
        scenario.commitInput();
        scenario.sendEvent("second", 0, "");

        assertThat(scenario.runUntilFailure().message()).contains("IllegalStateException");
        assertThat(scenario.readStoredEntries()).isEmpty();
    }

    @Test
    void failsOnErrorDespiteDeadLetterPolicy() {
        LambdaFunction<String> function = createFunctionWithEffects(context -> {
            throw new StackOverflowError();
        });
        TaskScenario scenario = new TaskScenario(
                events -> events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                        .withDeadLetters(DEAD_LETTERS, exception -> true)
                        .process("operator", function)
                        .getSideOutput(DEAD_LETTERS)
                        .map(Object::toString),
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);
        scenario.sendEvent("key", 0, "");

        assertThat(scenario.runUntilFailure().message()).contains("StackOverflowError");
        assertThat(scenario.cluster.getPositions().get(0).offset()).isZero();
    }

    record Undecodable(String key) {
        Undecodable {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("read")))) {
                throw new AssertionError();
            }
        }
    }

    @Test
    void namesOperatorWhoseRecordThrowsErrorWhenDecoded() {
        TaskScenario scenario = new TaskScenario(
                events -> events.map(event -> new Undecodable(event.key()))
                        .keyBy(Undecodable::key, Serializers.STRING, Serializers.forRecord(Undecodable.class))
                        .window(Windows.createTumbling(Duration.ofSeconds(1)), unused -> 0)
                        .countRecords("first")
                        .map(result -> result.key())
                        .keyBy(key -> key, Serializers.STRING, Serializers.STRING)
                        .window(Windows.createTumbling(Duration.ofSeconds(1)), unused -> 0)
                        .countRecords("second")
                        .map(Object::toString),
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);
        scenario.sendEvent("key", 0, "");

        Failure failure = scenario.runUntilFailure();

        assertThat(failure.message()).contains("AssertionError");
        assertThat(failure.operator()).isEqualTo("first");
        assertThat(failure.offset()).isZero();
    }

    private static Arguments createCase(String name, String expectedText, Callback<String> callback) {
        return Arguments.of(named(name, callback), expectedText);
    }

    /** Returns a function that writes, sets a timer and emits before it runs {@code callback}. */
    private static LambdaFunction<String> createFunctionWithEffects(Callback<String> callback) {
        return new LambdaFunction<>(List.of(VALUE, MAP), (event, reader) -> context -> {
            context.put(MAP, "entry", "written");
            context.setTimer(100);
            context.emit("emitted");
            callback.run(context);
        });
    }
}
