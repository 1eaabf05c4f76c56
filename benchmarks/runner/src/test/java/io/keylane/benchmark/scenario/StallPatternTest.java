package io.keylane.benchmark.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.keylane.benchmark.process.ProcessStalls.Stall;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallPatternTest {
    @ParameterizedTest
    @CsvSource({
        "NONE, worker, 0, 0",
        "PAUSED_WORKER, worker, 0, 0.2",
        "PAUSED_WORKER, worker, 1, 0",
        "LOST_WORKER, worker, 0, 0.25",
        "LOST_WORKER, storage, 0, 0",
        "NOISY, worker, 7, 0.68",
        "NOISY, coordinator, 0, 0",
        "LONG_STALLS, storage, 1, 0.32"
    })
    void stallsProcessForItsShareOfTheRun(StallPattern pattern, String role, int index, double expectedShare) {
        double stalledSeconds = 0;
        double previousEnd = 0;
        for (Stall stall : pattern.planStalls(role, index, 1000, new Random(1))) {
            assertThat(stall.startSeconds()).isBetween(previousEnd, stall.endSeconds());
            stalledSeconds += stall.endSeconds() - stall.startSeconds();
            previousEnd = stall.endSeconds();
        }

        assertThat(previousEnd).isLessThanOrEqualTo(1000);
        assertThat(stalledSeconds / 1000).isCloseTo(expectedShare, within(0.02));
    }
}
