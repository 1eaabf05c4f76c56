package io.keylane.store;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Plans the comparison of several replicas' snapshots at one checkpoint, so that it reads only the runs that differ. */
public final class DigestScopes {
    /** A scope without lookups may fail for correct replicas, so it is tried only if it reads this many times less than all runs. */
    private static final int MIN_SAVING_FACTOR = 4;

    private DigestScopes() {}

    /**
     * Returns the scopes to try, in order, until the digests are equal. The last is {@link DigestScope#ALL_RUNS}.
     *
     * @param knownCheckpoint the caller has the entries through it, and needs only the later changes confirmed
     * @param listings the runs of each snapshot, of which there is at least one
     */
    public static List<DigestScope> listScopes(CheckpointId knownCheckpoint, List<List<RunSummary>> listings) {
        CheckpointId base = listCommonValues(listings, RunSummary::end).stream()
                .filter(end -> !end.isAfter(knownCheckpoint))
                .max(Comparator.naturalOrder())
                .orElse(CheckpointId.INITIAL);
        List<Long> sharedHashes = listCommonValues(listings, RunSummary::contentHash);
        List<RunSummary> runs = listings.stream().flatMap(List::stream).toList();
        long differingBytes = runs.stream()
                .filter(run -> run.end().isAfter(base) && !sharedHashes.contains(run.contentHash()))
                .mapToLong(RunSummary::byteCount)
                .sum();
        long totalBytes = runs.stream().mapToLong(RunSummary::byteCount).sum();
        List<DigestScope> scopes = new ArrayList<>();
        if (MIN_SAVING_FACTOR * differingBytes < totalBytes) {
            scopes.add(new DigestScope(base, sharedHashes, false));
        }
        if (differingBytes < totalBytes) {
            scopes.add(new DigestScope(base, sharedHashes, true));
        }
        scopes.add(DigestScope.ALL_RUNS);
        return scopes;
    }

    private static <T> List<T> listCommonValues(List<List<RunSummary>> listings, Function<RunSummary, T> field) {
        List<T> values = new ArrayList<>(listings.get(0).stream().map(field).toList());
        listings.forEach(runs -> values.retainAll(runs.stream().map(field).toList()));
        return List.copyOf(values);
    }
}
