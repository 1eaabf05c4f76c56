package io.keylane.engine.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ReclaimProgress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperatorWatermarksTest {
    private static final long START_MILLIS = 1_000_000_000_000L;
    private static final long JUMP_MILLIS = Duration.ofDays(30).toMillis();
    private static final int[] OWNERS = {0};

    private EventTimeState state = EventTimeState.INITIAL;
    private OperatorWatermarks watermarks = startAttempt(Long.MIN_VALUE);

    @Test
    void holdsLimitBeforeJumpInFirstEpochOfNewJob() {
        watermarks.raiseExpiryLimit(START_MILLIS);

        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS)).isEqualTo(START_MILLIS);
    }

    @Test
    void holdsLimitBeforeWrongFirstWatermarkOfNewJob() {
        watermarks.recordEntryTime(START_MILLIS);
        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS)).isLessThanOrEqualTo(START_MILLIS);

        watermarks = startAttempt(START_MILLIS + JUMP_MILLIS + 100);
        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS + 100)).isLessThanOrEqualTo(START_MILLIS);

        long confirmingMillis = START_MILLIS + JUMP_MILLIS + ReclaimProgress.MAX_DELAY.toMillis();
        completeEpochsFrom(confirmingMillis);
        assertThat(completeEpochsFrom(confirmingMillis + ReclaimProgress.MAX_DELAY.toMillis()))
                .isGreaterThanOrEqualTo(confirmingMillis);
    }

    @Test
    void lowersLimitIfValidRecordsFollowConfirmedFirstWatermark() {
        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS)).isGreaterThan(START_MILLIS + JUMP_MILLIS);

        watermarks.recordEntryTime(START_MILLIS);

        assertThat(watermarks.advanceReclaimLimit(0)).isEqualTo(START_MILLIS);
        assertThat(watermarks.advanceReclaimLimit(ReclaimProgress.MAX_DELAY.toNanos()))
                .isGreaterThan(START_MILLIS + JUMP_MILLIS);
    }

    @Test
    void keepsEntryTimeOfOtherTaskAndOfAttemptWithoutWatermark() {
        OperatorWatermarks otherTask = startAttempt(Long.MIN_VALUE);
        otherTask.recordEntryTime(START_MILLIS);
        state = new EventTimeState(
                List.of(),
                Long.MIN_VALUE,
                ReclaimProgress.selectLater(otherTask.getReclaimProgress(), watermarks.getReclaimProgress()));

        watermarks = startAttempt(Long.MIN_VALUE);

        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS)).isEqualTo(START_MILLIS);
    }

    @Test
    void reclaimsSoonAfterValidFirstWatermark() {
        watermarks.recordEntryTime(START_MILLIS - 50);

        assertThat(completeEpochsFrom(START_MILLIS)).isEqualTo(START_MILLIS + 99);
    }

    @Test
    void holdsLimitBeforeWrongFirstWatermarkOfAddedOperator() {
        completeEpochsFrom(START_MILLIS + 2 * JUMP_MILLIS);
        addOperator(START_MILLIS + 2 * JUMP_MILLIS + 100);
        watermarks.recordEntryTime(START_MILLIS);

        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS)).isEqualTo(START_MILLIS);
    }

    @Test
    void holdsLimitBeforeJumpAfterAddedOperator() {
        long limit = completeEpochsFrom(START_MILLIS);
        completeEpochsFrom(START_MILLIS + JUMP_MILLIS);

        addOperator(START_MILLIS + JUMP_MILLIS + 100);

        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS + 100)).isBetween(limit, START_MILLIS + 100);
    }

    @Test
    void holdsLimitBeforeJumpAfterAddedOperatorWithoutStoredProgress() {
        state = new EventTimeState(List.of(), START_MILLIS);

        addOperator(START_MILLIS);

        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS)).isEqualTo(START_MILLIS);
    }

    @Test
    void confirmsWatermarkOfAddedOperatorThatCatchesUp() {
        completeEpochsFrom(START_MILLIS + 2 * JUMP_MILLIS);
        addOperator(START_MILLIS + 2 * JUMP_MILLIS + 100);
        assertThat(completeEpochsFrom(START_MILLIS)).isEqualTo(START_MILLIS + 99);

        watermarks = startAttempt(START_MILLIS + 100);

        assertThat(completeEpochsFrom(START_MILLIS + JUMP_MILLIS)).isEqualTo(START_MILLIS + 100);
    }

    private OperatorWatermarks startAttempt(long keyGroupWatermark) {
        return new OperatorWatermarks(0, OWNERS, new long[] {keyGroupWatermark}, state);
    }

    private void addOperator(long keyGroupWatermark) {
        state = state.keepWatermarks(List.of("existing"), new long[] {keyGroupWatermark});
        watermarks = startAttempt(Long.MIN_VALUE);
    }

    /** Advances the watermark from {@code firstWatermark} by 100 steps of 1 ms, and returns the reclamation limit. */
    private long completeEpochsFrom(long firstWatermark) {
        for (long watermark = firstWatermark; watermark <= firstWatermark + 100; watermark++) {
            watermarks.raiseExpiryLimit(watermark);
            watermarks.advanceReclaimLimit(0);
            var summary = new EpochSummary(List.of(), watermark, List.of(), watermarks.getReclaimProgress(), null);
            state = state.advanceTo(summary, OWNERS, new long[] {watermark});
        }
        return watermarks.advanceReclaimLimit(0);
    }
}
