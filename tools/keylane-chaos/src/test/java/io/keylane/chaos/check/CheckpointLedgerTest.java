package io.keylane.chaos.check;

import static io.keylane.chaos.check.Checkpoints.createCompleted;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.CheckpointSummary;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointLedgerTest {
    private static final CheckpointSummary FIRST = createCompleted(1, 1, 10, 1000);
    private static final CheckpointSummary SECOND = createCompleted(1, 2, 20, 2000);

    private final Violations violations = new Violations(example -> {});
    private final CheckpointLedger ledger = new CheckpointLedger(violations);

    @BeforeEach
    void recordTwoCheckpoints() {
        ledger.pollHistory(after -> List.of(FIRST, SECOND));
    }

    @Test
    void acceptsPrefixFromDeposedLeaderAndLongHistory() {
        ledger.pollHistory(after -> List.of(FIRST));
        List<CheckpointSummary> history = new ArrayList<>(List.of(FIRST, SECOND));
        for (int epoch = 3; epoch <= 500; epoch++) {
            history.add(createCompleted(1, epoch, epoch * 10L, epoch * 1000L));
            ledger.pollHistory(after -> history.subList(Integer.parseInt(after.substring(2)), history.size()));
        }

        assertThat(violations.getExamples()).isEmpty();
        assertThat(ledger.getCompleted()).isEqualTo(history);
    }

    @Test
    void reportsLostCheckpoint() {
        ledger.pollHistory(after -> List.of(FIRST, createCompleted(2, 2, 30, 3000)));

        assertThat(violations.getExamples())
                .singleElement()
                .asString()
                .startsWith("P2")
                .contains("the history had");
    }

    @Test
    void reportsDecreasingOffset() {
        ledger.pollHistory(after -> List.of(FIRST, SECOND, createCompleted(2, 3, 19, 3000)));

        assertThat(violations.getExamples())
                .singleElement()
                .asString()
                .startsWith("P2")
                .contains("behind its predecessor");
    }

    @ParameterizedTest
    @CsvSource({"1-2, 20, 0", "1-2, 21, 1", "1-3, 20, 1"})
    void requiresExportOfCompletedCheckpoint(String identifier, long offset, long expectedViolationCount) {
        ledger.checkExport(
                new ExportHeader(identifier, List.of(new ExportHeader.Position("payments", 0, offset)), 1, 0, 0));

        assertThat(violations.getCount(Promise.P2)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"1989, 2001, 1", "1995, 3000, 0", "1500, 1999, 0"})
    void reportsCheckpointWithinQuorumLoss(long startEpochMillis, long endEpochMillis, long expectedViolationCount) {
        ledger.checkQuorumLoss(startEpochMillis, endEpochMillis);

        assertThat(violations.getCount(Promise.P5)).isEqualTo(expectedViolationCount);
    }
}
