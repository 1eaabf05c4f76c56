package io.keylane.coordinator.state;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import java.util.List;

/**
 * The outcome of one checkpoint. {@link io.keylane.coordinator.admin.CheckpointSummary} describes most components.
 *
 * @param epoch the lowest epoch of any worker, or the last declined one if that is higher
 * @param epochOffset see {@link RecoveryPoint}
 * @param continuedAttempt the first attempt that {@code attempt} continues, or 0
 * @param isEdit whether a command has committed it, and no worker
 */
public record StoredCheckpoint(
        String identifier,
        int attempt,
        long epoch,
        Outcome outcome,
        long durationMillis,
        long triggerEpochMillis,
        long completionEpochMillis,
        List<SourceOffset> sourceOffsets,
        String declineReason,
        long epochOffset,
        boolean isPartial,
        boolean isUnaligned,
        int continuedAttempt,
        boolean isEdit,
        boolean isCommittedByLanes) {
    HistoryPosition getPosition() {
        return new HistoryPosition(new CheckpointId(attempt, epoch), isPartial ? epoch + epochOffset : 0);
    }

    public StoredCheckpoint withSourceOffsets(List<SourceOffset> offsets) {
        return new StoredCheckpoint(
                identifier,
                attempt,
                epoch,
                outcome,
                durationMillis,
                triggerEpochMillis,
                completionEpochMillis,
                offsets,
                declineReason,
                epochOffset,
                isPartial,
                isUnaligned,
                continuedAttempt,
                isEdit,
                isCommittedByLanes);
    }

    /** The ordinals are stored. */
    public enum Outcome {
        COMPLETED,

        DECLINED,

        REPLAYED
    }

    /** The next offset to read in one partition. */
    public record SourceOffset(String source, int partition, long offset) {}
}
