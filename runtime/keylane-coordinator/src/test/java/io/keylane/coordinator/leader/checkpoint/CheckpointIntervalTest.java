package io.keylane.coordinator.leader.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings.Checkpoints;
import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.PhaseDuration;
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
    @CsvSource({"1000, 80", "100, 30"})
    void shortensIntervalWhileOnePercentOfCheckpointsIsSlow(int checkpointsPerSlowOne, long expectedIntervalMillis) {
        recordCheckpoints(2000, 100);
        for (int round = 0; round < 10; round++) {
            recordCheckpoints(1, 2000);
            recordCheckpoints(checkpointsPerSlowOne - 1, 100);
        }

        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(expectedIntervalMillis);
    }

    @Test
    void shortensIntervalOnlyDuringSingleStall() {
        recordCheckpoints(2000, 100);

        recordCheckpoints(10, 2000);
        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(75);

        recordCheckpoints(50, 100);
        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(80);
    }

    @Test
    void reachesShortestIntervalAfter100SlowCheckpoints() {
        recordCheckpoints(2000, 100);

        recordCheckpoints(100, 2000);

        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(30);
    }

    @Test
    void keepsIntervalInFirstPeriodAfterSlowCheckpoint() {
        recordCheckpoints(2, 2000);
        recordCheckpoints(200, 10);
        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(49);

        recordCheckpoints(200, 10);
        assertThat(Duration.ofNanos(interval.getNanos())).hasMillis(100);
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
