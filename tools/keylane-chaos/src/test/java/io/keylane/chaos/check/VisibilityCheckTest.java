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

        var ledger = new CheckpointLedger(violations);
        ledger.pollHistory(after -> completed);

        new VisibilityCheck(ledger, 0, violations).checkScore(offset, visibleEpochMillis);

        assertThat(violations.getCount(Promise.P3)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest(name = "visible {0} ms after the first listing")
    @CsvSource({"-60000, 1", "60000, 0"})
    void reportsScoreOfLaneThatListingHasOmitted(long delayMillis, long expectedViolationCount) {
        Violations violations = new Violations(example -> {});
        var ledger = new CheckpointLedger(violations);
        CheckpointSummary first = createCompleted(1, 1, 10, Long.MAX_VALUE, true);
        ledger.pollHistory(after -> List.of(first));
        ledger.pollHistory(after -> List.of(first, createCompleted(1, 2, 20, Long.MAX_VALUE, true)));

        new VisibilityCheck(ledger, 0, violations).checkScore(15, System.currentTimeMillis() + delayMillis);

        assertThat(violations.getCount(Promise.P3)).isEqualTo(expectedViolationCount);
    }
}
