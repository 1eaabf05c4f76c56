package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;

/** What the notices that name one shard have shown about its commits and attempts. Every value only grows. */
final class ShardLineage {
    private CheckpointId commit = CheckpointId.INITIAL;

    /** The highest attempt whose first segment has arrived, and the checkpoint from which it continues the shard. */
    private int startedAttempt;

    private CheckpointId attemptParent = CheckpointId.INITIAL;

    void raiseCommit(CheckpointId checkpoint) {
        if (checkpoint.isAfter(commit)) {
            commit = checkpoint;
        }
    }

    CheckpointId getCommit() {
        return commit;
    }

    boolean isCommitted(CheckpointId checkpoint) {
        return commit.coversCheckpoint(checkpoint);
    }

    void recordAttemptStart(int attempt, CheckpointId parent) {
        if (attempt > startedAttempt) {
            startedAttempt = attempt;
            attemptParent = parent;
        }
    }

    /** Returns the checkpoint that precedes those for which {@link #isAborted} is true. */
    CheckpointId getAttemptParent() {
        return attemptParent;
    }

    /** Returns true only if the shard can never commit {@code checkpoint}. */
    boolean isAborted(CheckpointId checkpoint, KnownProgress progress) {
        return checkpoint.isAfter(attemptParent)
                && checkpoint.attempt() < startedAttempt
                && !isCommitted(checkpoint)
                && !progress.hasCommitAfter(attemptParent, checkpoint.attempt(), startedAttempt);
    }
}
