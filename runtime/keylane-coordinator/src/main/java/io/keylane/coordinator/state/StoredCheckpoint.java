package io.keylane.coordinator.state;

import java.util.List;

/**
 * The outcome of one checkpoint. {@link io.keylane.coordinator.admin.CheckpointSummary} describes the components.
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
        String declineReason) {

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
                declineReason);
    }

    /** The ordinals are stored. */
    public enum Outcome {
        COMPLETED,

        DECLINED
    }

    /** The next offset to read in one partition. */
    public record SourceOffset(String source, int partition, long offset) {}
}
