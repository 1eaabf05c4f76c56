package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadLayoutTest {
    private final ThreadLayout layout = new ThreadLayout(6, 3);

    @Test
    void isolatesHotSlotInNextAttemptAndReturnsToRotationAfterIt() {
        long[] hotLoads = {100, 1000, 100, 100, 100, 100};
        layout.updatePlan(hotLoads);
        layout.updatePlan(hotLoads);
        assertThat(layout.hasBetterPlan()).isTrue();
        assertThat(countTasksOnThreadOf(1)).isEqualTo(2);

        layout.startAttempt();
        layout.updatePlan(hotLoads);
        assertThat(layout.hasBetterPlan()).isFalse();
        assertThat(countTasksOnThreadOf(1)).isEqualTo(1);

        layout.updatePlan(new long[] {200, 1100, 200, 200, 200, 200});
        layout.startAttempt();
        assertThat(countTasksOnThreadOf(1)).isEqualTo(2);
    }

    @Test
    void keepsRotationForUnevenLoadWithoutHotSlot() {
        layout.updatePlan(new long[] {200, 100, 100, 200, 100, 100});

        assertThat(layout.hasBetterPlan()).isFalse();
    }

    private int countTasksOnThreadOf(int slotIndex) {
        return layout.countThreadTasks(layout.getThreadIndex(slotIndex), 6);
    }
}
