package fraudchecker.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import fraudchecker.watch.ProgressCurve.Arrival;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProgressCurveTest {
    @Test
    void measuresExactRateFromFewCommits() {
        List<Arrival> arrivals = new ArrayList<>();
        for (int commit = 0; commit < 6; commit++) {
            for (int poll = 0; poll < (commit == 5 ? 7 : 10); poll++) {
                arrivals.add(new Arrival(commit * 2_000_000L + poll * 10_000L, 200));
            }
        }
        ProgressCurve curve = new ProgressCurve(arrivals);
        assertEquals(1000, curve.getSteadyInterval().getEventsPerSecond());
        assertEquals(1_910_000, curve.getLongestGapMicros());
    }

    @Test
    void measuresExactRateFromFrequentCommitsWithRareGaps() {
        // A commit every 40 ms, of which two around the end of the first tenth are 20 ms late.
        List<Arrival> arrivals = LongStream.range(0, 1000)
                .mapToObj(commit -> new Arrival(commit * 40_000 + (commit == 60 || commit == 140 ? 20_000 : 0), 40))
                .toList();
        assertEquals(1000, new ProgressCurve(arrivals).getSteadyInterval().getEventsPerSecond());
    }

    @Test
    void trimsContinuousOutput() {
        List<Arrival> arrivals = LongStream.range(0, 1000)
                .mapToObj(poll -> new Arrival(poll * 1000, 5))
                .toList();
        assertEquals(
                new ProgressCurve.Interval(99_000, 899_000, 4000), new ProgressCurve(arrivals).getSteadyInterval());
    }

    @Test
    void reportsNoSteadyStateForOneArrival() {
        assertNull(new ProgressCurve(List.of(new Arrival(0, 100))).getSteadyInterval());
    }
}
