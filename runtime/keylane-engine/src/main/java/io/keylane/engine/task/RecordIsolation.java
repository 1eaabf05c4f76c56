package io.keylane.engine.task;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.ObjectCopier;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a function its own copy of a mutable record wherever other code could see its changes. */
final class RecordIsolation implements Consumer<Object> {
    private final Consumer<Object> consumer;

    /** The class of the last record that needed no copy, so that immutable records cost one comparison. */
    private @Nullable Class<?> sharedClass;

    RecordIsolation(Consumer<Object> consumer) {
        this.consumer = consumer;
    }

    /** {@code consumer} runs the function of {@code node}. Sinks and keyed operators serialize their input instead. */
    static Consumer<Object> isolateInput(JobGraph graph, GraphNode node, Consumer<Object> consumer) {
        return isInputShared(graph, node) ? new RecordIsolation(consumer) : consumer;
    }

    /** Only a source gives up its records. A function may store what it has emitted, or emit it again. */
    private static boolean isInputShared(JobGraph graph, GraphNode node) {
        return node.inputs().stream()
                .anyMatch(input -> input.node().operation() instanceof Operation.FlatMap
                        || input.node().operation() instanceof Operation.Process
                        || countConsumers(graph, input) > 1
                        || isInputShared(graph, input.node()));
    }

    private static long countConsumers(JobGraph graph, GraphNode.Edge edge) {
        return graph.getNodes().stream()
                .flatMap(node -> node.inputs().stream())
                .filter(input -> input.node().index() == edge.node().index()
                        && Objects.equals(input.sideOutput(), edge.sideOutput()))
                .count();
    }

    @Override
    public void accept(Object record) {
        consumer.accept(record.getClass() == sharedClass ? record : copyRecord(record));
    }

    private Object copyRecord(Object record) {
        if (ObjectCopier.isShared(record.getClass())) {
            sharedClass = record.getClass();
        }
        return ObjectCopier.copyIfMutable(record);
    }
}
