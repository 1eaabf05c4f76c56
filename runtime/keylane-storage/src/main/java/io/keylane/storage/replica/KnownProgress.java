package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a node has learned about a job's attempts, commits and output. Every value only grows. */
public final class KnownProgress {
    /** Older commits need not be shared: the first segment of each attempt proves the commit of its parent. */
    private static final int MAX_SHARED_COMMIT_COUNT = 16;

    private final SortedMap<Integer, CheckpointId> commitsByAttempt = new TreeMap<>();
    private CheckpointId highestCommit = CheckpointId.INITIAL;
    private int highestAttempt;
    private long publishedEpoch;

    /** The highest attempt whose first segment has arrived, and the checkpoint from which it has started. */
    private int startedAttempt;

    private CheckpointId attemptParent = CheckpointId.INITIAL;

    /** An epoch alone proves nothing: the same epoch of another attempt may have been aborted. */
    boolean isCommitted(CheckpointId checkpoint) {
        CheckpointId commit = checkpoint.attempt() == highestCommit.attempt()
                ? highestCommit
                : commitsByAttempt.get(checkpoint.attempt());
        return commit != null && checkpoint.epoch() <= commit.epoch();
    }

    /** Records a commit for which {@link #isCommitted} is false. */
    void addCommit(CheckpointId commit) {
        commitsByAttempt.put(commit.attempt(), commit);
        if (commit.isAfter(highestCommit)) {
            highestCommit = commit;
        }
        raiseAttempt(commit.attempt());
    }

    void recordAttemptStart(int attempt, CheckpointId parent) {
        if (attempt > startedAttempt) {
            startedAttempt = attempt;
            attemptParent = parent;
        }
    }

    /** Returns the checkpoint that precedes those for which {@link #areAborted} is true. */
    CheckpointId getAttemptParent() {
        return attemptParent;
    }

    /** Returns true only if no checkpoint from {@code first} through {@code last} can ever commit. */
    boolean areAborted(CheckpointId first, CheckpointId last) {
        return first.isAfter(attemptParent)
                && last.attempt() < startedAttempt
                && commitsByAttempt.subMap(first.attempt(), startedAttempt).values().stream()
                        .noneMatch(commit -> commit.isAfter(attemptParent));
    }

    void raiseAttempt(int attempt) {
        highestAttempt = Math.max(highestAttempt, attempt);
    }

    void raisePublishedEpoch(long epoch) {
        publishedEpoch = Math.max(publishedEpoch, epoch);
    }

    public CheckpointId getHighestCommit() {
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
