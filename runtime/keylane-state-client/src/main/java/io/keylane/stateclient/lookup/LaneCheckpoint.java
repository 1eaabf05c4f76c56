package io.keylane.stateclient.lookup;

import io.keylane.protocol.HistoryPosition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A listed checkpoint, or the part of its input that one lane had applied in it. The identifier of such a part is {@code checkpoint@lane}.
 *
 * @param lane a worker index of the checkpoint's attempt, or {@link #ALL_INPUT}
 */
public record LaneCheckpoint(HistoryPosition position, int lane) {
    public static final int ALL_INPUT = -1;
    public static final LaneCheckpoint INITIAL = new LaneCheckpoint(HistoryPosition.INITIAL);

    private static final Pattern LANE_IDENTIFIER = Pattern.compile("(.*)@(\\d{1,9})");

    public LaneCheckpoint(HistoryPosition position) {
        this(position, ALL_INPUT);
    }

    /** Throws as {@link HistoryPosition#parseIdentifier} does. */
    public static LaneCheckpoint parseIdentifier(String text) {
        Matcher matcher = LANE_IDENTIFIER.matcher(text);
        return matcher.matches()
                ? new LaneCheckpoint(
                        HistoryPosition.parseIdentifier(matcher.group(1)), Integer.parseInt(matcher.group(2)))
                : new LaneCheckpoint(HistoryPosition.parseIdentifier(text));
    }

    @Override
    public String toString() {
        return lane == ALL_INPUT ? position.toString() : position + "@" + lane;
    }
}
