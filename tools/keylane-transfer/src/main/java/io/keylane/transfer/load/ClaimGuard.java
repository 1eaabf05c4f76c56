package io.keylane.transfer.load;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.TargetClaim;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.engine.output.ClaimPolicy;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Claims the targets of an imported or restored job once {@code progressGuard} has finally passed. That guard compares the new state
 * with the output of the replaced job and of {@code predecessorId}, so the claim of any other instance is refused.
 *
 * @param predecessorId the instance that the state came from; empty if it is unknown
 */
public record ClaimGuard(
        OutputGuard progressGuard,
        Supplier<OutputResponse> replacedJob,
        String jobName,
        JobGraph graph,
        String predecessorId,
        boolean repeatsOutput)
        implements OutputGuard {

    @Override
    public void checkOutput(String instanceId, boolean isFinal) {
        if (graph.getDestinations().isEmpty()) {
            return;
        }
        OutputResponse job = replacedJob.get();
        var policy = new ClaimPolicy(
                jobName, List.of(instanceId, job.instanceId(), predecessorId), job.discardedInstanceIds());
        Consumer<List<TargetClaim>> checkClaims = claims -> {
            String conflict = repeatsOutput ? null : policy.findConflict(claims);
            if (conflict != null) {
                throw OutputGuard.createRefusal(conflict);
            }
        };
        if (isFinal) {
            // The final check of progressGuard blocks the predecessor, so a refusal must precede it.
            graph.getDestinations().forEach(destination -> checkClaims.accept(destination.listClaims(jobName)));
            progressGuard.checkOutput(instanceId, true);
            ClaimPolicy.sortDestinations(graph.getDestinations())
                    .forEach(destination -> destination.claimTargets(jobName, instanceId, checkClaims));
        } else {
            progressGuard.checkOutput(instanceId, false);
            graph.getDestinations().forEach(destination -> checkClaims.accept(destination.listClaims(jobName)));
        }
    }
}
