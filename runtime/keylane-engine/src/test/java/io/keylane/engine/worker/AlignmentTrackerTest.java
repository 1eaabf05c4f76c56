package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.AlignmentPlan;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AlignmentTrackerTest {
    private final AlignmentTracker tracker = new AlignmentTracker(List.of(2, 3), AlignmentPlan.NONE, Set.of());

    @Test
    void reportsFinishOnlyAfterLaterCheckpoint() {
        tracker.sampleReaders(1);
        tracker.finishAlignment();
        tracker.sampleReaders(2);

        assertThat(tracker.createReport(1).isFinished()).isFalse();
        assertThat(tracker.createReport(2).isFinished()).isTrue();
    }
}
