package io.keylane.api.graph;

import io.keylane.api.function.SideOutput;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a job graph.
 *
 * @param input the node whose records this node consumes; null for a source
 * @param inputSideOutput the side output of {@code input} that this node consumes; null for its main output
 */
public record GraphNode(
        int index, @Nullable GraphNode input, @Nullable SideOutput<?> inputSideOutput, Operation operation) {
    /** Returns the source node from which this node's records derive. */
    public GraphNode getSource() {
        return input == null ? this : input.getSource();
    }
}
