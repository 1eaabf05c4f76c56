package io.keylane.transfer.savepoint;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.scrub.ReplicaDigest;
import io.keylane.store.DigestScopes;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from which replicas a savepoint may copy one shard. It first compares only the runs that are new since the base and differ
 * between two replicas. If that confirms nothing, a {@link SourceSelection} compares all entries.
 */
final class ShardSources {
    private final List<PinnedReplica> replicas;
    private final Set<Long> baseRunIds;
    private @Nullable SourceSelection selection;

    ShardSources(List<PinnedReplica> replicas, Set<Long> baseRunIds) {
        this.replicas = replicas;
        this.baseRunIds = baseRunIds;
    }

    /** @throws IOException if the replicas differ and have no majority */
    boolean isSource(PinnedReplica candidate) throws IOException {
        if (candidate.listRuns().isEmpty()) {
            return false;
        } else if (replicas.stream().anyMatch(peer -> !peer.equals(candidate) && isConfirmedByRuns(candidate, peer))) {
            return true;
        } else if (selection == null) {
            List<String> nodeNames =
                    replicas.stream().map(PinnedReplica::getNodeName).toList();
            selection =
                    new SourceSelection(candidate.getShard(), nodeNames, name -> replicas.get(nodeNames.indexOf(name))
                            .readDigest(DigestScope.ALL_RUNS));
        }
        return selection.isSource(candidate.getNodeName());
    }

    private boolean isConfirmedByRuns(PinnedReplica candidate, PinnedReplica peer) {
        List<RunSummary> runs = candidate.listRuns().orElseThrow().runs();
        List<DigestScope> scopes = peer.listRuns()
                .map(listing -> DigestScopes.listScopes(findSavedCheckpoint(runs), List.of(runs, listing.runs())))
                .orElse(List.of());
        return scopes.stream()
                .filter(scope -> !scope.equals(DigestScope.ALL_RUNS))
                .anyMatch(scope -> {
                    List<ReplicaDigest> digests = Stream.of(candidate, peer)
                            .flatMap(replica -> replica.readDigest(scope).stream())
                            .toList();
                    return digests.size() == 2
                            && ReplicaDigest.isConfirmed(digests.get(0).value(), digests);
                });
    }

    /** Returns the last checkpoint through which the base has all of {@code runs}. They were compared when it was saved. */
    private CheckpointId findSavedCheckpoint(List<RunSummary> runs) {
        int savedCount = (int)
                runs.stream().takeWhile(run -> baseRunIds.contains(run.runId())).count();
        return runs.subList(0, savedCount).stream()
                .map(RunSummary::end)
                .filter(end ->
                        savedCount == runs.size() || runs.get(savedCount).end().isAfter(end))
                .max(Comparator.naturalOrder())
                .orElse(CheckpointId.INITIAL);
    }
}
