package io.keylane.api.graph;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Completes the keyed depths of a graph. The steps after a union emit dead letters to the tag of another input, for
 * records that may have passed more keyed operators than that input. The tag's consumers must therefore follow the union.
 *
 * <p>The operators of one depth share a watermark. So an operator is deeper than each one whose input is less delayed.
 */
public final class KeyedDepths {
    /** The records of node {@code toIndex} may derive from those of node {@code fromIndex}. */
    private record Dependency(int fromIndex, int toIndex) {}

    private final List<GraphNode> nodes;
    private final List<Dependency> dependencies = new ArrayList<>();

    private KeyedDepths(List<GraphNode> nodes) {
        this.nodes = nodes;
    }

    /** Returns {@code nodes} with their final depths. A consumer that itself leads to the union keeps its depth. */
    public static List<GraphNode> assignDepths(List<GraphNode> nodes) {
        KeyedDepths depths = new KeyedDepths(nodes);
        for (GraphNode node : nodes) {
            node.inputs()
                    .forEach(input ->
                            depths.dependencies.add(new Dependency(input.node().index(), node.index())));
        }
        for (GraphNode node : nodes) {
            if (node.operation() instanceof Operation.Union
                    && node.inputs().stream().anyMatch(KeyedDepths::lacksTag)) {
                node.listPrecedingReceivers().forEach(receiver -> depths.addDependencies(node, receiver));
            }
        }
        long[] delaysByIndex = depths.computeInputDelays();
        List<GraphNode> operators = nodes.stream()
                .filter(node -> node.operation() instanceof Operation.Process)
                .toList();
        for (GraphNode earlier : operators) {
            operators.stream()
                    .filter(later -> delaysByIndex[later.index()] > delaysByIndex[earlier.index()])
                    .forEach(later -> depths.dependencies.add(new Dependency(earlier.index(), later.index())));
        }
        List<GraphNode> result = new ArrayList<>();
        int[] depthsByIndex = depths.computeDepths();
        for (GraphNode node : nodes) {
            List<GraphNode.Edge> inputs = node.inputs().stream()
                    .map(input -> new GraphNode.Edge(result.get(input.node().index()), input.sideOutput()))
                    .toList();
            result.add(new GraphNode(
                    node.index(), inputs, node.operation(), depthsByIndex[node.index()], delaysByIndex[node.index()]));
        }
        return List.copyOf(result);
    }

    private static boolean lacksTag(GraphNode.Edge input) {
        GraphNode node = input.node();
        return node.findDeadLetterTag() == null
                && (node.operation() instanceof Operation.Process
                        || node.listPrecedingReceivers().isEmpty());
    }

    private void addDependencies(GraphNode union, GraphNode receiver) {
        for (GraphNode consumer : nodes) {
            boolean consumesTag = consumer.inputs().stream()
                    .anyMatch(input -> input.node().index() == receiver.index()
                            && input.sideOutput() != null
                            && input.sideOutput().equals(receiver.findDeadLetterTag()));
            if (consumesTag && !leadsTo(consumer.index(), union.index(), new HashSet<>())) {
                dependencies.add(new Dependency(union.index(), consumer.index()));
            }
        }
    }

    private boolean leadsTo(int fromIndex, int toIndex, Set<Integer> visitedIndexes) {
        return fromIndex == toIndex
                || (visitedIndexes.add(fromIndex)
                        && dependencies.stream()
                                .anyMatch(dependency -> dependency.fromIndex() == fromIndex
                                        && leadsTo(dependency.toIndex(), toIndex, visitedIndexes)));
    }

    private long[] computeInputDelays() {
        long[] delays = new long[nodes.size()];
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = false;
            for (Dependency dependency : dependencies) {
                long delay = delays[dependency.fromIndex()];
                if (nodes.get(dependency.fromIndex()).operation() instanceof Operation.Process<?, ?, ?> process) {
                    delay += Math.min(Math.max(0, process.function().getOutputDelayMillis()), Long.MAX_VALUE - delay);
                }
                hasChanged |= delay > delays[dependency.toIndex()];
                delays[dependency.toIndex()] = Math.max(delays[dependency.toIndex()], delay);
            }
        }
        return delays;
    }

    /** Ends because the dependencies have no cycle. */
    private int[] computeDepths() {
        int[] depths = new int[nodes.size()];
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = false;
            for (Dependency dependency : dependencies) {
                boolean isKeyed = nodes.get(dependency.toIndex()).operation() instanceof Operation.Process;
                int depth = depths[dependency.fromIndex()] + (isKeyed ? 1 : 0);
                hasChanged |= depth > depths[dependency.toIndex()];
                depths[dependency.toIndex()] = Math.max(depths[dependency.toIndex()], depth);
            }
        }
        return depths;
    }
}
