package io.keylane.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InlineReadPolicyTest {
    private static final long MILLISECOND = 1_000_000;

    private final InlineReadPolicy policy = new InlineReadPolicy(-1000 * MILLISECOND);

    @Test
    void refusesLargeBatch() {
        assertThat(policy.admitBatch(1024, 0, 0)).isTrue();
        assertThat(policy.admitBatch(1025, 0, 0)).isFalse();
    }

    @Test
    void refusesBatchesForOneSecondAfterDeviceRead() {
        assertThat(policy.admitBatch(1, 1, 0)).isFalse();
        assertThat(policy.admitBatch(1, 1, 999 * MILLISECOND)).isFalse();
        assertThat(policy.admitBatch(1, 1, 1000 * MILLISECOND)).isTrue();
    }

    @Test
    void refusesBatchesForOneSecondAfterSlowOne() {
        policy.recordBatch(0, 11 * MILLISECOND);

        assertThat(policy.admitBatch(1, 0, 1010 * MILLISECOND)).isFalse();
        assertThat(policy.admitBatch(1, 0, 1011 * MILLISECOND)).isTrue();
    }

    @Test
    void limitsReadsToThirdOfTime() {
        int admittedCount = 0;
        for (long nowNanos = 0; nowNanos < 3000 * MILLISECOND; nowNanos += MILLISECOND) {
            if (policy.admitBatch(1, 0, nowNanos)) {
                policy.recordBatch(nowNanos, nowNanos + MILLISECOND);
                admittedCount++;
            }
        }

        assertThat(admittedCount).isBetween(1000, 1010);
    }
}
