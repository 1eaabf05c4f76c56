package io.keylane.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.keylane.api.DataStream;
import io.keylane.api.function.AsyncCall;
import io.keylane.api.function.CallFuture;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.window.Windows;
import io.keylane.engine.model.EncodingSink;
import io.keylane.engine.model.StoredEntry;
import io.keylane.engine.task.TaskScenario.Event;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The outcome of a record depends only on the record and its key's state. */
class RecordOutcomeTest {
    private static final SideOutput<DeadLetter> DEAD = new SideOutput<>("dead");

    private record LambdaOperator<I>(List<State<?>> states, BiFunction<I, StateReader, Callback<String>> body)
            implements KeyedFunction<String, I, String> {
        @Override
        public List<State<?>> getStates() {
            return states;
        }

        @Override
        public Callback<String> processRecord(String key, I record, StateReader reader) {
            return body.apply(record, reader);
        }
    }

    /** Throws {@code exception} in the steps that it names, for values that start with "bad". */
    private record Fault(String step, Exception exception) {
        String checkValue(String currentStep, String value) {
            if (step.equals(currentStep) && value.startsWith("bad")) {
                RecordOutcomeTest.<RuntimeException>throwUndeclared(exception);
            }
            return value;
        }

        /** In "NAME-format", a built-in format refuses the serialized bytes, or a copy; in "NAME-response", other bytes. */
        private void checkBytes(String name, String value, ByteReader reader) {
            if (value.startsWith("bad") && step.equals(name + "-format")) {
                Serializers.LONG.read(reader);
            } else if (value.startsWith("bad") && step.equals(name + "-copy-format")) {
                Serializers.LONG.read(new ByteReader(value.getBytes(StandardCharsets.UTF_8)));
            } else if (value.startsWith("bad") && step.equals(name + "-response")) {
                Serializers.LONG.read(new ByteReader("503".getBytes(StandardCharsets.UTF_8)));
            }
        }

        Serializer<String> createSerializer(String name) {
            return new Serializer<>() {
                @Override
                public void write(String value, ByteWriter writer) {
                    Serializers.STRING.write(checkValue(name + "-write", value), writer);
                }

                @Override
                public String read(ByteReader reader) {
                    String value = Serializers.STRING.read(reader);
                    checkBytes(name, value, reader);
                    return checkValue(name + "-read", value);
                }

                @Override
                public String getFormat() {
                    return "faulty";
                }

                @Override
                public boolean isImmutable() {
                    return true;
                }
            };
        }
    }

    @ParameterizedTest
    @CsvSource({
        "record-write, 1, false",
        "record-write, 4, false",
        "record-read, 1, false",
        "record-read, 4, false",
        "record-read, 4, true",
        "key-read, 1, false",
        "key-read, 4, false",
        "record-format, 1, false",
        "record-format, 4, false",
        "record-format, 4, true",
        "key-format, 4, false",
        "record-copy-format, 4, false",
        "key-copy-format, 4, false",
        "value-write, 1, false",
        "map-key-write, 1, false",
        "sink, 1, false"
    })
    void rejectsInvalidDataAtAnyTaskCount(String step, int taskCount, boolean isChained) {
        TaskScenario scenario = createScenario(new Fault(step, new MalformedBytesException("Injected")), isChained);
        scenario.cluster.startAttempt(taskCount);
        scenario.sendEvent("good", 0, "");
        IntStream.range(0, 20).forEach(index -> scenario.sendEvent("bad" + index, 0, ""));
        scenario.runUntil(() -> scenario.outputs.size() == 21);

        assertThat(scenario.outputs)
                .filteredOn(output -> !output.startsWith("dead"))
                .containsExactly("good");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "key-write",
                "key-read",
                "record-write",
                "record-read",
                "value-write",
                "value-read",
                "map-key-write",
                "sink"
            })
    void keepsRecordIfCodecThrowsUnknownClass(String step) {
        assertRecordIsKept(new Fault(step, new IllegalStateException("The registry answered with status 503")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"map", "body", "callback", "sink"})
    void keepsRecordIfServiceIsUnreachable(String step) {
        assertRecordIsKept(new Fault(step, new IllegalArgumentException(new ConnectException("Injected"))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"key-write", "key-read", "record-write", "record-read", "value-write", "map-key-write", "sink"})
    void keepsRecordIfCodecReadsAClosedConnection(String step) {
        IOException endOfStream = catchIOException(() -> new DataInputStream(InputStream.nullInputStream()).readLong());

        assertRecordIsKept(new Fault(step, new UncheckedIOException(endOfStream)));
        assertRecordIsKept(new Fault(step, new IllegalArgumentException(endOfStream)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"map", "body", "callback", "record-read", "value-write", "sink"})
    void keepsRecordUnlessExceptionItselfDeclaresItInvalid(String step) {
        assertRecordIsKept(new Fault(step, new IllegalArgumentException("Unknown schema id")));
        assertRecordIsKept(new Fault(
                step, new IllegalStateException("Invalid response", new MalformedBytesException("Injected"))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"map", "body", "callback", "record-read", "value-write", "sink"})
    void rejectsRecordThatExceptionDeclaresInvalid(String step) {
        TaskScenario scenario = createScenario(new Fault(step, new InvalidRecordException("Injected")), false);
        scenario.sendEvent("bad", 0, "");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("dead bad");
    }

    @Test
    void keepsRecordIfSerializerCannotParseResponse() {
        assertRecordIsKept(new Fault("record-response", new IllegalStateException("Unused")));
    }

    @Test
    void keepsRecordIfStoredValueIsUnreadable() {
        assertRecordIsKept(createScenario(
                new Fault("value-read", new MalformedBytesException("Injected")), false, exception -> true));
    }

    @Test
    void keepsRecordIfCallFails() {
        assertRecordIsKept(new Fault("call", new UncheckedIOException(new IOException("Status 503"))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"map", "body", "callback", "record-read", "value-write", "sink"})
    void coversCheckedExceptionThatPredicateAccepts(String step) {
        TaskScenario scenario =
                createScenario(new Fault(step, new IOException("Injected")), false, IOException.class::isInstance);
        scenario.sendEvent("bad", 0, "");
        scenario.commitInput();

        assertThat(scenario.outputs).containsExactly("dead bad");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void passesUnchangedInputToDeadLetter(int taskCount) {
        TaskScenario scenario = startScenario(events -> addLetters(
                events.map(event -> new byte[] {(byte) event.timeMillis(), 0})
                        .map(bytes -> addFee(bytes, bytes[0] % 2 == 0))
                        .keyBy(bytes -> "key" + bytes[0], Serializers.STRING, Serializers.BYTES)
                        .withDeadLetters(DEAD, ArithmeticException.class::isInstance)
                        .process(
                                "fee",
                                new LambdaOperator<byte[]>(
                                        List.of(), (bytes, reader) -> context -> addFee(bytes, true))),
                input -> ((byte[]) input)[0] % 2 + "/" + ((byte[]) input)[1]));
        scenario.cluster.startAttempt(taskCount);
        IntStream.range(0, 20).forEach(index -> scenario.sendEvent("", index, ""));
        scenario.runUntil(() -> scenario.outputs.size() == 20);

        assertThat(scenario.outputs).containsOnly("dead 0/0", "dead 1/30");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesStateOfFailedWindow(boolean isSession) {
        Duration size = Duration.ofMillis(10);
        TaskScenario scenario = startScenario(events -> addLetters(
                events.keyBy(Event::key, Serializers.STRING, Serializers.forRecord(Event.class))
                        .withDeadLetters(DEAD, ArithmeticException.class::isInstance)
                        .window(
                                isSession ? Windows.createSessions(size) : Windows.createTumbling(size),
                                Event::timeMillis)
                        .process("window", (key, window, records, output) -> {
                            throw new ArithmeticException("Injected");
                        }),
                Object::toString));
        scenario.sendEvent("failed", 1, "payment");
        scenario.sendEvent("open", 1000, "");
        scenario.commitInput();

        assertThat(scenario.outputs).singleElement().asString().contains("payment");
        assertThat(scenario.readStoredEntries())
                .filteredOn(entry -> !entry.state().equals("timer-time"))
                .extracting(StoredEntry::key)
                .containsOnly("open");
    }

    private static byte[] addFee(byte[] bytes, boolean fails) {
        bytes[1] = (byte) (bytes[1] + 30);
        if (fails) {
            throw new ArithmeticException("Injected");
        }
        return bytes;
    }

    private static void assertRecordIsKept(Fault fault) {
        assertRecordIsKept(createScenario(fault, false));
    }

    private static void assertRecordIsKept(TaskScenario scenario) {
        scenario.sendEvent("bad", 0, "");
        scenario.sendEvent("bad", 0, "");

        assertThat(scenario.runUntilFailure().isFatal()).isFalse();
        assertThat(scenario.outputs).doesNotContain("dead bad");
    }

    private static TaskScenario createScenario(Fault fault, boolean isChained) {
        return createScenario(fault, isChained, exception -> false);
    }

    private static TaskScenario createScenario(Fault fault, boolean isChained, Predicate<Exception> isInvalidRecord) {
        var state = MapState.declare("map", fault.createSerializer("map-key"), fault.createSerializer("value"));
        var call = new AsyncCall<String, String>(
                "call",
                value -> CompletableFuture.completedFuture(value).thenApply(text -> fault.checkValue("call", text)),
                Duration.ofSeconds(1),
                8);
        var operator = new LambdaOperator<String>(List.of(state), (value, reader) -> {
            StateFuture<String> stored = reader.read(state, fault.checkValue("body", value));
            return context -> {
                context.put(state, value, stored.getOrDefault(fault.checkValue("callback", value)));
                CallFuture<String> response = context.callAsync(call, value);
                context.continueWith(next -> next.emit(response.get()));
            };
        });
        var forwarder = new LambdaOperator<String>(List.of(), (value, reader) -> context -> context.emit(value));
        return startScenario(events -> {
            DataStream<String> values = events.map(Event::key).map(value -> fault.checkValue("map", value));
            if (isChained) {
                values = values.keyBy(value -> value, Serializers.STRING, Serializers.STRING)
                        .process("first", forwarder);
            }
            DataStream<String> results = values.keyBy(
                            value -> value, fault.createSerializer("key"), fault.createSerializer("record"))
                    .withDeadLetters(DEAD, isInvalidRecord)
                    .process("operator", operator);
            results.filter(value -> value.startsWith("bad"))
                    .writeTo(new EncodingSink<String>(
                            EncodingSink.NO_DESTINATION,
                            (value, writer) -> writer.writeString(fault.checkValue("sink", value))));
            return addLetters(results, Object::toString);
        });
    }

    private static DataStream<String> addLetters(DataStream<String> results, Function<Object, String> formatter) {
        return results.union(results.getSideOutput(DEAD).map(letter -> "dead " + formatter.apply(letter.input())));
    }

    private static TaskScenario startScenario(Function<DataStream<Event>, DataStream<String>> operators) {
        return new TaskScenario(operators, TaskScenario.DEFAULT_LIMITS, TaskTiming.DEFAULT);
    }

    @SuppressWarnings("unchecked")
    private static <E extends Exception> void throwUndeclared(Exception exception) throws E {
        throw (E) exception;
    }
}
