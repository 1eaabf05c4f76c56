package io.keylane.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadSlotsTest {
    @Test
    void followsRecentReadsPerRecord() {
        ReadSlots slots = new ReadSlots(30_000);

        assertThat(slots.updateRecordLimit(1000, 0)).isEqualTo(Long.MAX_VALUE);
        assertThat(slots.updateRecordLimit(100_000, 1_500_000)).isBetween(2000L, 2100L);
        assertThat(slots.updateRecordLimit(100_000, 1_500_000)).isGreaterThan(30_000);
    }
}
