package io.keylane.protocol;

import io.keylane.api.state.State;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.TaggedExpiry;
import java.util.List;
import java.util.stream.Stream;

/**
 * The changes of one state's time to live. Its cells keep the expiry times of the first TTL, and are compared with a watermark that
 * trails by the added time, so no cell is rewritten. A new cell that the first TTL would have hidden at the last change has a
 * {@link TaggedExpiry} of the current TTL instead, to which only later changes apply.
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
        return sumAddedMillis(0);
    }

    /** Converts an expiry time of the current TTL to the field of a cell. */
    public long toCellExpiry(long expiry) {
        if (changes.isEmpty() || expiry == State.NO_EXPIRY) {
            return TaggedExpiry.encodeUntaggedField(expiry);
        }
        long firstExpiry = subtractSaturating(expiry, getAddedMillis());
        boolean seemsExpired =
                firstExpiry <= toCellWatermark(changes.get(changes.size() - 1).watermark());
        return seemsExpired && TaggedExpiry.canEncode(expiry)
                ? TaggedExpiry.encodeField(expiry, changes.size())
                : TaggedExpiry.encodeUntaggedField(firstExpiry);
    }

    /** Converts the field of a cell to the expiry time of the current TTL. */
    public long fromCellExpiry(long field) {
        return field == State.NO_EXPIRY
                ? field
                : subtractSaturating(TaggedExpiry.getTime(field), -sumAddedMillis(TaggedExpiry.getChangeCount(field)));
    }

    /** Returns whether the cell of {@code cursor} has a value that is not expired at the operator's {@code watermark}. */
    public boolean isLive(EntryCursor cursor, long watermark) {
        return cursor.isPresent() && isUnexpired(cursor.getExpiry(), watermark);
    }

    public boolean isUnexpired(long field, long watermark) {
        return EntryCursor.isUnexpired(field, convertWatermark(watermark, TaggedExpiry.getChangeCount(field)));
    }

    /** Returns the watermark with which untagged cells are compared. A tagged cell that is expired at it is expired too. */
    public long toCellWatermark(long watermark) {
        return convertWatermark(watermark, 0);
    }

    /** Returns the highest expiry time, by the current TTL, of an entry that may have expired by {@code watermark}. */
    public long computeMaxExpiredTime(long watermark) {
        long cellWatermark = toCellWatermark(watermark);
        return cellWatermark == State.NO_EXPIRY ? cellWatermark : subtractSaturating(cellWatermark, -getAddedMillis());
    }

    /** Returns the watermark for expiry times of the TTL that preceded the change at {@code firstIndex}. */
    private long convertWatermark(long watermark, int firstIndex) {
        long cellWatermark = watermark;
        for (int index = changes.size() - 1; index >= firstIndex; index--) {
            Change change = changes.get(index);
            cellWatermark = Math.max(
                    Math.min(cellWatermark, Math.min(watermark, change.watermark())),
                    subtractSaturating(cellWatermark, change.addedMillis()));
        }
        return cellWatermark;
    }

    private long sumAddedMillis(int firstIndex) {
        long addedMillis = 0;
        for (int index = firstIndex; index < changes.size(); index++) {
            addedMillis += changes.get(index).addedMillis();
        }
        return addedMillis;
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
