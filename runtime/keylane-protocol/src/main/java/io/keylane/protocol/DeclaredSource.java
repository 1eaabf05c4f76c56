package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A source of one version of a job.
 *
 * @param ranges those of the partitions that declare one
 * @param droppingOperators the operators that its records reach, and that drop late ones
 */
public record DeclaredSource(
        String name, List<PartitionRange> ranges, List<String> droppingOperators, int partitionCount) {
    public record PartitionRange(int partition, OffsetRange range) {}

    /** Describes the sources without their partitions, so it reaches no connector. */
    public static List<DeclaredSource> describeGraph(JobGraph graph) {
        return graph.listSourceNames().stream()
                .map(name -> describeSource(graph, name, List.of()))
                .toList();
    }

    public static DeclaredSource describeSource(JobGraph graph, String name, List<PartitionOffset> partitions) {
        return new DeclaredSource(
                name,
                partitions.stream()
                        .flatMap(found -> Stream.ofNullable(found.range())
                                .map(range -> new PartitionRange(found.partition(), range)))
                        .toList(),
                listDroppingOperators(graph, name),
                partitions.size());
    }

    /** Returns whether a job at {@code positions} would read further records of this source. */
    boolean hasUnreadInput(List<SourcePosition> positions) {
        Map<Integer, Long> endedOffsets = new HashMap<>();
        for (SourcePosition position : positions) {
            if (position.source().equals(name)) {
                if (!position.hasEnded()) {
                    return true;
                }
                endedOffsets.put(position.partition(), position.offset());
            }
        }
        return endedOffsets.isEmpty()
                || (ranges.isEmpty() && partitionCount > endedOffsets.size())
                || ranges.stream()
                        .anyMatch(declared ->
                                declared.range().endOffset() > endedOffsets.getOrDefault(declared.partition(), 0L));
    }

    private static List<String> listDroppingOperators(JobGraph graph, String name) {
        List<GraphNode> nodes = graph.getNodes();
        List<String> operators = new ArrayList<>();
        for (GraphNode node : nodes) {
            if (node.operation() instanceof Operation.Process<?, ?, ?> process
                    && process.function().dropsLateRecords()
                    && node.findSourceIndexes().stream()
                            .anyMatch(index -> nodes.get(index).operation() instanceof Operation.Read<?> read
                                    && read.name().equals(name))) {
                operators.add(process.name());
            }
        }
        return operators;
    }
}
