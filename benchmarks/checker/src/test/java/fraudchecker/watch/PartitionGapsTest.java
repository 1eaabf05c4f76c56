package fraudchecker.watch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionGapsTest {
    private final PartitionGaps gaps = new PartitionGaps(2);

    @Test
    void reportsStalledPartitionWhileAnotherProgresses() {
        gaps.addArrival(1, 1_000_000);
        for (long epochMicros = 1_000_000; epochMicros <= 9_000_000; epochMicros += 100_000) {
            gaps.addArrival(0, epochMicros);
        }
        gaps.addArrival(1, 9_000_000);
        assertEquals(List.of(100L, 8000L), gaps.getLongestGapsMs());
    }

    @Test
    void measuresFirstScoreFromFirstScoreOfAnyPartition() {
        gaps.addArrival(0, 5_000_000);
        gaps.addArrival(1, 7_000_000);
        assertEquals(List.of(0L, 2000L), gaps.getLongestGapsMs());
    }

    @Test
    void countsOpenGapsOfIncompletePhase() {
        gaps.addArrival(0, 5_000_000);
        gaps.addArrival(0, 6_000_000);
        gaps.closeOpenGaps(9_000_000);
        assertEquals(List.of(3000L, 4000L), gaps.getLongestGapsMs());
    }
}
