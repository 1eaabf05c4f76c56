package io.keylane.engine.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.protocol.BroadcastIdentity;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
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

    @Test
    void refusesPartitionWithoutEndOffset() {
        assertThatThrownBy(() -> discoverIdentities(PartitionOffset.UNDECLARED_END_OFFSET))
                .isExactlyInstanceOf(ConnectorException.class)
                .hasMessageContaining("'rules' lack partition=1");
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

    private static BroadcastSource<String, String, String> createSource(long secondStartOffset) {
        return BroadcastSource.fromBounded(new Topic(secondStartOffset), record -> record);
    }

    private static List<BroadcastIdentity> discoverIdentities(long secondStartOffset) {
        var graph = new JobGraph();
        graph.broadcast("rules", createSource(secondStartOffset));
        return BroadcastTables.discoverIdentities(graph);
    }
}
