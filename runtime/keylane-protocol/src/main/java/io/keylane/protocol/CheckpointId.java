package io.keylane.protocol;

/**
 * Identifies a checkpoint. The first epoch of an attempt follows the epoch of the attempt's parent, so the committed
 * checkpoints of a job and their ancestors have consecutive epochs.
 */
public record CheckpointId(int attempt, long epoch) implements Comparable<CheckpointId> {
    /** The empty state of a new job. It counts as completed. */
    public static final CheckpointId INITIAL = new CheckpointId(0, 0);

    @Override
    public int compareTo(CheckpointId other) {
        return attempt != other.attempt ? Integer.compare(attempt, other.attempt) : Long.compare(epoch, other.epoch);
    }

    public boolean isAfter(CheckpointId other) {
        return compareTo(other) > 0;
    }

    /** Returns whether {@code other} is this checkpoint or an earlier epoch of the same attempt. */
    public boolean coversCheckpoint(CheckpointId other) {
        return attempt == other.attempt && epoch >= other.epoch;
    }

    @Override
    public String toString() {
        return attempt + "-" + epoch;
    }
}
