package io.keylane.transfer.load;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.TargetClaim;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.engine.output.ClaimPolicy;
import java.util.List;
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
        Runnable checkAllClaims = () -> graph.getDestinations()
                .forEach(destination -> checkClaims(policy, destination, destination.listClaims(jobName)));
        if (isFinal) {
            // The final check of progressGuard blocks the predecessor, so a refusal must precede it.
            checkAllClaims.run();
            progressGuard.checkOutput(instanceId, true);
            for (Destination destination : ClaimPolicy.sortDestinations(graph.getDestinations())) {
                destination.claimTargets(jobName, instanceId, claims -> checkClaims(policy, destination, claims));
            }
        } else {
            progressGuard.checkOutput(instanceId, false);
            checkAllClaims.run();
        }
    }

    private void checkClaims(ClaimPolicy policy, Destination destination, List<TargetClaim> claims) {
        String conflict = repeatsOutput
                ? null
                : policy.lookUpDiscards(destination, claims).findConflict(claims);
        if (conflict != null) {
            throw OutputGuard.createRefusal(conflict);
        }
    }
}
