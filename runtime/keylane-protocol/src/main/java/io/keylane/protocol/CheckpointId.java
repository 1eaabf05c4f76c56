package io.keylane.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies a checkpoint. The first epoch of an attempt follows the epoch of the attempt's parent, so the committed
 * checkpoints of a job and their ancestors have consecutive epochs.
 */
public record CheckpointId(int attempt, long epoch) implements Comparable<CheckpointId> {
    /** The empty state of a new job. It counts as completed. */
    public static final CheckpointId INITIAL = new CheckpointId(0, 0);

    private static final Pattern IDENTIFIER = Pattern.compile("(\\d{1,9})-(\\d{1,18})");

    /** The inverse of {@link #toString}. Throws {@link IllegalArgumentException} for any other text. */
    public static CheckpointId parseIdentifier(String text) {
        Matcher matcher = IDENTIFIER.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'%s' must be a checkpoint identifier such as 1-250".formatted(text));
        }
        return new CheckpointId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }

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
