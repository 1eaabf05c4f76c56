package io.keylane.engine.output;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.TargetClaim;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a job instance may claim targets that other instances of its name have claimed. Only a target's last claim counts,
 * because its instance has continued or knowingly repeated the output of the earlier ones.
 *
 * @param acceptedIds the instances whose output this one continues or may repeat
 * @param discardedIds the instances of discarded imports, which never ran
 */
public record ClaimPolicy(String jobName, List<String> acceptedIds, List<String> discardedIds) {
    /** Returns the order in which all instances claim, so that two of them cannot each win a destination that the other needs. */
    public static List<Destination> sortDestinations(List<Destination> destinations) {
        return destinations.stream()
                .sorted(Comparator.comparing(Destination::getSystemId))
                .toList();
    }

    /** Returns this policy with the imports among {@code claims} whose discard another cluster has recorded. It blocks. */
    public ClaimPolicy lookUpDiscards(Destination destination, List<TargetClaim> claims) {
        List<String> recordedIds = listConflictingIds(claims).stream()
                .filter(id -> DiscardedImports.isRecorded(destination, id))
                .toList();
        if (recordedIds.isEmpty()) {
            return this;
        }
        List<String> allIds =
                Stream.concat(discardedIds.stream(), recordedIds.stream()).toList();
        return new ClaimPolicy(jobName, acceptedIds, allIds).lookUpDiscards(destination, claims);
    }

    /** Returns the instances that prevent a claim. {@code claims} are in the order of their creation. */
    public List<String> listConflictingIds(List<TargetClaim> claims) {
        return selectConflicts(claims).stream()
                .map(TargetClaim::jobInstanceId)
                .distinct()
                .toList();
    }

    /** Describes the first of {@code claims} that prevents a claim, or returns null. */
    public @Nullable String findConflict(List<TargetClaim> claims) {
        return selectConflicts(claims).stream()
                .map(claim -> "Another instance of job '%s', with id %s, has claimed %s and may have published there"
                        .formatted(jobName, claim.jobInstanceId(), claim.target()))
                .findFirst()
                .orElse(null);
    }

    /** @throws ConnectorException if a worker must not publish because of {@code claims} */
    void checkStart(List<TargetClaim> claims) {
        String conflict = findConflict(claims);
        if (conflict != null) {
            throw new ConnectorException(
                    ("%s, so this one could repeat results. To continue it, start on its data, or restore"
                                    + " its savepoint with --replace. To publish anyway, start with --repeat-output or give all workers"
                                    + " worker.repeat-output-of=%s")
                            .formatted(conflict, String.join(",", listConflictingIds(claims))));
        }
    }

    private List<TargetClaim> selectConflicts(List<TargetClaim> claims) {
        Map<String, TargetClaim> lastClaimsByTarget = new TreeMap<>();
        claims.stream()
                .filter(claim -> !discardedIds.contains(claim.jobInstanceId()))
                .forEachOrdered(claim -> lastClaimsByTarget.put(claim.target(), claim));
        return lastClaimsByTarget.values().stream()
                .filter(claim -> !acceptedIds.contains(claim.jobInstanceId()))
                .toList();
    }
}
