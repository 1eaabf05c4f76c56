package io.keylane.coordinator;

import io.keylane.coordinator.state.Attempt;

/** Whether a checkpoint waits for all workers. */
public enum CheckpointMode {
    ALIGNED(false),
    ELASTIC(true),
    /**
     * Elastic checkpoints keep a slow worker from delaying the output of the others. They are off, because they have not passed all fault
     * tests, and because an export after a crash then needs a worker. Turn them on when the checks of journal/elastic-checkpoints.md pass.
     */
    AUTO(false);

    private final boolean permitsElasticAttempts;

    CheckpointMode(boolean permitsElasticAttempts) {
        this.permitsElasticAttempts = permitsElasticAttempts;
    }

    static CheckpointMode parseMode(String text) {
        return switch (text) {
            case "aligned" -> ALIGNED;
            case "elastic" -> ELASTIC;
            case "auto" -> AUTO;
            default -> throw new IllegalArgumentException("expected aligned, elastic or auto");
        };
    }

    /** The order of records whose keys have moved to added partitions depends on common epochs. */
    public boolean isElastic(Attempt attempt) {
        return permitsElasticAttempts
                && attempt.workers().size() > 1
                && attempt.formerPartitionCounts().isEmpty();
    }
}
