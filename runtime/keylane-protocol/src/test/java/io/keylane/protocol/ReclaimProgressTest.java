package io.keylane.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReclaimProgressTest {
    private static final long START_MILLIS = 1_000_000_000_000L;
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private static ReclaimProgress advanceInSteps(ReclaimProgress start, int stepCount, long stepMillis) {
        ReclaimProgress progress = start;
        for (int step = 0; step < stepCount; step++) {
            progress = progress.advanceTo(progress.watermark() + stepMillis);
        }
        return progress;
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "59999, 1", "60000, 16", "1000000000, 16"})
    void trailsSteadyWatermarkByFewEpochsAtAnySpeed(long stepMillis, long lagStepCount) {
        ReclaimProgress progress = advanceInSteps(ReclaimProgress.INITIAL.advanceTo(START_MILLIS), 1000, stepMillis);

        assertThat((progress.watermark() - progress.limit()) / stepMillis).isBetween(lagStepCount, 2 * lagStepCount);
    }

    @Test
    void holdsLimitBeforeJumpUntilWatermarkHasAdvancedAsFarAgain() {
        for (int stepCount = 0; stepCount < 50; stepCount++) {
            ReclaimProgress before = advanceInSteps(ReclaimProgress.INITIAL.advanceTo(START_MILLIS), stepCount, 1000);

            ReclaimProgress held = advanceInSteps(before.advanceTo(before.watermark() + HOUR_MILLIS), 3599, 1000);

            assertThat(held.limit()).isLessThanOrEqualTo(before.watermark());
            assertThat(advanceInSteps(held, 17, 1000).limit()).isGreaterThan(before.watermark());
        }
    }

    @Test
    void holdsLimitBeforeFewEarlyRecordsThatAreFarApart() {
        ReclaimProgress before = advanceInSteps(ReclaimProgress.INITIAL.advanceTo(START_MILLIS), 46, 1000);

        assertThat(advanceInSteps(before, 16, 1000 * HOUR_MILLIS).limit()).isLessThanOrEqualTo(before.watermark());
    }

    @Test
    void treatsFirstStepAsJumpAfterLoweringWithoutConfirmedWatermark() {
        ReclaimProgress lowered =
                ReclaimProgress.INITIAL.advanceTo(START_MILLIS).lowerTo(START_MILLIS);

        assertThat(advanceInSteps(lowered.advanceTo(2 * START_MILLIS), 100, 1).limit())
                .isLessThan(START_MILLIS);
    }

    @Test
    void forgetsWrongCandidateWhenLowered() {
        ReclaimProgress wrong = ReclaimProgress.INITIAL.advanceTo(START_MILLIS).advanceTo(2 * START_MILLIS);

        ReclaimProgress lowered = wrong.lowerTo(START_MILLIS).advanceTo(START_MILLIS);

        assertThat(advanceInSteps(lowered, 100, 1).limit()).isBetween(START_MILLIS, START_MILLIS + 100);
    }
}
