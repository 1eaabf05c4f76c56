package io.keylane.protocol;

import io.keylane.api.state.State;
import java.util.List;
import java.util.stream.Stream;

/**
 * The changes of one state's time to live. Its cells keep the expiry times of the first TTL, and are compared with a watermark that
 * trails by the added time, so no cell is rewritten.
 */
public record TtlHistory(List<Change> changes) {
    public static final TtlHistory UNCHANGED = new TtlHistory(List.of());

    /** What was expired at {@code watermark} stays expired, because storage may have reclaimed it. */
    public record Change(long watermark, long addedMillis) {}

    TtlHistory addChange(long watermark, long addedMillis) {
        return new TtlHistory(Stream.concat(changes.stream(), Stream.of(new Change(watermark, addedMillis)))
                .toList());
    }

    /** A change is above the current watermark only after a command has lowered a wrong one. */
    TtlHistory lowerWatermarks(long maxWatermark) {
        return maxWatermark == Long.MIN_VALUE
                ? this
                : new TtlHistory(changes.stream()
                        .map(change -> new Change(Math.min(change.watermark(), maxWatermark), change.addedMillis()))
                        .toList());
    }

    /** Returns by how much the current TTL exceeds the first one. It is not negative. */
    public long getAddedMillis() {
        long addedMillis = 0;
        for (int index = 0; index < changes.size(); index++) {
            addedMillis += changes.get(index).addedMillis();
        }
        return addedMillis;
    }

    /** Converts an expiry time of the current TTL to that of a cell. */
    public long toCellExpiry(long expiry) {
        return expiry == State.NO_EXPIRY ? expiry : subtractSaturating(expiry, getAddedMillis());
    }

    /** Returns the watermark with which the expiry times of cells are compared. */
    public long toCellWatermark(long watermark) {
        long cellWatermark = watermark;
        for (int index = changes.size() - 1; index >= 0; index--) {
            Change change = changes.get(index);
            cellWatermark = Math.max(
                    Math.min(cellWatermark, Math.min(watermark, change.watermark())),
                    subtractSaturating(cellWatermark, change.addedMillis()));
        }
        return cellWatermark;
    }

    /** Converts the expiry time of a cell, or a result of {@link #toCellWatermark}, to the current TTL. */
    public long fromCellTime(long cellTime) {
        return cellTime == State.NO_EXPIRY ? cellTime : subtractSaturating(cellTime, -getAddedMillis());
    }

    private static long subtractSaturating(long timeMillis, long durationMillis) {
        if (timeMillis == Long.MIN_VALUE) {
            return timeMillis;
        }
        return (durationMillis >= 0
                        ? Math.max(timeMillis, Long.MIN_VALUE + durationMillis)
                        : Math.min(timeMillis, State.NO_EXPIRY - 1 + durationMillis))
                - durationMillis;
    }
}
