package io.keylane.transfer.load;

import io.keylane.admin.ClusterClient;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.graph.Operation;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.engine.edit.OutputSuccession;
import io.keylane.node.StartupException;
import io.keylane.protocol.SourcePosition;
import java.util.List;
import java.util.function.Function;

/** Refuses an import or restore whose job would publish results a second time. */
public interface OutputGuard {
    OutputGuard NONE = (instanceId, isFinal) -> {};

    /** Is called before the load, and with {@code isFinal} directly before the imported job can start. */
    void checkOutput(String instanceId, boolean isFinal);

    /** Returns a guard that, once this one has finally passed, lets the job add to the output in its destination. */
    default OutputGuard withExistingOutput(JobGraph graph) {
        return (instanceId, isFinal) -> {
            checkOutput(instanceId, isFinal);
            Destination destination = graph.getDestination();
            if (isFinal && destination != null) {
                destination.acceptExistingOutput(instanceId);
            }
        };
    }

    /** Refuses to replace a job that has processed input beyond {@code positions}. */
    static OutputGuard forbidRewind(ClusterClient client, JobGraph graph, List<SourcePosition> positions) {
        return (instanceId, isFinal) -> {
            CheckpointSummary last = client.getStatus().lastCheckpoint();
            if (last == null || graph.getDestination() == null) {
                return;
            }
            for (CheckpointSummary.SourceOffset current : last.sourceOffsets()) {
                for (SourcePosition position : positions) {
                    if (position.source().equals(current.source())
                            && position.partition() == current.partition()
                            && position.offset() < current.offset()) {
                        throw createRefusal(
                                "The job has processed partition=%d of source='%s' up to offset=%d, but the new state ends at offset=%d"
                                        .formatted(
                                                current.partition(),
                                                current.source(),
                                                current.offset(),
                                                position.offset()));
                    }
                }
            }
        };
    }

    /** Also requires that the savepoint's own job has published nothing after it, and then blocks that job. */
    static OutputGuard continueOutput(
            ClusterClient client,
            JobGraph graph,
            List<SourcePosition> positions,
            Function<Destination, OutputSuccession> successionFactory) {
        Destination destination = graph.getDestination();
        if (destination == null) {
            return NONE;
        }
        for (Operation.Write<?> write : graph.getOperations(Operation.Write.class)) {
            write.sink().open();
        }
        OutputGuard rewindGuard = forbidRewind(client, graph, positions);
        var succession = successionFactory.apply(destination);
        return (instanceId, isFinal) -> {
            rewindGuard.checkOutput(instanceId, isFinal);
            String conflict = succession.findRepeatedOutput(instanceId, isFinal);
            if (conflict != null) {
                throw createRefusal(conflict);
            }
        };
    }

    private static StartupException createRefusal(String cause) {
        return new StartupException(
                cause + ", so those results would be published again. Pass --repeat-output to accept that");
    }
}
