package io.keylane.engine.task;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The dead letters that cover the steps on one path through a graph. After a union, each input keeps its own scope.
 *
 * @param receiver the last node with a tag on the path, or null
 * @param isWithinInvocation whether {@code receiver} is the keyed operator whose callback runs the steps. An exception
 *     then propagates to that operator, which discards all effects of its record.
 */
record DeadLetterScope(@Nullable GraphNode receiver, boolean isWithinInvocation) {
    static final DeadLetterScope NONE = new DeadLetterScope(null, false);

    /** Returns the scope of the outputs of {@code node}, whose input has this scope. */
    DeadLetterScope passNode(JobGraph graph, GraphNode node) {
        boolean isKeyed = node.operation() instanceof Operation.Process;
        if (node.findDeadLetterTag() != null) {
            return new DeadLetterScope(node, isKeyed);
        } else if (isKeyed) {
            return NONE;
        } else if (receiver != null || !(node.operation() instanceof Operation.Union)) {
            return this;
        }
        // The steps after a union also follow the tags of its other inputs.
        return node.listPrecedingReceivers().stream()
                .filter(other -> !feedsEarlierOperator(graph, other, node.keyedDepth()))
                .min(Comparator.comparingInt(GraphNode::index))
                .map(other -> new DeadLetterScope(other, false))
                .orElse(NONE);
    }

    /** Returns the node that emits the dead letters of {@code step}, or null if its exceptions propagate. */
    @Nullable
    GraphNode findReceiver(JobGraph graph, GraphNode step) {
        GraphNode following = findFollowingReceiver(graph, step);
        return following != null || isWithinInvocation ? following : receiver;
    }

    /** Returns whether an exception of {@code step} can become a dead letter. */
    boolean coversStep(JobGraph graph, GraphNode step) {
        return receiver != null || findFollowingReceiver(graph, step) != null;
    }

    private static @Nullable GraphNode findFollowingReceiver(JobGraph graph, GraphNode node) {
        if (node.findDeadLetterTag() != null) {
            return node;
        }
        return node.operation() instanceof Operation.Process
                ? null
                : graph.listConsumers(node, null).stream()
                        .map(child -> findFollowingReceiver(graph, child))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    /** A record cannot return from {@code keyedDepth} to an operator of that depth or a lower one. */
    private static boolean feedsEarlierOperator(JobGraph graph, GraphNode receiver, int keyedDepth) {
        return graph.listConsumers(receiver, receiver.findDeadLetterTag()).stream()
                .anyMatch(child -> reachesOperator(graph, child, keyedDepth));
    }

    private static boolean reachesOperator(JobGraph graph, GraphNode node, int maxKeyedDepth) {
        return node.operation() instanceof Operation.Process
                ? node.keyedDepth() <= maxKeyedDepth
                : graph.listConsumers(node, null).stream()
                        .anyMatch(child -> reachesOperator(graph, child, maxKeyedDepth));
    }
}
