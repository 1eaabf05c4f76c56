package io.keylane.transfer.load;

import io.keylane.admin.ClusterClient;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.graph.Operation;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.engine.output.OutputSuccession;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.SourcePosition;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Refuses an import or restore whose job would publish results a second time. */
public interface OutputGuard {
    OutputGuard NONE = (instanceId, isFinal) -> {};

    /** Is called before the load, and with {@code isFinal} directly before the imported job can start. */
    void checkOutput(String instanceId, boolean isFinal);

    /** Combines one guard per destination. A final check can block the predecessor, so no destination may refuse before the first. */
    static OutputGuard forDestinations(JobGraph graph, Function<Destination, OutputGuard> guardFactory) {
        List<OutputGuard> guards =
                graph.getDestinations().stream().map(guardFactory).toList();
        return (instanceId, isFinal) -> {
            if (isFinal && guards.size() > 1) {
                guards.forEach(guard -> guard.checkOutput(instanceId, false));
            }
            guards.forEach(guard -> guard.checkOutput(instanceId, isFinal));
        };
    }

    /** Returns a guard that, once this one has finally passed, lets the job add to the output in its destination. */
    default OutputGuard withExistingOutput(JobGraph graph) {
        return (instanceId, isFinal) -> {
            checkOutput(instanceId, isFinal);
            if (isFinal) {
                graph.getDestinations().forEach(destination -> destination.acceptExistingOutput(instanceId));
            }
        };
    }

    /** Returns a guard that runs {@code action} once this one has finally passed. */
    default OutputGuard withFinalAction(Runnable action) {
        return (instanceId, isFinal) -> {
            checkOutput(instanceId, isFinal);
            if (isFinal) {
                action.run();
            }
        };
    }

    /** Refuses to replace a job that has processed input beyond {@code positions}. */
    static OutputGuard forbidRewind(
            Supplier<OutputResponse> jobSupplier, JobGraph graph, List<SourcePosition> positions) {
        return (instanceId, isFinal) -> {
            String rewind = findRewind(jobSupplier.get(), graph, positions);
            if (rewind != null && !graph.getDestinations().isEmpty()) {
                throw createRefusal(rewind);
            }
        };
    }

    /** Describes input that {@code job} has processed beyond {@code positions}, or returns null. A partition that they lack is read from its start. */
    static @Nullable String findRewind(OutputResponse job, JobGraph graph, List<SourcePosition> positions) {
        if (job.checkpoint().equals(CheckpointId.INITIAL)) {
            return null;
        }
        Map<String, Map<Integer, Long>> offsets = positions.stream()
                .collect(Collectors.groupingBy(
                        SourcePosition::source,
                        Collectors.toMap(SourcePosition::partition, SourcePosition::offset, Math::min)));
        for (Operation.Read<?> read : graph.getOperations(Operation.Read.class)) {
            for (SourcePosition current : job.positions()) {
                long offset = offsets.getOrDefault(read.name(), Map.of()).getOrDefault(current.partition(), 0L);
                if (current.source().equals(read.name()) && offset < current.offset()) {
                    return "The job has processed partition=%d of source='%s' up to offset=%d, but the new state ends at offset=%d"
                            .formatted(current.partition(), current.source(), current.offset(), offset);
                }
            }
        }
        return null;
    }

    /** Also requires that the savepoint's own job has published nothing after it, and then blocks that job. */
    static OutputGuard continueOutput(
            ClusterClient client,
            JobGraph graph,
            List<SourcePosition> positions,
            Function<Destination, OutputSuccession> successionFactory) {
        return continueOutput(client::describeOutput, graph, positions, successionFactory);
    }

    /** {@code jobSupplier} describes the cluster's current job. */
    static OutputGuard continueOutput(
            Supplier<OutputResponse> jobSupplier,
            JobGraph graph,
            List<SourcePosition> positions,
            Function<Destination, OutputSuccession> successionFactory) {
        if (graph.getDestinations().isEmpty()) {
            return NONE;
        }
        PreparedJob.openSinks(graph);
        OutputGuard rewindGuard = forbidRewind(jobSupplier, graph, positions);
        return forDestinations(graph, destination -> (instanceId, isFinal) -> {
            rewindGuard.checkOutput(instanceId, isFinal);
            OutputResponse job = jobSupplier.get();
            OutputSuccession current = successionFactory
                    .apply(destination)
                    .withDiscardedIds(job.discardedInstanceIds())
                    .withJobOutput(job.isLogLost() ? "" : job.instanceId(), job.lastOutputEpoch(), job.checkpoint());
            requireExactContinuation(current, instanceId, isFinal);
        });
    }

    /** Refuses unless the predecessor's output ends where that of {@code instanceId} begins. */
    static void requireExactContinuation(OutputSuccession succession, String instanceId, boolean retiresPredecessor) {
        String untrackedOutput = succession.findUntrackedOutput();
        String conflict = untrackedOutput != null
                ? untrackedOutput
                : succession.findRepeatedOutput(instanceId, retiresPredecessor);
        if (conflict != null) {
            throw createRefusal(conflict);
        }
    }

    /** Records that {@code successorId} continues the output of {@code source} and of {@code replacedJob}, and blocks neither. */
    static void recordSuccessor(
            Destination destination,
            @Nullable OutputSuccession source,
            OutputResponse replacedJob,
            String successorId) {
        if (source != null && !source.predecessorId().equals(replacedJob.instanceId())) {
            source.withDiscardedIds(replacedJob.discardedInstanceIds()).recordContinuation(successorId);
        }
        if (replacedJob.instanceId().isEmpty()) {
            return;
        }
        var replaced = new OutputSuccession(destination, replacedJob.instanceId(), replacedJob.checkpoint(), 0)
                .withDiscardedIds(replacedJob.discardedInstanceIds());
        if (replacedJob.isLogLost()) {
            // Its last checkpoint is unknown.
            replaced.recordContinuation(successorId);
        } else {
            replaced.recordReplacement(successorId);
        }
    }

    static StartupException createRefusal(String cause) {
        return new StartupException(
                cause + ", so those results would be published again. Pass --repeat-output to accept that");
    }
}
