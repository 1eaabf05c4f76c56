package io.keylane.engine.chain;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.engine.client.StateClient;
import io.keylane.engine.task.Stage;
import io.keylane.engine.task.Task;
import io.keylane.engine.task.TaskContext;
import io.keylane.engine.task.TaskEnvironment;
import io.keylane.engine.task.TaskInput;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.task.TaskListener;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** Creates one task of an attempt: a {@link Task}, or one per stage if the job has chained keyed operators. */
public record TaskFactory(
        int taskIndex,
        ControlMessage.Assignment assignment,
        JobGraph graph,
        TaskLimits limits,
        EventLoop loop,
        TaskEnvironment environment,
        MeterRegistry registry) {
    public static int countExchanges(JobGraph graph) {
        return Math.max(
                1,
                graph.getNodes().stream().mapToInt(GraphNode::keyedDepth).max().orElse(0));
    }

    /** {@code listeners} has one element per exchange. The first also receives the events of the whole task. */
    public TaskInput createTask(StateClient client, List<? extends TaskListener> listeners) {
        return countExchanges(graph) == 1
                ? new Task(new TaskContext(
                        taskIndex,
                        assignment,
                        graph,
                        limits,
                        loop,
                        client,
                        listeners.get(0),
                        environment,
                        null,
                        registry))
                : new ChainedTask(this, client, listeners);
    }

    /** The keyed stages share the cache budget. The source stage caches nothing. */
    Task createStage(Stage stage, StateClient client, TaskListener listener) {
        TaskLimits stageLimits =
                limits.withStateCacheBytes(Math.max(1, limits.stateCacheBytes() / countExchanges(graph)));
        return new Task(new TaskContext(
                taskIndex, assignment, graph, stageLimits, loop, client, listener, environment, stage, registry));
    }
}
