package io.keylane.engine.chain;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.GraphNode;
import io.keylane.engine.task.Fragment;
import io.keylane.engine.task.Task;
import io.keylane.engine.task.TaskContext;
import io.keylane.engine.task.TaskEnvironment;
import io.keylane.engine.task.TaskInput;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.task.TaskListener;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.StateClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** Creates one task of an attempt: a {@link Task}, or one per fragment if the job has chained keyed operators. */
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

    /** The keyed fragments share the cache budget. The source fragment caches nothing. */
    Task createFragment(Fragment fragment, StateClient client, TaskListener listener) {
        TaskLimits fragmentLimits =
                limits.withStateCacheBytes(Math.max(1, limits.stateCacheBytes() / countExchanges(graph)));
        return new Task(new TaskContext(
                taskIndex, assignment, graph, fragmentLimits, loop, client, listener, environment, fragment, registry));
    }
}
