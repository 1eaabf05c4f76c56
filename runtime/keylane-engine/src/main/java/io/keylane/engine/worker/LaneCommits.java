package io.keylane.engine.worker;

import io.keylane.protocol.EpochKind;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Decides which epochs a lane commits by its storage quorum.
 *
 * <p>Invariant: such an epoch follows no {@link EpochKind#JOB_WIDE} epoch that Raft has yet to commit. A seal therefore stops before the first of those.
 *
 * <p>Thread ownership: the main loop.
 */
final class LaneCommits {
    private final LongConsumer onStaged;
    private final ArrayDeque<Long> pendingJobWideEpochs = new ArrayDeque<>();
    private boolean isPermitted;

    /** {@code onStaged} receives each epoch that needs no Raft entry, before its segments are sent. */
    LaneCommits(LongConsumer onStaged) {
        this.onStaged = onStaged;
    }

    void permitCommits() {
        isPermitted = true;
    }

    boolean isPermitted() {
        return isPermitted;
    }

    /** Returns the kind of {@code epoch}, whose input would permit {@code inputKind}. */
    EpochKind addStagedEpoch(long epoch, EpochKind inputKind) {
        EpochKind kind = isPermitted ? inputKind : EpochKind.JOB_WIDE;
        if (kind == EpochKind.JOB_WIDE) {
            pendingJobWideEpochs.addLast(epoch);
        } else {
            onStaged.accept(epoch);
        }
        return kind;
    }

    long[] listPendingJobWideEpochs() {
        return pendingJobWideEpochs.stream().mapToLong(Long::longValue).toArray();
    }

    void recordJobWideCommit(long epoch) {
        pendingJobWideEpochs.removeIf(pending -> pending <= epoch);
    }

    /** Returns the last committed epoch, given that all through {@code durableEpoch} have their quorum. */
    long findCommittableEpoch(long durableEpoch) {
        return pendingJobWideEpochs.isEmpty()
                ? durableEpoch
                : Math.min(durableEpoch, pendingJobWideEpochs.getFirst() - 1);
    }
}
