package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AlignmentTrackerTest {
    private final AlignmentTracker tracker = new AlignmentTracker(List.of(2, 3), 2);

    @Test
    void reportsTimestampOnlyForAllPartitionsAndAcknowledgedEpoch() {
        tracker.addReader(1, () -> 20, () -> {});
        tracker.sampleReaders(1);
        tracker.addReader(1, () -> 10, () -> {});
        tracker.sampleReaders(2);

        tracker.acknowledgeEpoch(1);
        assertThat(tracker.createReport(0).unreadTimestamp()).isEqualTo(Long.MIN_VALUE);
        tracker.acknowledgeEpoch(2);
        assertThat(tracker.createReport(0).unreadTimestamp()).isEqualTo(10);
    }

    @Test
    void reportsFinishOnlyAfterLaterCheckpoint() {
        tracker.sampleReaders(1);
        tracker.finishAlignment();
        tracker.sampleReaders(2);

        assertThat(tracker.createReport(1).isFinished()).isFalse();
        assertThat(tracker.createReport(2).isFinished()).isTrue();
    }
}
