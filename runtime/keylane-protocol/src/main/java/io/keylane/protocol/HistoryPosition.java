package io.keylane.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The identifier of a checkpoint in the history: {@code attempt-epoch}, or {@code attempt-epoch.number} for a partial one.
 *
 * @param partialNumber is positive and grows with each partial checkpoint; 0 for any other checkpoint
 */
public record HistoryPosition(CheckpointId checkpoint, long partialNumber) {
    public static final HistoryPosition INITIAL = new HistoryPosition(CheckpointId.INITIAL, 0);

    private static final Pattern PARTIAL_IDENTIFIER = Pattern.compile("(.*)\\.(\\d{1,18})");

    /** Throws as {@link CheckpointId#parseIdentifier} does. */
    public static HistoryPosition parseIdentifier(String text) {
        Matcher partial = PARTIAL_IDENTIFIER.matcher(text);
        return partial.matches()
                ? new HistoryPosition(CheckpointId.parseIdentifier(partial.group(1)), Long.parseLong(partial.group(2)))
                : new HistoryPosition(CheckpointId.parseIdentifier(text), 0);
    }

    public boolean isAfter(HistoryPosition other) {
        return checkpoint.equals(other.checkpoint)
                ? partialNumber > other.partialNumber
                : checkpoint.isAfter(other.checkpoint);
    }

    @Override
    public String toString() {
        return partialNumber == 0 ? checkpoint.toString() : checkpoint + "." + partialNumber;
    }
}
