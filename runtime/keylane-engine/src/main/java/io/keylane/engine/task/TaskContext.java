package io.keylane.engine.task;

import io.keylane.api.JobGraph;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.StateClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.stream.IntStream;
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
        MeterRegistry registry) {
    /** Returns the key groups that the task owns, ascending. */
    int[] listShards() {
        int[] owners = assignment.keyGroupOwners();
        return IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == taskIndex)
                .toArray();
    }

    /** Returns the keyed depth of the task's operators, which is 0 for the sources of a chained job. */
    int getKeyedDepth() {
        return fragment == null ? 1 : fragment.getIndex();
    }

    boolean isLastFragment() {
        return graph.getKeyedOperators(getKeyedDepth() + 1).isEmpty();
    }
}
