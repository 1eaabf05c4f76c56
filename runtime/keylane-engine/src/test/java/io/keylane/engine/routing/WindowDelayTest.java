package io.keylane.engine.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowDelayTest {
    private long hedgeDelayMillis = 10;
    private long dependentWaitCount;
    private final WindowDelay delay = new WindowDelay(
            MILLISECONDS.toNanos(64), () -> MILLISECONDS.toNanos(hedgeDelayMillis), () -> dependentWaitCount);

    @Test
    void followsHedgeDelayUpToMaximum() {
        assertThat(computeDelayMillis(0)).isEqualTo(25);

        hedgeDelayMillis = 20;
        assertThat(computeDelayMillis(1)).isEqualTo(50);

        hedgeDelayMillis = 10_000;
        assertThat(computeDelayMillis(2)).isEqualTo(64);
    }

    @Test
    void waitsForNoHedgeWithinOneSecondOfDependentRequest() {
        dependentWaitCount++;

        assertThat(computeDelayMillis(5000)).isEqualTo(14);
        assertThat(computeDelayMillis(5999)).isEqualTo(14);
        assertThat(computeDelayMillis(6000)).isEqualTo(25);
    }

    private long computeDelayMillis(long nowMillis) {
        return NANOSECONDS.toMillis(delay.computeDeadlineNanos(MILLISECONDS.toNanos(nowMillis))) - nowMillis;
    }
}
