package io.keylane.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Covers a set of event times with a few ranges. It keeps the widest gaps, so that one wrong time does not stand for all earlier ones.
 *
 * @param ranges disjoint and ascending
 */
public record TimeRanges(List<Range> ranges) {
    public static final TimeRanges EMPTY = new TimeRanges(List.of());

    private static final int MAX_RANGE_COUNT = 8;

    /** Includes both times. */
    public record Range(long startMillis, long endMillis) {}

    /** Returns all times up to {@code endMillis}, and none for {@link Long#MIN_VALUE}. */
    public static TimeRanges coverPast(long endMillis) {
        return endMillis == Long.MIN_VALUE ? EMPTY : new TimeRanges(List.of(new Range(Long.MIN_VALUE, endMillis)));
    }

    /** Returns the union for each name, in the order of the names and in a map like a decoded one. A null map is empty. */
    public static Map<String, TimeRanges> mergeMaps(
            @Nullable Map<String, TimeRanges> left, @Nullable Map<String, TimeRanges> right) {
        Map<String, TimeRanges> merged = left == null ? new TreeMap<>() : new TreeMap<>(left);
        if (right != null) {
            right.forEach((name, times) -> merged.merge(name, times, TimeRanges::addTimes));
        }
        return new LinkedHashMap<>(merged);
    }

    public TimeRanges addTimes(TimeRanges other) {
        return addRanges(other.ranges);
    }

    /** {@code added} may overlap, and have any order. */
    public TimeRanges addRanges(List<Range> added) {
        List<Range> sorted = new ArrayList<>(ranges);
        sorted.addAll(added);
        sorted.sort(Comparator.comparingLong(Range::startMillis));
        List<Range> merged = new ArrayList<>();
        for (Range range : sorted) {
            merged.add(range);
            int index = merged.size() - 2;
            if (index >= 0 && range.startMillis <= merged.get(index).endMillis) {
                closeGap(merged, index);
            }
        }
        while (merged.size() > MAX_RANGE_COUNT) {
            int narrowestIndex = 0;
            for (int index = 1; index < merged.size() - 1; index++) {
                if (Long.compareUnsigned(computeGap(merged, index), computeGap(merged, narrowestIndex)) < 0) {
                    narrowestIndex = index;
                }
            }
            closeGap(merged, narrowestIndex);
        }
        return new TimeRanges(List.copyOf(merged));
    }

    /** Returns the end of the first range, or {@link Long#MIN_VALUE}. */
    long getFirstEnd() {
        return ranges.isEmpty() ? Long.MIN_VALUE : ranges.get(0).endMillis;
    }

    /** Adds all times before the first range. */
    TimeRanges extendToPast() {
        return addTimes(coverPast(getFirstEnd()));
    }

    TimeRanges removeTimesAfter(long maxMillis) {
        return new TimeRanges(ranges.stream()
                .filter(range -> range.startMillis <= maxMillis)
                .map(range -> new Range(range.startMillis, Math.min(range.endMillis, maxMillis)))
                .toList());
    }

    /** Returns the end of the last range that starts at or before {@code timeMillis}, or {@link Long#MIN_VALUE}. */
    long findRangeEnd(long timeMillis) {
        for (int index = ranges.size() - 1; index >= 0; index--) {
            if (ranges.get(index).startMillis <= timeMillis) {
                return ranges.get(index).endMillis;
            }
        }
        return Long.MIN_VALUE;
    }

    /** The result is unsigned. */
    private static long computeGap(List<Range> ranges, int index) {
        return ranges.get(index + 1).startMillis - ranges.get(index).endMillis;
    }

    private static void closeGap(List<Range> ranges, int index) {
        Range first = ranges.get(index);
        ranges.set(index, new Range(first.startMillis, Math.max(first.endMillis, ranges.remove(index + 1).endMillis)));
    }
}
