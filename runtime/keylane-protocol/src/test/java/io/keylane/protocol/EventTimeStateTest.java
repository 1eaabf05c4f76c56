package io.keylane.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EventTimeStateTest {
    @Test
    void comparesEntriesBehindLeadingPartitionFromFirstCheckpointOfThisRelease() {
        var earlierState = new EventTimeState(List.of(), 1000);
        var summary = new EpochSummary(List.of(), 5000, List.of(), ReclaimProgress.INITIAL, null);

        EventTimeState state = earlierState.advanceTo(summary, new int[] {0}, new long[] {1000});

        assertThat(earlierState.getComparisonLimit()).isEqualTo(1000);
        assertThat(state.expiryLimit()).isEqualTo(5000);
        assertThat(state.getComparisonLimit()).isEqualTo(Long.MIN_VALUE);
    }
}
