package io.keylane.testing;

import static io.keylane.testing.GraphJob.keyEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.window.WindowResult;
import io.keylane.api.window.Windows;
import io.keylane.testing.TestJob.Event;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions beyond a boundary hold back the watermark. The output is the count of each window of 10 ms. */
class UnreadPartitionTest {
    private static final long LAST_TIME_MILLIS = 1000;

    private final JobErrors errors = new JobErrors(0);
    private final MemoryConnectors connectors = new MemoryConnectors(1, 0, errors);
    private final HarnessCluster cluster = new HarnessCluster(0, 0, connectors, errors);

    /** The history stops before the record with this time. */
    private long pauseTimeMillis = -1;

    @ParameterizedTest(name = "hasDrift={0}")
    @ValueSource(booleans = {false, true})
    void countsLiveBacklogBesideSourceThatIsAhead(boolean hasDrift) {
        startJob(graph -> {
            if (hasDrift) {
                graph.setMaxWatermarkDrift(Duration.ofMillis(5));
            }
            Source<Event> hybrid = createHybrid(
                    new long[][] {{1, 11, 21, 31, 41, 42}},
                    new long[][] {{2, 12, LAST_TIME_MILLIS}, {43, LAST_TIME_MILLIS}});
            Source<Event> other = new TopicSource(new long[][] {{3, 13, 23, 33, 44, LAST_TIME_MILLIS}}, List.of());
            return readTimed(graph, "hybrid", hybrid).union(readTimed(graph, "other", other));
        });

        assertThat(getOutput()).containsExactly(3L, 3L, 2L, 2L, 4L);
    }

    @Test
    void countsLivePartitionWhoseHistoryEndsEarlier() {
        long[][] history = {{1, 11, 21, 31}, {2}};
        long[][] live = {{41, LAST_TIME_MILLIS}, {12, 22, 32, 42, LAST_TIME_MILLIS}};
        startJob(graph -> readTimed(graph, "hybrid", createHybrid(history, live)));

        assertThat(getOutput()).containsExactly(2L, 2L, 2L, 2L, 2L);
    }

    @Test
    void closesWindowsOfHistoryUpToFirstValidLiveRecord() {
        pauseTimeMillis = 42;
        startJob(graph -> graph.readFrom(
                        "hybrid", createHybrid(new long[][] {{1, 11, 12, 21, 41, 42}}, new long[][] {{3, 4, 25}}))
                .filter(event -> {
                    if (event.timeMillis() == 3) {
                        throw new InvalidRecordException("Planned failure");
                    }
                    return event.timeMillis() != 4;
                })
                .withEventTime(Event::timeMillis, Duration.ZERO));

        assertThat(getOutput()).containsExactly(1L, 2L);
    }

    @ParameterizedTest(name = "hasIdleTimeout={0}")
    @ValueSource(booleans = {false, true})
    void holdsWatermarkWithEmptyLivePartitionUntilItIsIdle(boolean hasIdleTimeout) {
        pauseTimeMillis = 22;
        startJob(graph -> {
            DataStream<Event> events =
                    graph.readFrom("hybrid", createHybrid(new long[][] {{1, 11, 21, 22}}, new long[][] {{31}, {}}));
            return hasIdleTimeout
                    ? events.withEventTime(Event::timeMillis, Duration.ZERO, Duration.ofMillis(10))
                    : events.withEventTime(Event::timeMillis, Duration.ZERO);
        });

        assertThat(getOutput()).hasSize(hasIdleTimeout ? 2 : 0);
    }

    @Test
    void omitsSkippedLiveRecordFromPreview() {
        pauseTimeMillis = 1;
        long[][] live = {{900, 12, LAST_TIME_MILLIS}};
        startJob(graph -> readTimed(graph, "hybrid", createHybrid(new long[][] {{1, 11, 21}}, live)));
        cluster.skipRecord("hybrid", 1, 0);
        pauseTimeMillis = -1;
        restartJob();
        restartJob();

        assertThat(getOutput()).containsExactly(1L, 2L, 1L);
    }

    @Test
    void ignoresLiveRecordThatIsSkippedAfterIndependentHistory() {
        // Only the preview gets a record before the skip.
        var liveRecordPermits = new AtomicInteger(1);
        startAttempt(graph -> {
            var history = new TopicSource(new long[][] {{1, 11}, {2, 12}}, List.of());
            history.isBounded = true;
            var live = new TopicSource(new long[][] {{900, 21, LAST_TIME_MILLIS}}, List.of());
            live.mayEmitRecord = () -> liveRecordPermits.getAndDecrement() > 0;
            Source<Event> other = new TopicSource(new long[][] {{LAST_TIME_MILLIS}}, List.of());
            return readTimed(graph, "hybrid", HybridSource.create(history, live, List.of(0L)))
                    .union(readTimed(graph, "other", other));
        });
        assertThat(getOutput()).containsExactly(2L);
        cluster.skipRecord("hybrid", 2, 0);
        liveRecordPermits.set(Integer.MAX_VALUE);
        restartJob();
        restartJob();

        assertThat(getOutput()).containsExactly(2L, 2L, 1L);
    }

    @Test
    void countsEarlyRecordOfPartitionBeyondPlannedBoundary() {
        long[][] timesMillis = {{1, 11, 21, 31, LAST_TIME_MILLIS}, {12, LAST_TIME_MILLIS}};
        startJob(graph -> readTimed(
                graph, "topic", new TopicSource(timesMillis, List.of(new PartitionBoundary(List.of(4L), 2)))));

        assertThat(getOutput()).containsExactly(1L, 2L, 1L, 1L);
    }

    private Source<Event> createHybrid(long[][] historyTimesMillis, long[][] liveTimesMillis) {
        return HybridSource.create(
                new SequentialSource(historyTimesMillis, () -> pauseTimeMillis),
                new TopicSource(liveTimesMillis, List.of()),
                Collections.nCopies(liveTimesMillis.length, 0L));
    }

    private static DataStream<Event> readTimed(JobGraph graph, String name, Source<Event> source) {
        return graph.readFrom(name, source).withEventTime(Event::timeMillis, Duration.ZERO);
    }

    private void startJob(Function<JobGraph, DataStream<Event>> input) {
        startAttempt(input);
        restartJob();
    }

    private void startAttempt(Function<JobGraph, DataStream<Event>> input) {
        cluster.startWorkers(
                new GraphJob(graph -> keyEvents(input.apply(graph))
                        .window(Windows.createTumbling(Duration.ofMillis(10)), Event::timeMillis)
                        .countRecords("counts")
                        .map(WindowResult::value)
                        .writeTo(connectors.getDestination().createSink(0))),
                List.of());
        cluster.runUntilIdle();
    }

    /** The next attempt passes each boundary that a checkpoint covers. */
    private void restartJob() {
        cluster.crashAndRestore();
        cluster.runUntilIdle();
    }

    private List<Long> getOutput() {
        return connectors.getDestination().selectRecords(sinkIndex -> true, Long.class);
    }

    /** Independent partitions. */
    private static final class TopicSource implements Source<Event> {
        private final long[][] timesMillis;
        private final List<PartitionBoundary> boundaries;
        private ReaderAlignment alignment = ReaderAlignment.UNORDERED;
        private boolean isBounded;
        private BooleanSupplier mayEmitRecord = () -> true;

        TopicSource(long[][] timesMillis, List<PartitionBoundary> boundaries) {
            this.timesMillis = timesMillis;
            this.boundaries = boundaries;
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return IntStream.range(0, timesMillis.length)
                    .mapToObj(partition -> new PartitionOffset(partition, "topic", 0))
                    .toList();
        }

        @Override
        public List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
            return boundaries;
        }

        @Override
        public KeyMovement discoverKeyMovement() {
            return KeyMovement.ON_ADDITION;
        }

        @Override
        public void setAlignment(ReaderAlignment newAlignment) {
            alignment = newAlignment;
        }

        @Override
        public SourceReader<Event> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            ReaderAlignment limits = alignment;
            Map<Integer, Long> offsets = new TreeMap<>();
            partitions.forEach(start -> offsets.put(start.partition(), start.offset()));
            return new SourceReader<>() {
                @Override
                public int pollRecords(SourceOutput<Event> output, int maxRecordCount) {
                    for (int partition : offsets.keySet()) {
                        long offset = offsets.get(partition);
                        if (offset < Math.min(timesMillis[partition].length, limits.getOffsetLimit(partition))
                                && !output.isPaused(partition)
                                && mayEmitRecord.getAsBoolean()) {
                            offsets.put(partition, offset + 1);
                            output.emitRecord(
                                    partition, offset, new Event("key", timesMillis[partition][(int) offset]));
                            if (isBounded && offset + 1 == timesMillis[partition].length) {
                                output.endPartition(partition);
                            }
                            return 1;
                        }
                    }
                    return 0;
                }

                @Override
                public void close() {}
            };
        }
    }
}
