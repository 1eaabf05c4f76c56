package io.keylane.stateclient.lookup;

import io.keylane.protocol.HistoryPosition;
import java.util.ArrayDeque;

/**
 * The lanes' epochs in the recent checkpoints of one attempt. A lane has all input of a checkpoint once its cursors have reached that one's epochs,
 * or those of any later one.
 *
 * <p>Thread ownership: the main loop.
 */
final class RecentCommits {
    /** At least 50 s of records. An older minimum needs the input of the oldest kept one. */
    private static final int MAX_COMMIT_COUNT = 1024;

    /** {@code laneEpochs} is empty if all lanes are at the epoch of {@code position}. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Commit(HistoryPosition position, long[] laneEpochs) {}

    /** Newest first. */
    private final ArrayDeque<Commit> commits = new ArrayDeque<>();

    void addView(JobView view) {
        HistoryPosition position = view.getPosition();
        Commit last = commits.peekFirst();
        if (last != null
                && last.position.checkpoint().attempt() != position.checkpoint().attempt()) {
            commits.clear();
        } else if (last != null && !position.isAfter(last.position)) {
            return;
        } else if (commits.size() == MAX_COMMIT_COUNT) {
            commits.removeLast();
        }
        commits.addFirst(new Commit(position, view.listLaneEpochs()));
    }

    void clearCommits() {
        commits.clear();
    }

    /** Returns whether {@code shard} is known to have all input of {@code minimum} in {@code view}, which must not precede that. */
    boolean hasAppliedInput(JobView view, int shard, HistoryPosition minimum) {
        for (Commit commit : commits) {
            if (minimum.isAfter(commit.position)) {
                return false;
            } else if (view.hasAdmittedEpochs(shard, commit.position.checkpoint(), commit.laneEpochs)) {
                return true;
            }
        }
        return false;
    }
}
