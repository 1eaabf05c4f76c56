package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.LoggedInput;
import io.keylane.protocol.LoggedInput.AppliedOffset;
import io.keylane.protocol.LoggedInput.CursorOffsets;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of each worker's committed epochs from its lowest cursor on, which show what input each receiver has applied. They are
 * not replicated, so a new leader knows only those of the epochs that the workers still report. Thread ownership: the main loop.
 */
public final class CommittedOffsets {
    private final Map<Integer, NavigableMap<Long, List<SourcePosition>>> positionsByWorker = new HashMap<>();

    /** The attempt that has started the recorded epochs. Its continuations keep their numbers. */
    private int firstAttempt;

    /** Must precede {@link CheckpointTracker#handleCommit}, which discards the acknowledgments. */
    public void recordCheckpoint(JobRecord job, CheckpointTracker tracker) {
        RecoveryPoint point = job.recoveryPoint();
        if (firstAttempt != getFirstAttempt(point)) {
            firstAttempt = getFirstAttempt(point);
            positionsByWorker.clear();
        }
        if (!job.attempt().isElastic()) {
            return;
        }
        EpochVector vector = point.vector();
        for (int index = 0; index < tracker.getWorkers().size(); index++) {
            var positions = positionsByWorker.computeIfAbsent(index, unused -> new TreeMap<>());
            long epoch = point.getWorkerEpoch(index);
            var acknowledgments = tracker.getWorkers().get(index).acknowledgments;
            for (EpochAcknowledgment committed :
                    acknowledgments.headMap(epoch, true).values()) {
                positions.put(committed.epoch(), committed.positions());
            }
            positions
                    .headMap(vector == null ? epoch : vector.getLowestCursor(index))
                    .clear();
        }
    }

    /** Returns null if the stored state has all input up to the offsets of {@code point}. */
    public @Nullable LoggedInput describeLoggedInput(RecoveryPoint point) {
        LogReplay replay = point.findPendingReplay();
        if (replay == null) {
            return null;
        } else if (point.replay() != null || firstAttempt != getFirstAttempt(point)) {
            return new LoggedInput(replay, point.replay() != null, List.of());
        }
        EpochVector vector = replay.vector();
        Set<AppliedOffset> committedOffsets = new HashSet<>();
        point.positions().forEach(position -> committedOffsets.add(toAppliedOffset(position)));
        List<CursorOffsets> cursorOffsets = new ArrayList<>();
        positionsByWorker.forEach((senderIndex, positions) -> vector.workers().stream()
                .map(receiver -> receiver.getCursor(senderIndex))
                .filter(cursor -> cursor < vector.getWorkerEpoch(senderIndex))
                .distinct()
                .forEach(cursor -> {
                    List<SourcePosition> cursorPositions = positions.get(cursor);
                    if (cursorPositions != null) {
                        cursorOffsets.add(new CursorOffsets(
                                senderIndex,
                                cursor,
                                cursorPositions.stream()
                                        .map(CommittedOffsets::toAppliedOffset)
                                        .filter(offset -> !committedOffsets.contains(offset))
                                        .toList()));
                    }
                }));
        return new LoggedInput(replay, false, cursorOffsets);
    }

    private static AppliedOffset toAppliedOffset(SourcePosition position) {
        return new AppliedOffset(position.source(), position.partition(), position.offset());
    }

    public static int getFirstAttempt(RecoveryPoint point) {
        return point.firstAttempt() == 0 ? point.checkpoint().attempt() : point.firstAttempt();
    }
}
