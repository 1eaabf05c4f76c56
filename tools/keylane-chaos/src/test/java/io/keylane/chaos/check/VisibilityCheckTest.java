package io.keylane.chaos.check;

import static io.keylane.chaos.check.Checkpoints.createCompleted;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.CheckpointSummary;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VisibilityCheckTest {
    @ParameterizedTest(name = "offset={0} visible at {1}")
    @CsvSource({"9, 1000, 0", "9, 999, 1", "10, 1999, 1", "10, 2000, 0", "19, 2500, 0", "20, 9000, 1"})
    void reportsScoreBeforeOrWithoutItsCheckpoint(long offset, long visibleEpochMillis, long expectedViolationCount) {
        Violations violations = new Violations(example -> {});
        List<CheckpointSummary> completed = List.of(createCompleted(1, 1, 10, 1000), createCompleted(2, 2, 20, 2000));

        new VisibilityCheck(completed, 0, violations).checkScore(offset, visibleEpochMillis);

        assertThat(violations.getCount(Promise.P3)).isEqualTo(expectedViolationCount);
    }
}
