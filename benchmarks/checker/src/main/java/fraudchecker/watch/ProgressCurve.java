package fraudchecker.watch;

import fraudchecker.util.Clocks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cumulative number of visible events over time. */
final class ProgressCurve {
    /** Arrivals that are less than this apart belong to one burst, typically one commit. */
    private static final long BURST_GAP_MICROS = 50_000;

    /** A burst that exceeds the gaps around it by this factor consists of many frequent commits, and needs no alignment. */
    private static final int MAX_BURST_GAP_RATIO = 4;

    record Arrival(long epochMicros, long eventCount) {}

    record Interval(long startEpochMicros, long endEpochMicros, long eventCount) {
        double getSeconds() {
            return Clocks.convertToSeconds(endEpochMicros - startEpochMicros);
        }

        long getEventsPerSecond() {
            return Math.round(eventCount * 1e6 / (endEpochMicros - startEpochMicros));
        }
    }

    private record Point(long epochMicros, long cumulativeCount) {}

    private final List<Point> points = new ArrayList<>();

    /** {@code arrivals} must not be empty. */
    ProgressCurve(List<Arrival> arrivals) {
        long cumulativeCount = 0;
        for (Arrival arrival : arrivals.stream()
                .sorted(Comparator.comparingLong(Arrival::epochMicros))
                .toList()) {
            cumulativeCount += arrival.eventCount();
            points.add(new Point(arrival.epochMicros(), cumulativeCount));
        }
    }

    /** Returns the interval from the first to the last arrival. */
    Interval getTotalInterval() {
        Point last = points.get(points.size() - 1);
        return new Interval(points.get(0).epochMicros(), last.epochMicros(), last.cumulativeCount());
    }

    /** Returns the interval without the first and last 10% of the events, or null if there are too few commits. */
    @Nullable
    Interval getSteadyInterval() {
        long totalCount = getTotalInterval().eventCount();
        Point start = alignToCommit(findIndex(totalCount / 10));
        Point end = alignToCommit(findIndex(totalCount - totalCount / 10));
        if (end.epochMicros() <= start.epochMicros()) {
            return null;
        }
        return new Interval(start.epochMicros(), end.epochMicros(), end.cumulativeCount() - start.cumulativeCount());
    }

    long getLongestGapMicros() {
        long longestGap = 0;
        for (int index = 1; index < points.size(); index++) {
            longestGap = Math.max(longestGap, getGapBefore(index));
        }
        return longestGap;
    }

    private int findIndex(long cumulativeCount) {
        int index = 0;
        while (points.get(index).cumulativeCount() < cumulativeCount) {
            index++;
        }
        return index;
    }

    /**
     * Returns the start time and the final count of the burst around {@code index}. Without this alignment, the rate
     * would have an error of up to one commit interval. The last burst covers a partial commit interval, so its
     * predecessor replaces it. A burst longer than 10% of the run is continuous output and needs no alignment.
     */
    private Point alignToCommit(int index) {
        int first = index;
        while (first > 0 && getGapBefore(first) < BURST_GAP_MICROS) {
            first--;
        }
        int last = index;
        while (last + 1 < points.size() && getGapBefore(last + 1) < BURST_GAP_MICROS) {
            last++;
        }
        Interval total = getTotalInterval();
        long burstMicros = points.get(last).epochMicros() - points.get(first).epochMicros();
        long gapMicros =
                Math.max(first > 0 ? getGapBefore(first) : 0, last + 1 < points.size() ? getGapBefore(last + 1) : 0);
        if (burstMicros > MAX_BURST_GAP_RATIO * gapMicros
                || burstMicros * 10 > total.endEpochMicros() - total.startEpochMicros()) {
            return points.get(index);
        }
        if (last == points.size() - 1 && first > 0) {
            return alignToCommit(first - 1);
        }
        return new Point(points.get(first).epochMicros(), points.get(last).cumulativeCount());
    }

    private long getGapBefore(int index) {
        return points.get(index).epochMicros() - points.get(index - 1).epochMicros();
    }
}
