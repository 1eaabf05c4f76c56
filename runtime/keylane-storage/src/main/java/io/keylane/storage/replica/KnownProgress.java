package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a node has learned about a job's attempts and output, and about the commits that all its shards have in common. Every value only
 * grows. A shard may be ahead of them, so nothing that concerns single shards, such as a floor or a parent, adds a commit here.
 */
public final class KnownProgress {
    /** Older commits need not be shared: the first segment of each attempt proves the commit of its parent. */
    private static final int MAX_SHARED_COMMIT_COUNT = 16;

    private final SortedMap<Integer, CheckpointId> commitsByAttempt = new TreeMap<>();
    private CheckpointId highestCommit = CheckpointId.INITIAL;
    private CheckpointId highestLaneCommit = CheckpointId.INITIAL;
    private int highestAttempt;
    private long publishedEpoch;

    /** An epoch alone proves nothing: the same epoch of another attempt may have been aborted. */
    boolean isCommonCommit(CheckpointId checkpoint) {
        CheckpointId commit = checkpoint.attempt() == highestCommit.attempt()
                ? highestCommit
                : commitsByAttempt.get(checkpoint.attempt());
        return commit != null && checkpoint.epoch() <= commit.epoch();
    }

    boolean isCommitted(ShardReplica shard, CheckpointId checkpoint) {
        return isCommonCommit(checkpoint) || shard.lineage.isCommitted(checkpoint);
    }

    /** Returns the highest checkpoint that {@code shard} is known to have committed. */
    public CheckpointId getCommit(ShardReplica shard) {
        return shard.lineage.getCommit().isAfter(highestCommit) ? shard.lineage.getCommit() : highestCommit;
    }

    /** Records a commit for which {@link #isCommonCommit} is false. */
    void addCommit(CheckpointId commit) {
        commitsByAttempt.put(commit.attempt(), commit);
        if (commit.isAfter(highestCommit)) {
            highestCommit = commit;
        }
        raiseAttempt(commit.attempt());
    }

    /** Returns whether an attempt from {@code firstAttempt} to {@code endAttempt}, exclusive, has a commit after {@code checkpoint}. */
    boolean hasCommitAfter(CheckpointId checkpoint, int firstAttempt, int endAttempt) {
        return commitsByAttempt.subMap(firstAttempt, endAttempt).values().stream()
                .anyMatch(commit -> commit.isAfter(checkpoint));
    }

    void raiseLaneCommit(CheckpointId commit) {
        if (commit.isAfter(highestLaneCommit)) {
            highestLaneCommit = commit;
        }
    }

    /** Returns the common commit, or a later one that a lane has announced. It commits no shard. */
    CheckpointId getLeadingCommit() {
        return highestLaneCommit.isAfter(highestCommit) ? highestLaneCommit : highestCommit;
    }

    void raiseAttempt(int attempt) {
        highestAttempt = Math.max(highestAttempt, attempt);
    }

    void raisePublishedEpoch(long epoch) {
        publishedEpoch = Math.max(publishedEpoch, epoch);
    }

    public CheckpointId getCommonCommit() {
        return highestCommit;
    }

    public int getHighestAttempt() {
        return highestAttempt;
    }

    public boolean isFenced(int attempt) {
        return attempt < highestAttempt;
    }

    public long getPublishedEpoch() {
        return publishedEpoch;
    }

    public JobProgress toMessage() {
        List<CheckpointId> commits = commitsByAttempt.values().stream()
                .skip(Math.max(0, commitsByAttempt.size() - MAX_SHARED_COMMIT_COUNT))
                .toList();
        return new JobProgress(commits, publishedEpoch);
    }
}
