package io.keylane.protocol;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One operation of a job graph, for display.
 *
 * @param kind such as {@code Read} or {@code Process}
 * @param name empty unless it is a source or a keyed operator
 * @param inputs the indexes of the vertices that feed it, which are lower than its own
 */
public record GraphVertex(String kind, String name, List<Integer> inputs) {
    public static List<GraphVertex> describeGraph(JobGraph graph) {
        return graph.getNodes().stream()
                .map(node -> new GraphVertex(
                        node.operation().getClass().getSimpleName(),
                        getName(node.operation()),
                        node.inputs().stream().map(edge -> edge.node().index()).toList()))
                .toList();
    }

    /** Returns the names of the sources whose records get an event time. */
    public static Set<String> listEventTimeSources(List<GraphVertex> graph) {
        Set<String> sources = new HashSet<>();
        boolean[] feedsEventTime = new boolean[graph.size()];
        for (int index = graph.size() - 1; index >= 0; index--) {
            GraphVertex vertex = graph.get(index);
            if (feedsEventTime[index] || vertex.kind.equals(Operation.EventTime.class.getSimpleName())) {
                vertex.inputs.forEach(input -> feedsEventTime[input] = true);
                if (vertex.inputs.isEmpty()) {
                    sources.add(vertex.name);
                }
            }
        }
        return sources;
    }

    private static String getName(Operation operation) {
        if (operation instanceof Operation.Read<?> read) {
            return read.name();
        }
        return operation instanceof Operation.Process<?, ?, ?> process ? process.name() : "";
    }
}
