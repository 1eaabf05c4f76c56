package io.keylane.engine.worker;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.FakeStorageNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Creates assignments without sources or state, in which task t owns shard t. */
public final class TestAssignments {
    private TestAssignments() {}

    /** Worker w is named {@code worker-w} and runs {@code tasksPerWorker} consecutive tasks. */
    public static ControlMessage.Assignment createAssignment(
            int attempt, CheckpointId parent, int workerCount, int tasksPerWorker, ControlMessage.Takeover takeover) {
        int taskCount = workerCount * tasksPerWorker;
        List<ControlMessage.AssignedWorker> workers = IntStream.range(0, workerCount)
                .mapToObj(index -> new ControlMessage.AssignedWorker(
                        SimulatedNode.createEndpoint("worker-" + index),
                        index,
                        IntStream.range(index * tasksPerWorker, (index + 1) * tasksPerWorker)
                                .toArray()))
                .toList();
        return new ControlMessage.Assignment(
                1,
                "instance",
                attempt,
                parent,
                workers,
                IntStream.range(0, taskCount).toArray(),
                new long[taskCount],
                List.of(),
                new StateCatalog(List.of()),
                FakeStorageNode.createPlacement(1, Math.max(taskCount, 8)),
                takeover,
                EventTimeState.INITIAL,
                Map.of(),
                List.of(),
                Map.of(),
                Map.of(),
                false,
                null,
                null,
                null);
    }
}
