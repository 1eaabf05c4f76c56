package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static io.keylane.testing.GraphJob.readEvents;
import static io.keylane.testing.GraphJob.readTimedEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.ListState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimeTest {
    private static final long NOW_MILLIS = 1_700_000_000_000L;
    private static final Duration TTL = Duration.ofSeconds(100);
    private static final TestJob JOB = new TestJob(History::new);

    /** Emits the earlier events of each key that have not expired, as each kind of state holds them. */
    private static class History implements KeyedFunction<String, Event, Object> {
        final ValueState<Long> last =
                ValueState.declare("last", Serializers.LONG).withTtl(TTL, time -> time);
        final ListState<Long> all = ListState.declare("all", Serializers.LONG).withTtl(TTL, time -> time);

        @Override
        public List<State<?>> getStates() {
            return List.of(last, all);
        }

        @Override
        public Callback<Object> processRecord(String key, Event event, StateReader reader) {
            StateFuture<Long> stored = reader.read(last);
            CollectionFuture<List<Long>> elements = reader.readAll(all);
            return context -> {
                context.emit("%s %s %s".formatted(key, stored.get(), elements.get()));
                context.put(last, event.timeMillis());
                context.append(all, event.timeMillis());
                setTimers(event, context);
            };
        }

        @Override
        public Callback<Object> processTimer(String key, Timer timer, StateReader reader) {
            StateFuture<Long> stored = reader.read(last);
            CollectionFuture<List<Long>> elements = reader.readAll(all);
            return context -> {
                context.emit(
                        TestJob.SIDE_OUTPUT,
                        "%s %s %s %s isEnd=%s"
                                .formatted(key, timer.tag(), stored.get(), elements.get(), context.isEndOfInput()));
                if (timer.tag().equals("periodic")) {
                    assertThat(context.getProcessingTime()).isEqualTo(timer.timeMillis());
                    context.setProcessingTimer(timer.timeMillis() + 1, timer.tag());
                }
            };
        }

        @SuppressWarnings("UnusedVariable") // Subclasses read the parameters.
        void setTimers(Event event, KeyContext<Object> context) {}
    }

    @ParameterizedTest
    @ValueSource(longs = {NOW_MILLIS + 600_001, 4_102_444_800_000L, NOW_MILLIS * 1000, Long.MAX_VALUE})
    void appliesFutureDatedRecordWithoutAdvancingWatermark(long futureMillis) {
        JobHarness harness =
                JobHarness.builder(JOB).setProcessingTime(NOW_MILLIS).start();
        harness.addRecords("events", new Event("a", NOW_MILLIS), new Event("b", futureMillis));
        harness.runUntilIdle();
        harness.crashAndRestore();
        harness.addRecords("events", new Event("a", NOW_MILLIS));

        assertThat(harness.getOutput(String.class))
                .containsExactlyInAnyOrder("a null []", "b null []", "a %1$d [%1$d]".formatted(NOW_MILLIS));
        assertThat(harness.getRecordCount(RecordOutcome.FUTURE_DATED)).isEqualTo(1);

        harness.addRecords("events", new Event("b", NOW_MILLIS + 600_000));
        harness.runUntilIdle();
        harness.addRecords("events", new Event("a", NOW_MILLIS));

        assertThat(harness.getOutput(String.class)).endsWith("a null []");
    }

    @Test
    void countsEachRecordOnceAcrossCrashesWithDefaultClock() {
        JobHarness harness = JobHarness.builder(JOB).start();
        for (int round = 0; round < 8; round++) {
            harness.addRecords("events", new Event("a", NOW_MILLIS), new Event("b", NOW_MILLIS * 1000));
            harness.crashAndRestore();
            harness.runUntilIdle();
        }

        assertThat(harness.getRecordCount(RecordOutcome.FUTURE_DATED)).isEqualTo(8);
    }

    @Test
    void continuesUntilSourceWithoutEventTimeHasEnded() {
        JobHarness harness = JobHarness.builder(new GraphJob(
                        graph -> keyEvents(readTimedEvents(graph, "timed").union(readEvents(graph, "untimed")))
                                .process("function", new History() {
                                    @Override
                                    void setTimers(Event event, KeyContext<Object> context) {
                                        context.setProcessingTimer(event.timeMillis(), "at-" + event.timeMillis());
                                    }
                                })
                                .getSideOutput(TestJob.SIDE_OUTPUT)
                                .writeTo(Placeholders.createSink())))
                .start();
        harness.addRecords("timed", new Event("a", 1));
        harness.endSource("timed");
        harness.crashAndRestore();
        harness.addRecords("untimed", new Event("a", 2));
        assertThat(harness.getOutput(String.class)).isEmpty();

        harness.endInput();

        assertThat(harness.getOutput(String.class))
                .containsExactly("a at-1 2 [1, 2] isEnd=true", "a at-2 2 [1, 2] isEnd=true");
    }

    @Test
    void expiresNoStateAtEndOfInputExceptForTimersWithLaterEventTime() {
        JobHarness harness = JobHarness.builder(new TestJob(() -> new History() {
                    @Override
                    void setTimers(Event event, KeyContext<Object> context) {
                        context.setTimer(500_000, "later");
                        context.setTimer(Long.MAX_VALUE, "end");
                        context.setProcessingTimer(9, "periodic");
                    }
                }))
                .setPartitionCount(2)
                .start();
        harness.addRecords("events", new Event("a", 1), new Event("a", 200_000));

        harness.endInput();

        assertThat(harness.getOutput(1, String.class))
                .containsExactly(
                        "a later null [] isEnd=true",
                        "a periodic 200000 [200000] isEnd=true",
                        "a end 200000 [200000] isEnd=true");
        assertThat(harness.getRecordCount(RecordOutcome.DROPPED_TIMER)).isEqualTo(1);
    }

    @Test
    void expiresStateOfAddedOperatorByItsOwnWatermark() {
        JobHarness harness = JobHarness.builder(JOB).start();
        harness.addRecords("events", new Event("old", 1), new Event("b", 1_000_000));
        harness.upgradeJob(new GraphJob(graph -> {
            JOB.defineGraph(graph, List.of());
            keyEvents(readTimedEvents(graph, "added"))
                    .process("second", new History())
                    .writeTo(Placeholders.createSink());
        }));
        harness.addRecords("added", new Event("new", 1));
        harness.runUntilIdle();
        harness.crashAndRestore();
        harness.addRecords("added", new Event("new", 2));
        harness.addRecords("events", new Event("old", 2));

        assertThat(harness.getOutput(2, String.class)).containsExactly("new null []", "new 1 [1]");
        assertThat(harness.getOutput(0, String.class)).hasSize(3).endsWith("old null []");
    }

    @Test
    void firesProcessingTimersOfInputThatIsAddedToFinishedJob() {
        Function<String, GraphJob> createJob =
                sourceName -> new GraphJob(graph -> keyEvents(readEvents(graph, sourceName))
                        .process("function", new History() {
                            @Override
                            void setTimers(Event event, KeyContext<Object> context) {
                                context.setProcessingTimer(5, sourceName);
                            }
                        })
                        .getSideOutput(TestJob.SIDE_OUTPUT)
                        .writeTo(Placeholders.createSink()));
        JobHarness harness = JobHarness.builder(createJob.apply("first")).start();
        harness.addRecords("first", new Event("a", 1));
        harness.endInput();

        harness.upgradeJob(createJob.apply("second"));
        harness.addRecords("second", new Event("a", 2));
        harness.endInput();

        assertThat(harness.getOutput(String.class))
                .containsExactly("a first 1 [1] isEnd=true", "a second 2 [1, 2] isEnd=true");
    }
}
