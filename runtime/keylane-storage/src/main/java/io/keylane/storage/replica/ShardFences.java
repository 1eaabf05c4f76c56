package io.keylane.storage.replica;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.Arrays;
import java.util.List;

/**
 * By shard, the lowest attempt that may stage. A lane commits by acknowledgments alone, so its safety depends on these fences.
 *
 * <p>They are not logged, because a node may start on an old disk. Until a current leader has <b>confirmed</b> them after the disk was opened,
 * the node acknowledges no segment that could commit without Raft, and answers no seal.
 *
 * <p>Thread ownership: the main loop.
 */
public final class ShardFences {
    private int[] minAttempts = {};
    private int highestMinAttempt;
    private boolean isConfirmed;
    private boolean hasWithheldAnswer;

    public void raiseFence(int shard, int minAttempt) {
        if (shard >= minAttempts.length) {
            minAttempts = Arrays.copyOf(minAttempts, 2 * shard + 1);
        }
        minAttempts[shard] = Math.max(minAttempts[shard], minAttempt);
        highestMinAttempt = Math.max(highestMinAttempt, minAttempt);
    }

    public void raiseFences(int[] minAttemptsByShard) {
        for (int shard = minAttemptsByShard.length - 1; shard >= 0; shard--) {
            raiseFence(shard, minAttemptsByShard[shard]);
        }
    }

    public void markConfirmed() {
        isConfirmed = true;
    }

    public boolean isConfirmed() {
        return isConfirmed;
    }

    /** Returns {@link #isConfirmed}. If that is false, the caller withholds an answer. */
    public boolean checkConfirmation() {
        hasWithheldAnswer |= !isConfirmed;
        return isConfirmed;
    }

    boolean isAwaited() {
        return hasWithheldAnswer && !isConfirmed;
    }

    boolean isFenced(int shard, int attempt) {
        return shard >= 0 && shard < minAttempts.length && attempt < minAttempts[shard];
    }

    boolean isAnyFenced(List<Segment> segments, int attempt) {
        return attempt < highestMinAttempt && segments.stream().anyMatch(segment -> isFenced(segment.shard(), attempt));
    }

    /** An acknowledgment covers all ancestors, so the kind of its own epoch does not decide. */
    boolean permitsAcknowledgment(ShardReplica shard, int attempt) {
        return !isFenced(shard.getIndex(), attempt)
                && (isConfirmed
                        || shard.staged.stream().allMatch(segment -> segment.getKind() == EpochKind.JOB_WIDE)
                        || checkConfirmation());
    }
}
