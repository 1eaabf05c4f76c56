package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.Counter;
import io.keylane.api.function.FlatMapFunction;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.Histogram;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.Output;
import io.keylane.api.function.StateReader;
import io.keylane.api.state.State;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import io.micrometer.core.instrument.Statistic;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequentialSourceTest {
    private final JobErrors errors = new JobErrors(0);
    private final MemoryConnectors connectors = new MemoryConnectors(1, 0, errors);
    private final HarnessCluster cluster = new HarnessCluster(0, 0, connectors, errors);

    /** The reader stops before the record with this time. */
    private long pauseTimeMillis = -1;

    @ParameterizedTest(name = "isChained={0}")
    @ValueSource(booleans = {false, true})
    void keepsOrderOfReaderAcrossPartitionsAndRestart(boolean isChained) {
        pauseTimeMillis = 7;
        startJob(
                events -> {
                    DataStream<Event> input = isChained ? keyEvents(events).process("first", new Echo()) : events;
                    return keyEvents(input).process("last", new Echo()).map(Event::timeMillis);
                },
                new long[][] {{1, 2}, {3, 4}, {5}, {6, 7}, {8}, {9, 10}});
        cluster.runUntilIdle();
        pauseTimeMillis = -1;
        cluster.crashAndRestore();
        cluster.runUntilFinished();

        assertThat(getOutput()).isEqualTo(LongStream.rangeClosed(1, 10).boxed().toList());
    }

    @ParameterizedTest(name = "hasIdleTimeout={0}")
    @ValueSource(booleans = {false, true})
    void closesWindowsWhileLaterPartitionsWait(boolean hasIdleTimeout) {
        pauseTimeMillis = 22;
        // The later partitions are empty, start with a filtered record, and start with a future-dated one.
        startJob(
                events -> countWindows(events, event -> event.timeMillis() != 3, hasIdleTimeout),
                new long[][] {{1, 2, 11, 21, 22}, {}, {3, 31}, {Long.MAX_VALUE / 32, 41}, {3}});
        cluster.runUntilIdle();

        assertThat(getOutput()).containsExactly(2L, 1L);
    }

    @Test
    void makesNoRecordOfOverlappingPartitionLate() {
        pauseTimeMillis = 22;
        startJob(
                events -> countWindows(events, event -> true, false),
                new long[][] {{1, 11, 21, 22}, {Long.MAX_VALUE / 32, 12, 23}});
        cluster.runUntilIdle();
        assertThat(getOutput()).containsExactly(1L);

        pauseTimeMillis = -1;
        cluster.crashAndRestore();
        cluster.runUntilFinished();
        assertThat(getOutput()).containsExactly(1L, 2L, 3L, 1L);
    }

    @Test
    void holdsWatermarkIfFunctionFailsInPreview() {
        pauseTimeMillis = 22;
        Predicate<Event> filter = event -> {
            if (event.timeMillis() == 2) {
                throw new IllegalStateException("Planned failure");
            }
            return true;
        };
        startJob(events -> countWindows(events, filter, false), new long[][] {{1, 11, 21, 22}, {2, 31}});
        cluster.runUntilIdle();

        assertThat(getOutput()).isEmpty();
    }

    @Test
    void omitsSkippedRecordFromPreview() {
        pauseTimeMillis = 1;
        startJob(events -> countWindows(events, event -> true, false), new long[][] {{1, 11, 21, 22}, {900, 2, 12}});
        cluster.runUntilIdle();
        cluster.skipRecord("events", 0, 0);
        pauseTimeMillis = 22;
        cluster.crashAndRestore();
        cluster.runUntilIdle();
        pauseTimeMillis = -1;
        cluster.crashAndRestore();
        cluster.runUntilFinished();

        assertThat(getOutput()).containsExactly(2L, 2L, 2L);
    }

    @Test
    void raisesNoWatermarkWithRecordThatIsSkippedAfterItsPreview() {
        pauseTimeMillis = 900;
        startJob(events -> countWindows(events, event -> true, false), new long[][] {{1, 11}, {900, 12, 21}});
        cluster.runUntilIdle();
        cluster.skipRecord("events", 0, 0);
        pauseTimeMillis = -1;
        cluster.crashAndRestore();
        cluster.runUntilFinished();

        assertThat(getOutput()).containsExactly(1L, 2L, 1L);
    }

    @Test
    void countsNoPreviewInMetrics() {
        class CountingStep implements FlatMapFunction<Event, Event> {
            private Counter counter = amount -> {};
            private Histogram histogram = value -> {};

            @Override
            public void open(FunctionContext context) {
                counter = context.getCounter("events");
                histogram = context.getHistogram("times", 10);
            }

            @Override
            public void processRecord(Event event, Output<Event> output) {
                counter.add(1);
                histogram.recordValue((double) event.timeMillis());
                output.emit(event);
            }
        }
        startJob(
                events -> countWindows(events.flatMap(new CountingStep()), event -> true, false),
                new long[][] {{1}, {2}, {3}});
        cluster.runUntilFinished();

        assertThat(cluster.sumFunctionMeters("events", Statistic.COUNT)).isEqualTo(3);
        assertThat(cluster.sumFunctionMeters("times", Statistic.TOTAL)).isEqualTo(6);
    }

    @Test
    void limitsDriftDespiteEmptyPartition() {
        var files = new SequentialSource(new long[][] {{1, 2, 100, 200}, {300}, {}}, () -> -1);
        var other = new SequentialSource(new long[][] {{1, 150}}, () -> pauseTimeMillis);
        pauseTimeMillis = 150;
        cluster.startWorkers(
                new GraphJob(graph -> {
                    graph.setMaxWatermarkDrift(Duration.ofMillis(10));
                    keyEvents(graph.readFrom("files", files)
                                    .withEventTime(Event::timeMillis, Duration.ZERO)
                                    .union(graph.readFrom("other", other)
                                            .withEventTime(Event::timeMillis, Duration.ZERO)))
                            .process("echo", new Echo())
                            .map(Event::timeMillis)
                            .writeTo(connectors.getDestination().createSink(0));
                }),
                List.of());
        cluster.runUntilIdle();
        assertThat(getOutput()).containsExactlyInAnyOrder(1L, 1L, 2L, 100L);

        pauseTimeMillis = -1;
        cluster.crashAndRestore();
        cluster.runUntilFinished();
        assertThat(getOutput()).hasSize(7);
    }

    private static DataStream<Long> countWindows(
            DataStream<Event> events, Predicate<Event> filter, boolean hasIdleTimeout) {
        DataStream<Event> filtered = events.filter(filter);
        return keyEvents(
                        hasIdleTimeout
                                ? filtered.withEventTime(Event::timeMillis, Duration.ZERO, Duration.ofHours(1))
                                : filtered.withEventTime(Event::timeMillis, Duration.ZERO))
                .window(Windows.createTumbling(Duration.ofMillis(10)), Event::timeMillis)
                .countRecords("counts")
                .map(WindowResult::value);
    }

    private void startJob(Function<DataStream<Event>, DataStream<Long>> steps, long[][] timesMillis) {
        cluster.startWorkers(
                new GraphJob(graph -> steps.apply(
                                graph.readFrom("events", new SequentialSource(timesMillis, () -> pauseTimeMillis)))
                        .writeTo(connectors.getDestination().createSink(0))),
                List.of());
    }

    private List<Long> getOutput() {
        return connectors.getDestination().selectRecords(sinkIndex -> true, Long.class);
    }

    private static final class Echo implements KeyedFunction<String, Event, Event> {
        @Override
        public List<State<?>> getStates() {
            return List.of();
        }

        @Override
        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            return context -> context.emit(event);
        }
    }
}
