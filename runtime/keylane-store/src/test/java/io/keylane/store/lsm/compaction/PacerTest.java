package io.keylane.store.lsm.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final Pacer pacer = new Pacer(Duration.ZERO);

    @Test
    void grantsNoBurstAfterIdleTime() {
        pacer.recordWork(16 << 20, 100 * SECOND_NANOS);

        assertThat(pacer.getDueNanos()).isEqualTo(101 * SECOND_NANOS);
    }

    @Test
    void followsFlushRate() {
        for (int second = 1; second <= 100; second++) {
            pacer.recordFlush(10 << 20, second * SECOND_NANOS);
        }
        pacer.recordWork(80 << 20, 100 * SECOND_NANOS);

        assertThat(pacer.getDueNanos() / 1e9).isBetween(100.9, 101.1);
    }
}
