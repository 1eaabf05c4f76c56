package io.keylane.chaos.check;

import io.keylane.coordinator.admin.CheckpointSummary;
import java.util.List;

/** Relates the scores of one input partition to the first checkpoint that covers their offsets. */
public final class VisibilityCheck {
    private final List<CheckpointSummary> completed;
    private final CheckpointLedger ledger;
    private final int partition;
    private final Violations violations;
    private int checkpointIndex;

    /** {@code ledger} holds all completed checkpoints. */
    public VisibilityCheck(CheckpointLedger ledger, int partition, Violations violations) {
        this.ledger = ledger;
        this.completed = ledger.getCompleted();
        this.partition = partition;
        this.violations = violations;
    }

    /** Offsets must ascend. Both times come from the clock of one host. */
    public void checkScore(long offset, long visibleEpochMillis) {
        while (checkpointIndex < completed.size()
                && CheckpointLedger.getOffset(completed.get(checkpointIndex), CheckpointLedger.PAYMENTS, partition)
                        <= offset) {
            checkpointIndex++;
        }
        if (checkpointIndex == completed.size()) {
            addViolation(offset, "is visible, but no completed checkpoint covers it");
            return;
        }
        CheckpointSummary checkpoint = completed.get(checkpointIndex);
        long earliestMillis = ledger.getEarliestOutputMillis(checkpoint);
        if (visibleEpochMillis < earliestMillis) {
            addViolation(
                    offset,
                    "was visible %d ms before checkpoint %s completed"
                            .formatted(earliestMillis - visibleEpochMillis, checkpoint.identifier()));
        }
    }

    private void addViolation(long offset, String description) {
        violations.addViolation(
                Promise.P3, "the score of partition=%d offset=%d %s".formatted(partition, offset, description));
    }
}
