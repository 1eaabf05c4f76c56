package io.keylane.protocol;

import io.keylane.api.function.RecordOutcome;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The number of records with one outcome in one source or operator, and the latest of them.
 *
 * @param lastPartition its source partition, or -1 for a timer and a timer's output; so is {@code lastOffset}
 * @param lastEpochMillis the worker's clock when it was counted
 */
public record RecordCount(
        RecordOutcome outcome, String operator, long count, int lastPartition, long lastOffset, long lastEpochMillis) {
    private static final Comparator<RecordCount> BY_OUTCOME_AND_OPERATOR =
            Comparator.comparing(RecordCount::outcome).thenComparing(RecordCount::operator);

    /** Returns one sum per outcome and operator, in that order. */
    public static List<RecordCount> addCounts(List<RecordCount> first, List<RecordCount> second) {
        Map<RecordCount, RecordCount> sums = new TreeMap<>(BY_OUTCOME_AND_OPERATOR);
        for (List<RecordCount> counts : List.of(first, second)) {
            counts.forEach(count -> sums.merge(count, count, RecordCount::addCount));
        }
        return List.copyOf(sums.values());
    }

    /** {@code other} has the same outcome and operator. Its record counts as the latest if the times are equal. */
    public RecordCount addCount(RecordCount other) {
        RecordCount latest = other.lastEpochMillis >= lastEpochMillis ? other : this;
        return new RecordCount(
                outcome,
                operator,
                count + other.count,
                latest.lastPartition,
                latest.lastOffset,
                latest.lastEpochMillis);
    }

    public String describeCount() {
        String noun = outcome == RecordOutcome.DROPPED_TIMER ? "dropped timer" : outcome.getLabel() + " record";
        return String.format(Locale.ROOT, "%,d %s%s in '%s'", count, noun, count == 1 ? "" : "s", operator)
                + (lastPartition < 0
                        ? ""
                        : ", the last at partition=%d, offset=%d".formatted(lastPartition, lastOffset));
    }
}
