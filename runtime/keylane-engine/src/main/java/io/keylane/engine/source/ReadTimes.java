package io.keylane.engine.source;

import io.keylane.protocol.TimeRanges;
import java.util.List;

/** Covers the event times that a task has read from one partition in this attempt. Thread ownership: the task's loop. */
final class ReadTimes {
    /** A time within this distance extends the open range, which allocates nothing. */
    private static final long MIN_GAP_MILLIS = 60_000;

    private TimeRanges closedTimes = TimeRanges.EMPTY;
    private long startMillis = Long.MAX_VALUE;
    private long endMillis = Long.MIN_VALUE;

    void addTime(long timeMillis) {
        if (timeMillis >= startMillis && timeMillis <= endMillis) {
            return;
        }
        long gapMillis = timeMillis > endMillis ? timeMillis - endMillis : startMillis - timeMillis;
        if (Long.compareUnsigned(gapMillis, MIN_GAP_MILLIS) > 0) {
            closedTimes = getTimes();
            startMillis = timeMillis;
            endMillis = timeMillis;
        } else {
            startMillis = Math.min(startMillis, timeMillis);
            endMillis = Math.max(endMillis, timeMillis);
        }
    }

    TimeRanges getTimes() {
        return startMillis > endMillis
                ? closedTimes
                : closedTimes.addRanges(List.of(new TimeRanges.Range(startMillis, endMillis)));
    }
}
