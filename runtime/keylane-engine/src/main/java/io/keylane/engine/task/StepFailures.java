package io.keylane.engine.task;

import io.keylane.api.JobGraph;
import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.FlatMapFunction;
import io.keylane.api.function.Output;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.graph.DeadLetterPolicy;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.flow.OutputBufferBudget;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.engine.source.SourceDriver;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Turns the exceptions of decoders and stateless steps into dead letters, and counts the outcomes of the running record.
 *
 * <p>Thread ownership: the task's loop.
 */
final class StepFailures {
    private interface FailurePredicate {
        boolean acceptsFailure(DeadLetterPolicy policy, Exception failure, Supplier<?> input);
    }

    private final JobGraph graph;
    private final SourceDriver sources;
    private final OutboxTarget outboxTarget;
    private final RecordCounter counter;
    private final OutputBufferBudget outputBuffers;
    private final Function<GraphNode, Output<Object>> outputFactory;
    private final ArrayDeque<GraphNode> receivers = new ArrayDeque<>();
    private final Map<Integer, Output<Object>> outputsByNodeIndex = new HashMap<>();
    private boolean isEmittingDeadLetter;

    StepFailures(
            JobGraph graph,
            SourceDriver sources,
            OutboxTarget outboxTarget,
            RecordCounter counter,
            OutputBufferBudget outputBuffers,
            Function<GraphNode, Output<Object>> outputFactory) {
        this.graph = graph;
        this.sources = sources;
        this.outboxTarget = outboxTarget;
        this.counter = counter;
        this.outputBuffers = outputBuffers;
        this.outputFactory = outputFactory;
    }

    /** {@code step} runs the operation of {@code node}, without its successors, and has no effect if it throws. */
    Consumer<Object> guardStep(
            GraphNode node, DeadLetterScope scope, Consumer<Object> step, Consumer<Object> onSuccess) {
        SourceDriver.RejectionHandler handler = createHandler(node, scope, DeadLetterPolicy::acceptsException);
        return record -> {
            try {
                step.accept(record);
            } catch (Exception exception) {
                if (!handler.handleFailure(record, exception)) {
                    throw exception;
                }
                return;
            }
            onSuccess.accept(record);
        };
    }

    /** For a {@code step} that has no successor in this task. */
    Consumer<Object> guardStep(GraphNode node, DeadLetterScope scope, Consumer<Object> step) {
        return scope.findReceiver(graph, node) == null ? step : guardStep(node, scope, step, record -> {});
    }

    /** Gives {@code function} a copy of each mutable record that other code or a dead letter could see. */
    Consumer<Object> guardFunction(
            GraphNode node, DeadLetterScope scope, FlatMapFunction<Object, Object> function, Output<Object> output) {
        if (scope.findReceiver(graph, node) == null) {
            return RecordIsolation.isolateInput(graph, node, record -> function.processRecord(record, output));
        }
        OutputBuffer buffer = new OutputBuffer(outputBuffers);
        return guardStep(
                node,
                scope,
                new RecordIsolation(record -> buffer.collectOutput(function, record)),
                record -> buffer.flushOutput(output));
    }

    SourceDriver.RejectionHandler createSourceHandler(GraphNode source) {
        return createHandler(source, DeadLetterScope.NONE, DeadLetterPolicy::acceptsRejection);
    }

    private SourceDriver.RejectionHandler createHandler(
            GraphNode node, DeadLetterScope scope, FailurePredicate predicate) {
        GraphNode receiver = scope.findReceiver(graph, node);
        if (receiver == null) {
            return (input, failure) -> false;
        }
        receivers.add(receiver);
        DeadLetterPolicy policy = Objects.requireNonNull(receiver.findDeadLetterPolicy());
        return (input, failure) -> predicate.acceptsFailure(policy, failure, () -> input)
                && emitDeadLetter(receiver, node, input, failure);
    }

    /** Must follow the creation of all steps, because a dead letter may pass through the step that causes it. */
    void connectReceivers() {
        while (!receivers.isEmpty()) {
            GraphNode receiver = receivers.removeFirst();
            outputsByNodeIndex.put(receiver.index(), outputFactory.apply(receiver));
        }
    }

    void countRecord(RecordOutcome outcome) {
        Invocation invocation = outboxTarget.findInvocation();
        if (invocation != null) {
            invocation.countOutcome(outcome);
            return;
        }
        RecordLocation location = sources.getCurrentLocation();
        counter.countRecord(sources.getEpoch(), outcome, location.source(), location.partition(), location.offset());
    }

    private boolean emitDeadLetter(GraphNode receiver, GraphNode failedNode, Object input, Exception failure) {
        if (isEmittingDeadLetter || failure instanceof OperatorException) {
            return false;
        }
        String operator = failedNode.operation() instanceof Operation.Process<?, ?, ?> process
                ? process.name()
                : getRunningOperator();
        RecordLocation location = getLocation();
        countRecord(RecordOutcome.DEAD_LETTERED);
        isEmittingDeadLetter = true;
        try {
            Objects.requireNonNull(outputsByNodeIndex.get(receiver.index()))
                    .emit(
                            Objects.requireNonNull(receiver.findDeadLetterTag()),
                            new DeadLetter(operator, null, input, location.partition(), location.offset(), failure));
        } catch (OperatorException exception) {
            throw exception;
        } catch (Exception exception) {
            // Otherwise the running keyed operator would discard its own record for it.
            throw new UnattributedException(exception);
        } finally {
            isEmittingDeadLetter = false;
        }
        return true;
    }

    private RecordLocation getLocation() {
        Invocation invocation = outboxTarget.findInvocation();
        return invocation == null ? sources.getCurrentLocation() : invocation.getLocation();
    }

    private String getRunningOperator() {
        Invocation invocation = outboxTarget.findInvocation();
        return invocation == null ? sources.getCurrentLocation().source() : invocation.getOperatorName();
    }
}
