package io.keylane.coordinator.leader;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.PhaseDuration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The time between two checkpoints of one job. A result waits for up to one interval and then for the phases, and each
 * checkpoint has a fixed CPU cost. So an adaptive interval is what the recent phases leave of a latency budget
 * (journal/production-conditions.md).
 */
final class CheckpointInterval {
    /** Of a p99 of 250 ms, the rest is for the input's way through the source, and for the slowest checkpoints. */
    private static final long BUDGET_NANOS = Duration.ofMillis(155).toNanos();

    private static final long MIN_NANOS = Duration.ofMillis(30).toNanos();
    private static final long MAX_NANOS = Duration.ofMillis(100).toNanos();

    /** Longer phases indicate an overload or a slow sink, which more checkpoints would make worse. */
    private static final long OVERLOAD_NANOS = Duration.ofMillis(250).toNanos();

    private static final int SAMPLE_COUNT = 100;

    private final CoordinatorSettings.Checkpoints settings;
    private final ArrayDeque<Long> recentNanos = new ArrayDeque<>();
    private long intervalNanos;

    CheckpointInterval(CoordinatorSettings.Checkpoints settings) {
        this.settings = settings;
        this.intervalNanos = settings.interval().toNanos();
    }

    long getNanos() {
        return intervalNanos;
    }

    void recordCheckpoint(List<PhaseDuration> phases) {
        if (!settings.isIntervalAdaptive()) {
            return;
        }
        recentNanos.addLast(
                1000 * phases.stream().mapToLong(PhaseDuration::durationMicros).sum());
        if (recentNanos.size() > SAMPLE_COUNT) {
            recentNanos.removeFirst();
        }
        long[] sorted = recentNanos.stream().mapToLong(Long::longValue).sorted().toArray();
        long p90Nanos = sorted[sorted.length * 9 / 10];
        intervalNanos = sorted[sorted.length / 2] > OVERLOAD_NANOS
                ? settings.interval().toNanos()
                : Math.max(MIN_NANOS, Math.min(MAX_NANOS, BUDGET_NANOS - p90Nanos));
    }
}
