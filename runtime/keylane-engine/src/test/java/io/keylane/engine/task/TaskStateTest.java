package io.keylane.engine.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.engine.model.StoredEntry;
import io.keylane.engine.task.TaskScenario.Event;
import io.keylane.engine.task.TaskScenario.LambdaFunction;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TaskStateTest {
    private static final ValueState<String> VALUE = ValueState.declare("value", Serializers.STRING);
    private static final MapState<String, String> MAP = MapState.declare("map", Serializers.STRING, Serializers.STRING);
    private static final TaskLimits TINY_LIMITS = new TaskLimits(1, 1, 1 << 20, 1, 1, 0, 0);

    /** The record "read" emits both states. Any other record writes its text to them, or removes them. */
    private static final LambdaFunction<String> REGISTER_FUNCTION =
            new LambdaFunction<>(List.of(VALUE, MAP), (event, reader) -> {
                if (event.text().equals("read")) {
                    StateFuture<String> value = reader.read(VALUE);
                    StateFuture<String> entry = reader.read(MAP, "");
                    return context -> context.emit(value.get() + "|" + entry.get());
                }
                return context -> {
                    if (event.text().equals("remove")) {
                        context.remove(VALUE);
                        context.remove(MAP, "");
                    } else {
                        context.put(VALUE, event.text());
                        context.put(MAP, "", event.text());
                    }
                };
            });

    /** Consecutive records of a key share an immutable key object, but not one that a function can change. */
    @Test
    void decodesMutableKeyForEachRecord() {
        KeyedFunction<byte[], Event, String> function = new KeyedFunction<>() {
            @Override
            public List<State<?>> getStates() {
                return List.of();
            }

            @Override
            public Callback<String> processRecord(byte[] key, Event event, StateReader reader) {
                String text = Byte.toString(key[0]++);
                return context -> context.emit(text);
            }
        };
        TaskScenario scenario = new TaskScenario(
                events -> events.keyBy(event -> new byte[] {7}, Serializers.BYTES, Serializers.forRecord(Event.class))
                        .process("operator", function),
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);

        IntStream.range(0, 20).forEach(index -> scenario.sendEvent("key", 0, ""));
        scenario.commitInput();

        assertThat(scenario.outputs).hasSize(20).containsOnly("7");
    }

    enum StepBeforeRead {
        NONE,
        EVICTION,
        RESTORE
    }

    @ParameterizedTest
    @EnumSource
    void readsEachKindOfWrite(StepBeforeRead step) {
        TaskLimits limits = step == StepBeforeRead.EVICTION ? TINY_LIMITS : TaskScenario.DEFAULT_LIMITS;
        TaskScenario scenario = new TaskScenario(REGISTER_FUNCTION, limits, TaskTiming.DEFAULT);
        for (String text : List.of("remove", "first", "", "remove", "", "second", "remove")) {
            scenario.sendEvent("key", 0, text);
            if (step != StepBeforeRead.NONE) {
                scenario.commitInput();
                scenario.cluster.simulation.runFor(Duration.ofSeconds(1));
            }
            if (step == StepBeforeRead.RESTORE) {
                scenario.cluster.startAttempt(2);
            }
            scenario.sendEvent("key", 0, "read");
        }
        scenario.commitInput();

        assertThat(scenario.outputs)
                .containsExactly("null|null", "first|first", "|", "null|null", "|", "second|second", "null|null");
    }

    @Test
    void readsOwnWritesThatPrecedeTheRequest() {
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(VALUE), (event, reader) -> context -> {
            StateFuture<String> before = context.read(VALUE);
            context.put(VALUE, "first");
            StateFuture<String> between = context.read(VALUE);
            context.put(VALUE, "second");
            context.continueWith(next -> next.emit(before.get() + " " + between.get()));
        }));
        scenario.sendEvent("key", 0, "");
        scenario.sendEvent("key", 0, "");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("null first", "second first");
    }

    @Test
    void separatesEntriesWhoseKeysHaveEqualConcatenations() {
        List<String> mapKeys = List.of("", "a", "aa", "aaa");
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(MAP), (event, reader) -> {
            List<StateFuture<String>> entries =
                    mapKeys.stream().map(mapKey -> reader.read(MAP, mapKey)).toList();
            return context -> {
                entries.forEach(entry -> context.emit(entry.getOrDefault("absent")));
                mapKeys.forEach(mapKey -> context.put(MAP, mapKey, event.key() + "/" + mapKey));
            };
        }));
        mapKeys.forEach(key -> scenario.sendEvent(key, 0, ""));
        scenario.commitInput();
        assertThat(scenario.outputs).hasSize(16).containsOnly("absent");
        scenario.outputs.clear();
        scenario.cluster.startAttempt(1);
        mapKeys.forEach(key -> scenario.sendEvent(key, 0, ""));
        scenario.commitInput();

        assertThat(scenario.outputs)
                .containsExactlyInAnyOrderElementsOf(mapKeys.stream()
                        .flatMap(key -> mapKeys.stream().map(mapKey -> key + "/" + mapKey))
                        .toList());
    }

    @Test
    void isUnaffectedByMutationOfKeysAndValuesAfterTheyWerePassed() {
        MapState<byte[], byte[]> state = MapState.declare("bytes", Serializers.BYTES, Serializers.BYTES);
        LambdaFunction<byte[]> function = new LambdaFunction<>(List.of(state), (event, reader) -> {
            byte[] readKey = {'m'};
            StateFuture<byte[]> previous = reader.read(state, readKey);
            readKey[0] = 'x';
            return context -> {
                byte[] previousValue = previous.getOrDefault(new byte[0]);
                byte[] writeKey = {'m'};
                byte[] value = (new String(previousValue, UTF_8) + event.text()).getBytes(UTF_8);
                context.put(state, writeKey, value);
                List.of(previousValue, writeKey, value).forEach(array -> Arrays.fill(array, (byte) 'x'));
            };
        });
        byte[] reusedKey = new byte[1];
        TaskScenario scenario = new TaskScenario(
                events -> events.keyBy(
                                event -> {
                                    reusedKey[0] = (byte) event.key().charAt(0);
                                    return event.text().equals("2") ? reusedKey.clone() : reusedKey;
                                },
                                Serializers.BYTES,
                                Serializers.forRecord(Event.class))
                        .process("operator", function),
                TaskScenario.DEFAULT_LIMITS,
                TaskTiming.DEFAULT);
        for (String text : List.of("1", "2", "3")) {
            scenario.sendEvent("a", 0, text);
            scenario.sendEvent("b", 0, text);
        }
        scenario.commitInput();

        assertThat(scenario.readStoredEntries())
                .extracting((StoredEntry entry) -> entry.key() + entry.suffix() + entry.value())
                .containsExactlyInAnyOrder("am123", "bm123");
    }

    @Test
    void overlapsDependentReadsOfOneKey() {
        int recordCount = 2000;
        LambdaFunction<String> function = new LambdaFunction<>(List.of(VALUE, MAP), (event, reader) -> {
            StateFuture<String> previous = reader.read(VALUE);
            return first -> {
                StateFuture<String> entry = first.read(MAP, event.text());
                first.put(VALUE, event.text());
                first.continueWith(second -> second.emit(previous.get() + ">" + event.text() + entry.getOrDefault("")));
            };
        });
        TaskScenario scenario = new TaskScenario(function, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT);
        IntStream.range(0, recordCount).forEach(number -> scenario.sendEvent("hot", 0, Integer.toString(number)));

        // One read at a time would take about 7 s of simulated time.
        scenario.cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(scenario.outputs)
                .isEqualTo(IntStream.range(0, recordCount)
                        .mapToObj(number -> (number == 0 ? "null" : Integer.toString(number - 1)) + ">" + number)
                        .toList());
    }

    @Test
    void discardsExceptionsOfSpeculativeRuns() {
        AtomicInteger exceptionCount = new AtomicInteger();
        TaskScenario scenario = new TaskScenario(new LambdaFunction<>(List.of(MAP), (event, reader) -> first -> {
            if (first.isSpeculative()) {
                exceptionCount.incrementAndGet();
                first.emit("speculative");
                throw new IllegalStateException("Injected");
            }
            StateFuture<String> entry = first.read(MAP, event.text());
            first.continueWith(second -> second.emit(entry.getOrDefault(event.text())));
        }));
        List<String> texts = IntStream.range(0, 100).mapToObj(Integer::toString).toList();

        texts.forEach(text -> scenario.sendEvent("hot", 0, text));
        scenario.commitInput();

        assertThat(exceptionCount).hasPositiveValue();
        assertThat(scenario.outputs).isEqualTo(texts);
    }

    @Test
    void keepsKeyOrderWithoutStorageLatencyWhileBackpressureToggles() {
        LambdaFunction<String> function = new LambdaFunction<>(List.of(VALUE), (event, reader) -> {
            StateFuture<String> previous = reader.read(VALUE);
            return context -> {
                context.emit(previous.getOrDefault("0") + ">" + event.text());
                context.put(VALUE, event.text());
            };
        });
        TaskLimits limits = new TaskLimits(2_000, 2_000, 1 << 20, 300, 100, 0, 1_000_000);
        TaskScenario scenario = new TaskScenario(function, limits, TaskTiming.DEFAULT.withReadNanos(0));
        scenario.cluster.startAttempt(3);
        for (int number = 1; number <= 500; number++) {
            for (int key = 0; key < 10; key++) {
                scenario.sendEvent("key-" + key, 0, Integer.toString(number));
            }
            boolean isPaused = number % 2 != 0;
            scenario.cluster.getHosts().forEach(host -> host.callTask(task -> task.setPaused(isPaused)));
            scenario.cluster.simulation.runFor(Duration.ofMillis(1));
        }
        scenario.commitInput();

        assertThat(scenario.outputs.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 5000)
                        .mapToObj(index -> index / 10 + ">" + (index / 10 + 1))
                        .sorted()
                        .toList());
    }
}
