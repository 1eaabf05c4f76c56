package io.keylane.coordinator;

import io.keylane.coordinator.state.Attempt;

/** Whether a checkpoint waits for all workers. */
public enum CheckpointMode {
    ALIGNED,
    ELASTIC,
    /**
     * Elastic, except while all workers have a backlog. The windows are then full of records whose cost is unknown, and a rollback can
     * remove a burst of expensive ones only if no checkpoint has logged them; see journal/elastic-by-default.md.
     */
    AUTO;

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
        return this != ALIGNED
                && attempt.workers().size() > 1
                && attempt.formerPartitionCounts().isEmpty();
    }
}
