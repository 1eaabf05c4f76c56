package io.keylane.store.lsm.compaction;

import io.keylane.store.lsm.core.Shard;
import io.keylane.store.run.Run;
import java.util.HashSet;
import java.util.Set;

/** What the {@link Compactor} keeps for one shard. The {@code StoreLock} guards it. */
final class MergeState {
    /** The inputs of running merges. */
    final Set<Run> compactingRuns = new HashSet<>();

    /** Whether a consumer merges its current runs itself, because the producer has no run for them. */
    boolean isMergeLocal;

    /** Whether a purge waits for a merge of all runs to begin, and how many such merges have finished. */
    boolean isFullMergeRequested;

    long purgeCount;

    /** After a merge that did not fit, the time before which no other one starts. */
    long mergeRetryNanos = Long.MIN_VALUE;

    /** See {@link MergeBarrier}. */
    long mergeBarrierEpoch = Shard.NO_EPOCH;
}
