package io.keylane.engine.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimerQuotaTest {
    private static final int TIMERS_PER_SECOND = 25_000;
    private static final int SLICE_MILLIS = 50;

    private final SimulatedCluster simulation = new SimulatedCluster(1);
    private long dueCount;
    private long setCount;
    private long sourceLag;
    private boolean isNearInputLimit;
    private final TimerQuota quota = new TimerQuota(
            simulation.startNode("task").getMainLoop(),
            TIMERS_PER_SECOND,
            new TimerQuota.Load(() -> dueCount, () -> setCount, () -> 0, () -> sourceLag, () -> isNearInputLimit),
            this::fireTimers);

    @BeforeEach
    void fillBucket() {
        simulation.runFor(Duration.ofSeconds(1));
        fireTimers();
    }

    @Test
    void firesFewTimersAtOnce() {
        dueCount = 200;

        fireTimers();

        assertThat(dueCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3000,false,13", "25000,false,13", "70000,false,13", "18000,true,4", "70000,true,10"})
    void spreadsBurstEvenlyAndEndsItInTime(long burstCount, boolean isLoaded, int sliceCount) {
        dueCount = burstCount;
        isNearInputLimit = isLoaded;

        List<Long> firedCounts = runSlices(sliceCount);

        long evenCount = burstCount / (sliceCount - 1);
        assertThat(dueCount).isZero();
        assertThat(firedCounts.get(0)).isLessThan(evenCount + 300);
        assertThat(firedCounts.subList(1, sliceCount - 1))
                .allMatch(count -> count > evenCount * 2 / 3 && count < evenCount * 4 / 3);
    }

    @Test
    void firesOversizedBurstAtConfiguredRateUnlessSourcesHaveBacklog() {
        dueCount = 5_000_000;

        assertThat(runSlices(40)).allMatch(count -> count >= 1000 && count <= 1750);

        sourceLag = 1_000_000;
        assertThat(runSlices(10).subList(4, 10)).allMatch(count -> count >= 16_000);
    }

    @Test
    void keepsPaceWithTimersThatAreBeingSet() {
        for (int millis = 0; millis < 10_000; millis++) {
            setCount += 400;
            dueCount += 400;
            fireTimers();
            simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(dueCount).isLessThan(400 * 20);
    }

    private List<Long> runSlices(int sliceCount) {
        List<Long> firedCounts = new ArrayList<>();
        while (firedCounts.size() < sliceCount) {
            long oldDueCount = dueCount;
            fireTimers();
            simulation.runFor(Duration.ofMillis(SLICE_MILLIS));
            firedCounts.add(oldDueCount - dueCount);
        }
        return firedCounts;
    }

    private void fireTimers() {
        quota.refillTokens();
        for (; dueCount > 0 && quota.requestToken(); dueCount--) {
            quota.consumeTokens(1);
        }
    }
}
