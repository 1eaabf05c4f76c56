package io.keylane.api.graph;

import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.SideOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a job graph.
 *
 * @param inputs none for a source, several for a union, and otherwise one
 * @param keyedDepth at least the most keyed operators on a path from a source through this node, also as a dead letter
 * @param inputDelayMillis the longest sum of the output delays on such a path before this node
 */
public record GraphNode(int index, List<Edge> inputs, Operation operation, int keyedDepth, long inputDelayMillis) {
    /** The records that {@code node} emits to {@code sideOutput}, or to its main output if that is null. */
    public record Edge(GraphNode node, @Nullable SideOutput<?> sideOutput) {}

    /** Returns the tag to which this node emits dead letters, or null. */
    public @Nullable SideOutput<DeadLetter> findDeadLetterTag() {
        DeadLetterPolicy policy = findDeadLetterPolicy();
        return policy == null ? null : policy.tag();
    }

    public @Nullable DeadLetterPolicy findDeadLetterPolicy() {
        if (operation instanceof Operation.DeadLetters deadLetters) {
            return deadLetters.policy();
        }
        return operation instanceof Operation.Process<?, ?, ?> process ? process.deadLetters() : null;
    }

    /** Returns the last node with dead letters on each path to this node, unless a keyed operator is in between. */
    public List<GraphNode> listPrecedingReceivers() {
        List<GraphNode> receivers = new ArrayList<>();
        for (Edge input : inputs) {
            if (input.node().findDeadLetterTag() != null) {
                receivers.add(input.node());
            } else if (!(input.node().operation() instanceof Operation.Process)) {
                receivers.addAll(input.node().listPrecedingReceivers());
            }
        }
        return receivers;
    }

    /** Returns the indexes of the source nodes from which this node's records derive. */
    public Set<Integer> findSourceIndexes() {
        Set<Integer> indexes = new TreeSet<>();
        inputs.forEach(input -> indexes.addAll(input.node().findSourceIndexes()));
        return inputs.isEmpty() ? Set.of(index) : indexes;
    }
}
