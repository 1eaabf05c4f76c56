package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static io.keylane.testing.GraphJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.DataStream;
import io.keylane.api.KeyedStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.Either;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadLetterTest {
    private static final SideOutput<DeadLetter> DEAD = new SideOutput<>("dead");
    private static final SideOutput<Event> LATE = new SideOutput<>("late");
    private static final Windows WINDOWS = Windows.createTumbling(Duration.ofDays(1));

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true", "false, true"})
    void coversStatelessStepsEventTimeAndKeySelection(boolean isOnKeyedStream, boolean isChained) {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> events = readEvents(graph, "events")
                            .<Event>flatMap((event, output) -> {
                                output.emit(event);
                                failAt(event, 1);
                            })
                            .withEventTime(event -> failAt(event, 2).timeMillis(), Duration.ZERO);
                    DataStream<Event> guarded = isOnKeyedStream ? events : events.withDeadLetters(DEAD);
                    KeyedStream<String, Event> keyed = keyEvents(guarded.map(event -> failAt(event, 3)));
                    var counts = (isOnKeyedStream ? keyed.withDeadLetters(DEAD) : keyed)
                            .window(WINDOWS, Event::timeMillis)
                            .countRecords("count");
                    counts.map(WindowResult::value).writeTo(Placeholders.createSink());
                    (isOnKeyedStream ? counts : guarded)
                            .getSideOutput(DEAD)
                            .map(DeadLetterTest::describeLetter)
                            .writeTo(Placeholders.createSink());
                    if (isChained) {
                        keyEvents(counts.map(result -> new Event("all", 0)))
                                .window(WINDOWS, Event::timeMillis)
                                .countRecords("second");
                    }
                }))
                .start();

        harness.addRecords(
                "events",
                new Event("a", 0),
                new Event("a", 1),
                new Event("a", 2),
                new Event("a", 3),
                new Event(null, 4),
                new Event("a", 5));
        harness.crashAndRestore();
        harness.endInput();

        assertThat(harness.getOutput(Long.class)).containsExactly(2L);
        assertThat(harness.getOutput(String.class))
                .containsExactly(
                        "events 0/1 InvalidRecordException",
                        "events 0/2 InvalidRecordException",
                        "events 0/3 InvalidRecordException",
                        "count 0/4 InvalidRecordException");
        assertThat(harness.getRecordCount(RecordOutcome.DEAD_LETTERED)).isEqualTo(4);
    }

    @Test
    void locatesFailureAfterKeyedOperatorInSecondSource() {
        JobHarness harness = JobHarness.builder(new GraphJob(
                        graph -> keyEvents(readEvents(graph, "first").union(readEvents(graph, "second")))
                                .process("forward", new Forwarder())
                                .map(event -> failAt(event, 1))
                                .withDeadLetters(DEAD)
                                .getSideOutput(DEAD)
                                .map(DeadLetterTest::describeLetter)
                                .writeTo(Placeholders.createSink())))
                .setPartitionCount(3)
                .start();

        harness.addPartitionRecords("second", 2, List.of(new Event("a", 0), new Event("a", 1)));

        assertThat(harness.getOutput(String.class)).containsExactly("forward 2/1 InvalidRecordException");
    }

    @Test
    void holdsEitherInDeadLetterOfTwoInputs() {
        JobHarness harness = JobHarness.builder(
                        new GraphJob(graph -> keyEvents(GraphJob.readTimedEvents(graph, "first"))
                                .connect(keyEvents(GraphJob.readTimedEvents(graph, "second")))
                                .withDeadLetters(DEAD)
                                .window(WINDOWS, either -> failAt(either.map(first -> first, second -> second), 1)
                                        .timeMillis())
                                .countRecords("count")
                                .getSideOutput(DEAD)
                                .writeTo(Placeholders.createSink())))
                .start();

        harness.addRecords("first", new Event("a", 1));
        harness.addRecords("second", new Event("b", 1));

        assertThat(harness.getOutput(DeadLetter.class))
                .map(DeadLetter::input)
                .containsExactly(new Either.First<>(new Event("a", 1)), new Either.Second<>(new Event("b", 1)));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true", "false, true"})
    void discardsRecordOnlyIfFormatRefusesItsOwnBytes(boolean isKeyed, boolean parsesResponse) {
        Function<Event, Event> parser = event -> {
            String text = parsesResponse ? "<html>" : event.key();
            return new Event("parsed", Serializers.LONG.fromBytes(text.getBytes(StandardCharsets.UTF_8)));
        };
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> events = readEvents(graph, "events");
                    writeLetters(
                            isKeyed
                                    ? keyEvents(events).withDeadLetters(DEAD).process("parse", new Forwarder(parser))
                                    : events.map(parser).withDeadLetters(DEAD));
                }))
                .start();

        harness.addRecords("events", new Event("a", 1));

        if (parsesResponse) {
            assertThatThrownBy(() -> harness.getOutput(String.class))
                    .hasRootCauseInstanceOf(MalformedBytesException.class);
        } else {
            assertThat(harness.getOutput(String.class))
                    .singleElement()
                    .asString()
                    .endsWith("0/0 MalformedBytesException");
        }
    }

    @Test
    void failsJobIfDeadLetterItselfFails() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> events = readEvents(graph, "events").withDeadLetters(DEAD);
                    events.union(events.getSideOutput(DEAD).map(letter -> (Event) letter.input()))
                            .map(event -> failAt(event, 1))
                            .writeTo(Placeholders.createSink());
                }))
                .start();

        harness.addRecords("events", new Event("a", 1));

        assertThatThrownBy(harness::runUntilIdle).hasCauseInstanceOf(InvalidRecordException.class);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void coversStepAfterUnionByThePathOfEachRecord(boolean isKeyedFirst, boolean hasOwnTag) {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> keyed = keyEvents(readEvents(graph, "keyed"))
                            .withDeadLetters(DEAD)
                            .process("forward", new Forwarder());
                    keyed.writeTo(Placeholders.createSink());
                    DataStream<Event> input = readEvents(graph, "bypassed");
                    DataStream<Event> bypassed = hasOwnTag ? input.withDeadLetters(DEAD) : input;
                    writeLetters(keyed);
                    writeLetters(bypassed);
                    (isKeyedFirst ? keyed.union(bypassed) : bypassed.union(keyed)).map(event -> failAt(event, 1));
                }))
                .start();

        harness.addRecords("keyed", new Event("a", 1));
        harness.addRecords("bypassed", new Event("a", 1));

        assertThat(harness.getOutput(0, Event.class)).isEmpty();
        assertThat(harness.getOutput(1, String.class)).contains("forward 0/0 InvalidRecordException");
        assertThat(harness.getOutput(hasOwnTag ? 2 : 1, String.class)).contains("bypassed 0/0 InvalidRecordException");
        assertThat(harness.getRecordCount(RecordOutcome.DEAD_LETTERED)).isEqualTo(2);
    }

    @Test
    void passesDeadLetterFromAfterKeyedOperatorToKeyedConsumerOfEarlierTag() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> events = readEvents(graph, "events").withDeadLetters(DEAD);
                    keyEvents(events.getSideOutput(DEAD).map(letter -> (Event) letter.input()))
                            .process("letters", new Forwarder())
                            .writeTo(Placeholders.createSink());
                    events.filter(event -> false)
                            .union(keyEvents(events).process("forward", new Forwarder()))
                            .map(event -> failAt(event, 1));
                }))
                .start();

        harness.addRecords("events", new Event("a", 0), new Event("a", 1));

        assertThat(harness.getOutput(Event.class)).containsExactly(new Event("a", 1));
    }

    @Test
    void keepsEffectsOfOperatorIfKeyOfNextOperatorIsNull() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> first = keyEvents(readEvents(graph, "events"))
                            .withDeadLetters(DEAD)
                            .process("first", new Forwarder());
                    first.writeTo(Placeholders.createSink());
                    writeLetters(first);
                    writeLetters(keyEvents(first.map(event -> new Event(null, 0)))
                            .withDeadLetters(DEAD)
                            .process("second", new Forwarder()));
                }))
                .start();

        harness.addRecords("events", new Event("a", 1));

        assertThat(harness.getOutput(Event.class)).containsExactly(new Event("a", 1));
        assertThat(harness.getOutput(String.class)).containsExactly("second 0/0 InvalidRecordException");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void movesContentsOfFailedWindowToDeadLetter(boolean isSession, boolean failsInNextStep) {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> results = keyEvents(GraphJob.readTimedEvents(graph, "events"))
                            .withDeadLetters(DEAD)
                            .window(
                                    isSession ? Windows.createSessions(Duration.ofSeconds(1)) : WINDOWS,
                                    Event::timeMillis)
                            .process("window", (key, window, events, output) -> {
                                output.emit(events.remove(0));
                                output.emit(failAt(events.remove(0), failsInNextStep ? -1 : 2));
                            });
                    results.map(event -> failAt(event, 2)).writeTo(Placeholders.createSink());
                    results.getSideOutput(DEAD).map(DeadLetter::input).writeTo(Placeholders.createSink());
                }))
                .start();

        harness.addRecords("events", new Event("a", 1), new Event("a", 2));
        harness.endInput();

        assertThat(harness.getOutput(Event.class)).isEmpty();
        assertThat(harness.getOutput(WindowResult.class))
                .extracting(WindowResult::value)
                .containsExactly(List.of(new Event("a", 1), new Event("a", 2)));
        assertThat(harness.getRecordCount(RecordOutcome.DEAD_LETTERED)).isEqualTo(1);
    }

    @Test
    void discardsCountsOfFailedRecord() {
        JobHarness harness = JobHarness.builder(new GraphJob(graph -> {
                    DataStream<Event> results = keyEvents(GraphJob.readTimedEvents(graph, "events"))
                            .withDeadLetters(DEAD)
                            .window(Windows.createTumbling(Duration.ofMillis(10)), Event::timeMillis)
                            .withLateRecords(LATE)
                            .process("window", (key, window, events, output) -> {});
                    results.getSideOutput(LATE).map(event -> failAt(event, 1));
                    writeLetters(results);
                }))
                .start();

        harness.advanceEventTime(100);
        harness.addRecords("events", new Event("a", 1), new Event("a", 2));

        assertThat(harness.getRecordCount(RecordOutcome.DEAD_LETTERED)).isEqualTo(1);
        assertThat(harness.getRecordCount(RecordOutcome.LATE)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void refusesDeadLettersThatReachNoSink(boolean isOnKeyedStream, boolean hasFunction) {
        var job = new GraphJob(graph -> {
            DataStream<Event> events = readEvents(graph, "events");
            DataStream<Event> results = isOnKeyedStream
                    ? keyEvents(events).withDeadLetters(DEAD).process("forward", new Forwarder())
                    : events.withDeadLetters(DEAD);
            // This is the side output of the filter, which emits no dead letters.
            writeLetters(results.filter(event -> true));
            if (hasFunction) {
                results.getSideOutput(DEAD).map(DeadLetter::input);
            }
        });

        assertThatThrownBy(() -> JobHarness.builder(job).start())
                .hasMessageContaining("tag='dead' reach no sink")
                .hasMessageContaining(isOnKeyedStream ? "operator 'forward'" : "withDeadLetters");
    }

    private static void writeLetters(DataStream<Event> stream) {
        stream.getSideOutput(DEAD).map(DeadLetterTest::describeLetter).writeTo(Placeholders.createSink());
    }

    private record Forwarder(Function<Event, Event> mapper) implements KeyedFunction<String, Event, Event> {
        Forwarder() {
            this(event -> event);
        }

        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            return context -> context.emit(mapper.apply(event));
        }
    }

    private static Event failAt(Event event, long timeMillis) {
        if (event.timeMillis() == timeMillis) {
            throw new InvalidRecordException("Injected");
        }
        return event;
    }

    private static String describeLetter(DeadLetter letter) {
        return "%s %d/%d %s"
                .formatted(
                        letter.operator(),
                        letter.partition(),
                        letter.offset(),
                        letter.exception().getClass().getSimpleName());
    }
}
