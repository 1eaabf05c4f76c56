package io.keylane.engine.task;

import io.keylane.api.JobGraph;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.StateClient;
import io.micrometer.core.instrument.MeterRegistry;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Task} is built from.
 *
 * @param fragment null unless the task runs one fragment of a chained job
 */
public record TaskContext(
        int taskIndex,
        ControlMessage.Assignment assignment,
        JobGraph graph,
        TaskLimits limits,
        EventLoop loop,
        StateClient client,
        TaskListener listener,
        TaskEnvironment environment,
        @Nullable Fragment fragment,
        MeterRegistry registry) {}
