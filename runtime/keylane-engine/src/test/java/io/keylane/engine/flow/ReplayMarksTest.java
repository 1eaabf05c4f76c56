package io.keylane.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayMarksTest {
    private static final ReplayMarks.FlowId FLOW = new ReplayMarks.FlowId(0, 0);
    private static final int[] LOCAL_TASKS = {0};
    private static final int[] KEY_GROUP_OWNERS = {0, 1};
    private static final int RECORD_LIMIT = 8;

    private final ReplayMarks marks = new ReplayMarks();

    @Test
    void keepsMarkWhileOtherPartitionsAreRead() {
        marks.addMark(0, 0, 100, 0, RECORD_LIMIT);
        startAttempt();

        for (int epoch = 1; epoch <= 1000; epoch++) {
            marks.observeRecord(FLOW, 0, 1, epoch);
            marks.completeCheckpoint(epoch, 0);
        }

        assertThat(marks.isReplayed(FLOW, 0, 100)).isTrue();
        assertThat(marks.computeRecordLimit(FLOW)).isEqualTo(RECORD_LIMIT);
        marks.observeRecord(FLOW, 0, 0, 100);
        assertThat(marks.computeRecordLimit(FLOW)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void removesMarkOfKeyGroupThatAnotherWorkerOwns() {
        marks.addMark(0, 0, 100, 1, RECORD_LIMIT);
        startAttempt();

        assertThat(marks.computeRecordLimit(FLOW)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void raisesLimitOnlyAfterReplayedTimersAndRemovesItAfterBurst() {
        marks.addLimit(FLOW, RECORD_LIMIT, 0, 1000);
        startAttempt();

        observeTimers(999);
        assertThat(marks.isReplayed(FLOW, -1, -1)).isTrue();
        assertThat(marks.computeRecordLimit(FLOW)).isEqualTo(RECORD_LIMIT);
        observeTimers(1 + 320);
        assertThat(marks.isReplayed(FLOW, -1, -1)).isFalse();
        assertThat(marks.computeRecordLimit(FLOW)).isEqualTo(RECORD_LIMIT + 10);
        marks.observeExpensiveRecord(FLOW, RECORD_LIMIT);
        assertThat(marks.computeRecordLimit(FLOW)).isEqualTo(RECORD_LIMIT + 9);
        marks.completeCheckpoint(1000, 0);
        assertThat(marks.hasLimit(FLOW)).isFalse();
    }

    @Test
    void doublesUsedLimitEveryTwoSecondsUntilExpensiveRecord() {
        marks.addLimit(FLOW, RECORD_LIMIT, 0, 0);
        startAttempt();

        for (int epoch = 1; epoch <= 21; epoch++) {
            observeTimers((int) marks.computeRecordLimit(FLOW));
            marks.completeCheckpoint(epoch, TimeUnit.MILLISECONDS.toNanos(500L * epoch));
        }

        assertThat(marks.computeRecordLimit(FLOW)).isBetween(31L * RECORD_LIMIT, 33L * RECORD_LIMIT);
        marks.observeExpensiveRecord(FLOW, RECORD_LIMIT);
        assertThat(marks.computeRecordLimit(FLOW)).isLessThan(8L * RECORD_LIMIT);
    }

    @Test
    void doesNotRaiseUnusedLimitOverTime() {
        marks.addLimit(FLOW, RECORD_LIMIT, 0, 0);
        startAttempt();

        for (int epoch = 1; epoch <= 20; epoch++) {
            observeTimers(1);
            marks.completeCheckpoint(epoch, TimeUnit.SECONDS.toNanos(epoch));
        }

        assertThat(marks.computeRecordLimit(FLOW)).isEqualTo(RECORD_LIMIT);
    }

    @ParameterizedTest(name = "attempt={0}, parentEpoch={1}, hasMark={2}")
    @CsvSource({"2, 32, false, true", "2, 31, false, false", "3, 32, false, false", "2, 32, true, false"})
    void inheritsLimitOnlyFromLongDirectPredecessorWithoutMarks(
            int attempt, long parentEpoch, boolean hasMark, boolean isInherited) {
        FlowController previous = startFlow(1, 0);
        long initialBytes = previous.getLimitBytes();
        previous.recordRound(new FlowController.Round(1000, 1000, 100_000, 0, 100_000, 0), 1000);
        previous.updateLimit(0, Long.MAX_VALUE);
        if (hasMark) {
            marks.addMark(0, 0, 100, 0, RECORD_LIMIT);
        }

        FlowController next = startFlow(attempt, parentEpoch);

        assertThat(next.getLimitBytes()).isEqualTo(initialBytes + (isInherited ? 100_000 : 0));
    }

    private FlowController startFlow(int attempt, long parentEpoch) {
        marks.startAttempt(attempt, parentEpoch, 2, LOCAL_TASKS, KEY_GROUP_OWNERS, partition -> 100);
        var controller = new FlowController(10 << 20, 16 << 20, new DrainBudget(70_000_000, 0), 1000, 0);
        marks.inheritLimit(0, FLOW, controller);
        controller.updateLimit(0, Long.MAX_VALUE);
        return controller;
    }

    private void startAttempt() {
        marks.startAttempt(2, 0, 2, LOCAL_TASKS, KEY_GROUP_OWNERS, partition -> 100);
    }

    private void observeTimers(int timerCount) {
        for (int index = 0; index < timerCount; index++) {
            marks.observeRecord(FLOW, 0, -1, -1);
        }
    }
}
