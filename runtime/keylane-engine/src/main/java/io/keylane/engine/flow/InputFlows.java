package io.keylane.engine.flow;

import io.keylane.api.JobGraph;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The flows of one task: one per source, and then one for the timers. Each earns its own limit, so that the fast records
 * of one source neither admit a burst of another's slow ones nor wait for them.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class InputFlows {
    private final InputFlow[] flows;

    public InputFlows(int sourceFlowCount, int workerCount, Supplier<FlowController> controllers) {
        flows = new InputFlow[sourceFlowCount + 1];
        Arrays.setAll(flows, index -> new InputFlow(index, controllers.get(), workerCount));
    }

    /** The sources of a chained job share one flow, because each fragment merges their records into one order. */
    public static int countSourceFlows(JobGraph graph) {
        return graph.getKeyedOperators(2).isEmpty() ? graph.listSourceNames().size() : 1;
    }

    /** Returns the number of flows that cross the exchange. They have the lowest indexes. */
    public int getSourceFlowCount() {
        return flows.length - 1;
    }

    public int getFlowCount() {
        return flows.length;
    }

    public InputFlow getFlow(int flowIndex) {
        return flows[flowIndex];
    }

    /** The source index is {@code encodedPartition} modulo the number of sources. */
    public InputFlow findSourceFlow(int encodedPartition) {
        return flows[getSourceFlowCount() == 1 ? 0 : encodedPartition % getSourceFlowCount()];
    }

    public InputFlow getTimerFlow() {
        return flows[flows.length - 1];
    }

    public void completeCheckpoint(long epoch) {
        for (InputFlow flow : flows) {
            flow.getLargeWrites().completeCheckpoint(epoch);
        }
    }

    public boolean needsCheckpoint() {
        for (InputFlow flow : flows) {
            if (flow.getLargeWrites().isFull()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether any source uses a quarter of what its queues or the memory allow. */
    public boolean isNearLimit() {
        return Arrays.stream(flows, 0, getSourceFlowCount())
                .anyMatch(flow ->
                        4 * flow.getUnfinishedBytes() >= flow.getController().getBoundBytes());
    }

    /** Returns the highest limit of any source, in records. */
    public long getLimitRecordCount() {
        return Arrays.stream(flows, 0, getSourceFlowCount())
                .mapToLong(flow -> flow.getController().getLimitRecordCount())
                .max()
                .orElse(0);
    }
}
