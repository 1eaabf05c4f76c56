package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.state.State;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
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
                new GraphJob(graph -> steps.apply(graph.readFrom("events", new SequentialSource(timesMillis)))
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

    /** Numbers its partitions against their order, as the file source may. */
    private final class SequentialSource implements Source<Event> {
        private final TreeMap<Integer, List<Event>> eventsByPartition = new TreeMap<>();

        SequentialSource(long[][] timesMillis) {
            for (int index = 0; index < timesMillis.length; index++) {
                eventsByPartition.put(
                        timesMillis.length - 1 - index,
                        LongStream.of(timesMillis[index])
                                .mapToObj(time -> new Event("key", time))
                                .toList());
            }
        }

        @Override
        public boolean isSequential() {
            return true;
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return eventsByPartition.keySet().stream()
                    .map(partition -> new PartitionOffset(partition, "input", 0))
                    .toList();
        }

        @Override
        public SourceReader<Event> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            TreeMap<Integer, Integer> offsets = new TreeMap<>(Comparator.reverseOrder());
            partitions.forEach(start -> offsets.put(start.partition(), (int) start.offset()));
            return new SourceReader<>() {
                private boolean hasPreviewed;

                @Override
                public int pollRecords(SourceOutput<Event> output, int maxRecordCount) {
                    if (!hasPreviewed) {
                        hasPreviewed = true;
                        offsets.forEach((partition, offset) -> previewPartition(partition, offset, output));
                    }
                    while (!offsets.isEmpty()) {
                        int partition = offsets.firstKey();
                        int offset = offsets.get(partition);
                        List<Event> events = eventsByPartition.get(partition);
                        if (offset == events.size()) {
                            offsets.remove(partition);
                            output.endPartition(partition);
                        } else if (events.get(offset).timeMillis() == pauseTimeMillis) {
                            break;
                        } else {
                            offsets.put(partition, offset + 1);
                            output.emitRecord(partition, offset, events.get(offset));
                            return 1;
                        }
                    }
                    return 0;
                }

                @Override
                public void close() {}
            };
        }

        private void previewPartition(int partition, int offset, SourceOutput<Event> output) {
            if (eventsByPartition.get(partition).stream()
                    .skip(offset)
                    .allMatch(event -> output.previewRecord(partition, event))) {
                output.endPreview(partition);
            }
        }
    }
}
