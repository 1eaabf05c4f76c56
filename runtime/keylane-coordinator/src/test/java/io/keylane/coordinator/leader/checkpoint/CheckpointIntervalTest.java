package io.keylane.coordinator.leader.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings.Checkpoints;
import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CheckpointIntervalTest {
    private CheckpointInterval interval = new CheckpointInterval(
            new Checkpoints(Duration.ofMillis(50), Duration.ofSeconds(5), 8, true, CheckpointMode.AUTO));

    @ParameterizedTest
    @CsvSource({"10, 100", "100, 80", "150, 30", "400, 30"})
    void followsRecentPhases(long phaseMillis, long expectedIntervalMillis) {
        recordCheckpoints(2000, 140);
        recordCheckpoints(2000, phaseMillis);

        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(expectedIntervalMillis);
    }

    @ParameterizedTest
    @CsvSource({"9, 80", "10, 30"})
    void shortensIntervalOnceOnePercentOfCheckpointsIsSlow(int slowCount, long expectedIntervalMillis) {
        recordCheckpoints(2000, 100);
        recordCheckpoints(slowCount, 2000);
        recordCheckpoints(100, 100);

        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(expectedIntervalMillis);
    }

    @Test
    void usesLongestIntervalOnlyDuringBacklog() {
        recordCheckpoints(2000, 150);

        interval.recordCheckpoint(List.of(), true);
        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(100);

        // After 20 checkpoints, the interval rises from its former value by 0.5 ms per checkpoint.
        recordCheckpoints(20, 2000);
        recordCheckpoints(80, 100);
        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(70);
    }

    /** The input takes 70% of the CPU time, and each checkpoint 20 ms, so the job keeps up from an interval of 67 ms. */
    @KnownIssue("known4-19: the interval returns to 30 ms as soon as the lag is below that of a backlog.")
    @Test
    void failsToCatchUpIfOnlyLongIntervalLeavesEnoughCpuTime() {
        recordCheckpoints(2000, 150);
        long lagMillis = 0;
        for (int index = 0; index < 5000; index++) {
            long intervalMillis = Duration.ofNanos(interval.getNanos()).toMillis();
            lagMillis = Math.max(0, lagMillis + 20 - intervalMillis * 3 / 10);
            var drain = new PhaseDuration(CheckpointPhase.DRAIN, Math.min(lagMillis + 20, 300) * 1000, "worker");
            interval.recordCheckpoint(List.of(drain), lagMillis > 2000);
        }

        long finalLagMillis = lagMillis;
        assertThatThrownBy(() -> assertThat(finalLagMillis).isLessThan(1000)).isInstanceOf(AssertionError.class);
    }

    @Test
    void keepsConfiguredInterval() {
        interval = new CheckpointInterval(new Checkpoints(Duration.ofSeconds(1), Duration.ofSeconds(5), 8));

        recordCheckpoints(100, 100);

        assertThat(Duration.ofNanos(interval.getNanos())).hasSeconds(1);
    }

    private void recordCheckpoints(int count, long phaseMillis) {
        for (int index = 0; index < count; index++) {
            interval.recordCheckpoint(
                    List.of(
                            new PhaseDuration(CheckpointPhase.DRAIN, phaseMillis * 400, "worker"),
                            new PhaseDuration(CheckpointPhase.PUBLICATION, phaseMillis * 600, "worker")),
                    false);
        }
    }
}
