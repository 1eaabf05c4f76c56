package io.keylane.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollModeratorTest {
    private static final long INTERVAL_NANOS = 1000;

    private final PollModerator moderator = new PollModerator(INTERVAL_NANOS, 0);
    private long nowNanos;

    /** Runs for two windows, in which every {@code workPeriod}th wake-up finds work. */
    private void recordWakeUps(long gapNanos, int workPeriod) {
        for (int index = 0; index * gapNanos < 2 * PollModerator.WINDOW_INTERVAL_COUNT * INTERVAL_NANOS; index++) {
            nowNanos += gapNanos;
            moderator.recordWakeUp(nowNanos, index % workPeriod == 0);
        }
    }

    @Test
    void waitsForEachEventBelowOneEventPerInterval() {
        recordWakeUps(INTERVAL_NANOS * 3 / 2, 1);
        assertThat(moderator.isPolling()).isFalse();
    }

    @Test
    void pollsUnderLoadUntilMostPollsFindNoWork() {
        recordWakeUps(INTERVAL_NANOS / 3, 1);
        assertThat(moderator.isPolling()).isTrue();
        assertThat(moderator.getPollDelayNanos(nowNanos + 300)).isEqualTo(INTERVAL_NANOS - 300);
        recordWakeUps(INTERVAL_NANOS, 1);
        assertThat(moderator.isPolling()).isTrue();
        recordWakeUps(INTERVAL_NANOS, 3);
        assertThat(moderator.isPolling()).isFalse();
    }
}
