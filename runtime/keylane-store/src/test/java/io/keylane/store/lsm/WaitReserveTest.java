package io.keylane.store.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitReserveTest {
    private static final long BUDGET_BYTES = 16_000;

    private final WaitReserve reserve = new WaitReserve();

    /** Returns the reserve after many waits that each need {@code requiredBytes}. */
    private long settleReserve(long requiredBytes) {
        for (int count = 0; count < 100_000; count++) {
            if (reserve.getBytes(BUDGET_BYTES) < requiredBytes) {
                reserve.recordShortage();
            } else {
                reserve.recordAgreedSeal();
            }
        }
        return reserve.getBytes(BUDGET_BYTES);
    }

    @Test
    void followsRequiredBytesWithinItsLimits() {
        assertThat(settleReserve(5000)).isBetween(4990L, 5020L);
        assertThat(settleReserve(BUDGET_BYTES)).isEqualTo(BUDGET_BYTES / 2);
        assertThat(settleReserve(0)).isEqualTo(BUDGET_BYTES / 16);
    }
}
