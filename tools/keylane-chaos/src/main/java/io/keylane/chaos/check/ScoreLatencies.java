package io.keylane.chaos.check;

import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** The times from the scheduled sending of events to the visibility of their scores. */
public final class ScoreLatencies {
    /** When events are sent. */
    public interface Schedule {
        /** Returns the index of the last event that is scheduled up to {@code epochMillis}; at least the first one. */
        long getScheduledIndex(long epochMillis);

        long getScheduledEpochMillis(long eventIndex);
    }

    private final Schedule schedule;
    private final LongPredicate hasScore;
    private final LongUnaryOperator visibleEpochMillis;

    /** For a score that is still missing, {@code visibleEpochMillis} returns the current time. */
    public ScoreLatencies(Schedule schedule, LongPredicate hasScore, LongUnaryOperator visibleEpochMillis) {
        this.schedule = schedule;
        this.hasScore = hasScore;
        this.visibleEpochMillis = visibleEpochMillis;
    }

    /** Returns the p99 of the events that were scheduled in the interval. */
    public long computeP99Millis(long startEpochMillis, long endEpochMillis) {
        long[] latencies = LongStream.rangeClosed(
                        schedule.getScheduledIndex(startEpochMillis), schedule.getScheduledIndex(endEpochMillis))
                .filter(hasScore)
                .map(index -> visibleEpochMillis.applyAsLong(index) - schedule.getScheduledEpochMillis(index))
                .sorted()
                .toArray();
        return latencies[(int) (latencies.length * 99L / 100)];
    }
}
