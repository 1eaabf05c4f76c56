package io.keylane.engine.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.testsupport.KnownIssue;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        @Override
        public long getNanos() {
            return 0;
        }

        @Override
        public void execute(Runnable action) {
            action.run();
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

    @Test
    @KnownIssue("sources-2: one reader gets all partitions of a HybridSource, and reads only the history")
    void failsToLoadHybridSource() {
        var hybrid = HybridSource.create(new SingleRecordSource("old"), new SingleRecordSource("new"), List.of(0L));

        List<String> events = loadTable(hybrid);

        assertThatThrownBy(() -> assertThat(events).containsExactly("loaded")).isInstanceOf(AssertionError.class);
        assertThat(events).isEmpty();
    }

    /** Returns "loaded" and the failures that the follower reports until no poll returns a record. */
    private static List<String> loadTable(Source<String> records) {
        List<String> events = new ArrayList<>();
        new BroadcastFollower<>(
                        BroadcastSource.fromBounded(records, record -> record),
                        BroadcastIdentity.describeSource("rules", 0, records.discoverPartitions()),
                        new ReloadableTable("rules"),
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
