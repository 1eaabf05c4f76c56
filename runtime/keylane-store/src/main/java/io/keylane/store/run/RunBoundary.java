package io.keylane.store.run;

import io.keylane.protocol.CheckpointId;

/**
 * The checkpoints that a run and the older ones of its shard represent together: those from {@code idleSince} through
 * {@code end}, between which no segment has an entry.
 */
public record RunBoundary(CheckpointId idleSince, CheckpointId end) {
    public static final RunBoundary INITIAL = createAt(CheckpointId.INITIAL);

    public static RunBoundary createAt(CheckpointId checkpoint) {
        return new RunBoundary(checkpoint, checkpoint);
    }

    /** Returns whether both include one checkpoint, and so stand for the same entries on any replica. */
    public boolean overlapsBoundary(RunBoundary other) {
        return !idleSince.isAfter(other.end) && !other.idleSince.isAfter(end);
    }
}
