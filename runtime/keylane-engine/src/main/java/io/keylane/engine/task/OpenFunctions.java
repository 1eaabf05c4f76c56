package io.keylane.engine.task;

import io.keylane.api.function.Counter;
import io.keylane.api.function.FunctionContext;
import io.keylane.api.function.FunctionLifecycle;
import io.keylane.api.function.Histogram;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.engine.keyed.RedactedException;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes the functions of one task. In a chained job, a function belongs to the last fragment that can run it, without
 * which no epoch completes.
 *
 * <p>Thread ownership: the task's loop.
 */
final class OpenFunctions {
    private static final Logger LOG = LoggerFactory.getLogger(OpenFunctions.class);

    private final TaskContext context;
    private final FunctionMeters meters;
    private final ArrayDeque<FunctionLifecycle> functions = new ArrayDeque<>();

    OpenFunctions(TaskContext context, TaskMeters taskMeters, BooleanSupplier isSpeculating) {
        this.context = context;
        meters = new FunctionMeters(context.loop(), taskMeters, isSpeculating);
    }

    void openFunctions() {
        for (GraphNode node : context.graph().getNodes()) {
            if (context.fragment() != null && node.keyedDepth() != context.getKeyedDepth()) {
                continue;
            }
            if (node.operation() instanceof Operation.Process<?, ?, ?> process) {
                openFunction(process.name(), process.function());
            } else if (node.operation() instanceof Operation.FlatMap<?, ?> flatMap) {
                openFunction("flatMap", flatMap.function());
            }
        }
    }

    /** Closes the functions in the reverse order of their opening. */
    void closeFunctions() {
        while (!functions.isEmpty()) {
            FunctionLifecycle function = functions.removeLast();
            try {
                function.close();
            } catch (Throwable exception) {
                LOG.warn(
                        "Closing function={} failed",
                        function.getClass().getName(),
                        RedactedException.redactException(exception));
            }
        }
    }

    private void openFunction(String operatorName, FunctionLifecycle function) {
        functions.addLast(function);
        try {
            function.open(new OperatorContext(operatorName));
        } catch (Throwable exception) {
            throw new OperatorException(operatorName, RecordLocation.NONE, exception);
        }
    }

    private final class OperatorContext implements FunctionContext {
        private final String operatorName;

        OperatorContext(String operatorName) {
            this.operatorName = operatorName;
        }

        @Override
        public int getTaskIndex() {
            return context.taskIndex();
        }

        @Override
        public boolean isWarmUp() {
            return context.environment().isWarmUp();
        }

        @Override
        public Counter getCounter(String name) {
            return meters.getCounter(operatorName, name);
        }

        @Override
        public Histogram getHistogram(String name, double... upperBounds) {
            return meters.getHistogram(operatorName, name, upperBounds);
        }
    }
}
