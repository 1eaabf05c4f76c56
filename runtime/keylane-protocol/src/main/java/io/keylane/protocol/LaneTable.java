package io.keylane.protocol;

import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lanes of an attempt with local recovery. A <b>lane</b> is the tasks, epochs and output stream of one worker index. A
 * <b>continuation</b> is an attempt that moves one lane to another process, while all other lanes keep running.
 *
 * @param firstAttempt the last attempt that has started all lanes
 * @param movedAcknowledgment the last committed one of the lane that this attempt moves; null unless it is a continuation
 */
public record LaneTable(
        int firstAttempt, List<Lane> lanes, @Nullable EpochAcknowledgment movedAcknowledgment) {
    /**
     * One lane in its current process.
     *
     * @param parentEpoch precedes its first epoch there; 0 if it has never moved
     * @param isGuest whether it is the second lane of that process
     */
    public record Lane(int startAttempt, long parentEpoch, boolean isGuest) {}

    public static LaneTable createInitial(int attempt, int laneCount) {
        return new LaneTable(attempt, Collections.nCopies(laneCount, new Lane(attempt, 0, false)), null);
    }

    public LaneTable withMovedLane(int index, Lane moved, EpochAcknowledgment acknowledgment) {
        List<Lane> newLanes = new ArrayList<>(lanes);
        newLanes.set(index, moved);
        return new LaneTable(firstAttempt, newLanes, acknowledgment);
    }

    public Lane getLane(int index) {
        return lanes.get(index);
    }

    /** Requires a continuation. */
    public int findMovedIndex() {
        return lanes.indexOf(Collections.max(lanes, Comparator.comparingInt(Lane::startAttempt)));
    }
}
