package io.keylane.chaos.check;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.CheckpointSummary.Outcome;
import io.keylane.coordinator.admin.CheckpointSummary.SourceOffset;
import java.util.List;

/** Creates checkpoint outcomes for one input partition. */
final class Checkpoints {
    private Checkpoints() {}

    /** The checkpoint is triggered 10 ms before {@code completionEpochMillis}. */
    static CheckpointSummary createCompleted(int attempt, long epoch, long offset, long completionEpochMillis) {
        return createCompleted(attempt, epoch, offset, completionEpochMillis, false);
    }

    static CheckpointSummary createCompleted(
            int attempt, long epoch, long offset, long completionEpochMillis, boolean isCommittedByLanes) {
        return new CheckpointSummary(
                attempt + "-" + epoch,
                attempt,
                epoch,
                Outcome.COMPLETED,
                10,
                completionEpochMillis - 10,
                completionEpochMillis,
                List.of(new SourceOffset("payments", 0, offset)),
                "",
                false,
                isCommittedByLanes);
    }
}
