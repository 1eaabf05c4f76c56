package io.keylane.coordinator.state;

import io.keylane.protocol.RecordCount;
import java.util.List;

/**
 * The state of an attempt whose lanes commit by their storage quorum.
 *
 * @param recordCounts by lane, its share of the last checkpoint's counts. A seal and a move continue them
 */
public record LaneCommitState(Phase phase, List<List<RecordCount>> recordCounts) {
    static final LaneCommitState INITIAL = new LaneCommitState(Phase.STARTING, List.of());

    /** An attempt passes these in order. The ordinals are stored. */
    public enum Phase {
        /** Raft commits each epoch, through the first checkpoint after any replay. */
        STARTING,
        /** Lanes may commit, so the recovery point is only a lower bound. */
        COMMITTING,
        /** Replicas refuse the attempt's segments, and the recovery point waits for the result. */
        SEALING,
        /** The recovery point has all that the attempt will ever commit. */
        SEALED
    }

    LaneCommitState advanceTo(Change.CompleteCheckpoint completion) {
        return completion.isReplayStep() ? this : new LaneCommitState(Phase.COMMITTING, completion.laneRecordCounts());
    }

    LaneCommitState withPhase(Phase newPhase) {
        return new LaneCommitState(newPhase, recordCounts);
    }
}
