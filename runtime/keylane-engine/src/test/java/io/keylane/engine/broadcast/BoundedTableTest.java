package io.keylane.engine.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.testsupport.KnownIssue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each load of a bounded topic must give the same table. */
class BoundedTableTest {
    private record Topic(long secondStartOffset) implements Source<String> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, "topic", 0), new PartitionOffset(1, "topic", secondStartOffset));
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new AssertionError("The test reads no record");
        }
    }

    private static class SingleRecordSource implements Source<String> {
        private final String value;

        SingleRecordSource(String value) {
            this.value = value;
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, value, 0));
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return new SourceReader<>() {
                private boolean hasEnded;

                @Override
                public int pollRecords(SourceOutput<String> output, int maxRecordCount) {
                    if (hasEnded) {
                        return 0;
                    }
                    hasEnded = true;
                    output.emitRecord(0, 0, value);
                    output.endPartition(0);
                    return 1;
                }

                @Override
                public void close() {}
            };
        }
    }

    /** It runs no scheduled action. */
    private static final class ImmediateLoop implements EventLoop {
        private final ArrayDeque<Runnable> actions = new ArrayDeque<>();

        @Override
        public long getNanos() {
            return 0;
        }

        @Override
        public void execute(Runnable action) {
            actions.addLast(action);
            if (actions.size() == 1) {
                for (; !actions.isEmpty(); actions.removeFirst()) {
                    actions.getFirst().run();
                }
            }
        }

        @Override
        public ScheduledAction schedule(long delayNanos, Runnable action) {
            return () -> {};
        }

        @Override
        public void shutDown() {}
    }

    @Test
    void refusesPartitionWithoutEndOffset() {
        assertThatThrownBy(() -> discoverIdentities(PartitionOffset.UNDECLARED_END_OFFSET))
                .isExactlyInstanceOf(ConnectorException.class)
                .hasMessageContaining("'rules' lack partition=1");
    }

    /** A wrapper may have hidden the undeclared end from the discovery, so the reader must refuse it. */
    @Test
    void permitsNoUndeclaredEndInReader() {
        List<ReaderAlignment> alignments = new ArrayList<>();
        var records = new SingleRecordSource("key") {
            @Override
            public void setAlignment(ReaderAlignment alignment) {
                alignments.add(alignment);
            }
        };

        assertThat(loadTable(records)).containsExactly("loaded");
        assertThat(alignments).singleElement().matches(alignment -> !alignment.permitsUndeclaredEnd(0));
    }

    @Test
    void waitsForUnknownStartOffset() {
        assertThatThrownBy(() -> discoverIdentities(PartitionOffset.UNKNOWN_OFFSET))
                .isInstanceOf(ConnectorUnavailableException.class);
    }

    @Test
    void changesIdentityWithStartOffset() {
        assertThat(discoverIdentities(9)).isEqualTo(discoverIdentities(9)).isNotEqualTo(discoverIdentities(0));
    }

    @Test
    void refusesCompactedPartition() {
        var table = new BroadcastTable("rules", BroadcastSource.UNLIMITED_HISTORY);
        var applier = new UpdateApplier<>(createSource(0), table, 2, () -> 0, new SimpleMeterRegistry());
        applier.addPartitions(new Topic(0).discoverPartitions());

        assertThatThrownBy(() -> applier.reportRemovedRecords(1, 0))
                .isExactlyInstanceOf(ConnectorException.class)
                .hasMessageContaining("partition=1");
    }

    @Test
    @KnownIssue(
            "sources-1: no load can tell whether a removed record had a successor with its key below the end offset")
    void failsToLoadCompactedTopicWhoseTableIsStable() {
        var table = new BroadcastTable("rules", BroadcastSource.UNLIMITED_HISTORY);
        var applier = new UpdateApplier<>(createSource(0), table, 2, () -> 0, new SimpleMeterRegistry());
        applier.addPartitions(new Topic(0).discoverPartitions());

        assertThatThrownBy(() -> {
                    // Offset 1 has replaced offset 0, and is the last record.
                    applier.reportRemovedRecords(1, 0);
                    applier.emitRecord(1, 1, "key");
                    applier.finishLoad();
                    assertThat(table.readValue("key", 0)).isEqualTo("key");
                })
                .hasMessageContaining("has removed records");
    }

    @ParameterizedTest(name = "isHistorySequential={0} isLiveSequential={1}")
    @CsvSource({"true,true,first", "true,false,first", "false,true,second", "false,false,second"})
    void loadsEachTierOfHybridSourceInItsOrder(
            boolean isHistorySequential, boolean isLiveSequential, String expectedValue) {
        var history = new ReversedSource(isHistorySequential, "a=first", "a=second", "b=old", "c=old");
        var middle = new ReversedSource(false, "b=middle", "c=middle");
        var live = new ReversedSource(isLiveSequential, "c=new");
        var table = new ReloadableTable("rules");

        assertThat(loadTable(
                        HybridSource.create(HybridSource.create(history, middle, List.of(0L, 0L)), live, List.of(0L)),
                        table))
                .containsExactly("loaded");

        assertThat(Stream.of("a", "b", "c").map(key -> table.getCurrent().readValue(key, 0)))
                .containsExactly("a=" + expectedValue, "b=middle", "c=new");
    }

    @Test
    void replaysEachTierOfNestedLiveSource() {
        var nested = HybridSource.create(
                new ReversedSource(false, "a=1", "b=1"), new ReversedSource(false, "c=1"), List.of(0L));
        var hybrid = HybridSource.create(HybridSource.createFinishedHistory(0), nested, List.of(0L, 0L, 0L));
        var replay =
                new ReplaySource<>(hybrid, new ReplaySource.Options(null, "live", List.of(), List.of(0L, 0L, 0L), 1));
        replay.setEndOffsets(hybrid.discoverPartitions().stream()
                .map(start -> new ReplaySource.EndOffset(start.identity(), start.partition() == 0 ? 0 : 1, false))
                .toList());
        var table = new ReloadableTable("rules");

        assertThat(loadTable(replay, table)).containsExactly("loaded");

        assertThat(Stream.of("a", "b", "c").map(key -> table.getCurrent().readValue(key, 0)))
                .containsExactly(null, "b=1", "c=1");
    }

    @Test
    void plansWrappedHybridHistoryLikeUnwrappedOne() {
        var inner =
                HybridSource.create(new ReversedSource(true, "a"), new ReversedSource(true, "b", "c"), List.of(0L, 0L));
        var live = new ReversedSource(false, "d");

        assertThat(HybridSource.create(new WrappedSource(inner), live, List.of(0L))
                        .discoverBoundaries("", 4))
                .isEqualTo(HybridSource.create(inner, live, List.of(0L)).discoverBoundaries("", 4));
    }

    private record WrappedSource(Source<String> source) implements Source<String> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return source.discoverPartitions();
        }

        @Override
        public boolean isSequential() {
            return source.isSequential();
        }

        @Override
        public List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
            return source.discoverBoundaries(identity, partitionCount);
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            return source.openReader(partitions, wakeUp);
        }
    }

    /** Each partition has one record. A reader emits the highest partition first, as for the files day-9 and day-10. */
    private record ReversedSource(boolean isSequential, String... values) implements Source<String> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return IntStream.range(0, values.length)
                    .mapToObj(index -> new PartitionOffset(index, values[index], 0))
                    .toList();
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            var remaining = new ArrayDeque<>(partitions);
            return new SourceReader<>() {
                @Override
                public int pollRecords(SourceOutput<String> output, int maxRecordCount) {
                    PartitionOffset start = remaining.pollLast();
                    if (start == null) {
                        return 0;
                    }
                    output.emitRecord(start.partition(), 0, values[start.partition()]);
                    output.endPartition(start.partition());
                    return 1;
                }

                @Override
                public void close() {}
            };
        }
    }

    private static List<String> loadTable(Source<String> records) {
        return loadTable(records, new ReloadableTable("rules"));
    }

    /** Returns "loaded" and the failures that the follower reports until no poll returns a record. */
    private static List<String> loadTable(Source<String> records, ReloadableTable table) {
        List<String> events = new ArrayList<>();
        new BroadcastFollower<>(
                        BroadcastSource.fromBounded(records, record -> record.split("=", 2)[0]),
                        BroadcastIdentity.describeSource("rules", 0, records.discoverPartitions()),
                        table,
                        new ImmediateLoop(),
                        () -> 0,
                        new SimpleMeterRegistry(),
                        new BroadcastFollower.Listener(() -> events.add("loaded"), events::add))
                .start();
        return events;
    }

    private static BroadcastSource<String, String, String> createSource(long secondStartOffset) {
        return BroadcastSource.fromBounded(new Topic(secondStartOffset), record -> record);
    }

    private static List<BroadcastIdentity> discoverIdentities(long secondStartOffset) {
        var graph = new JobGraph();
        graph.broadcast("rules", createSource(secondStartOffset));
        return BroadcastTables.discoverIdentities(graph);
    }
}
