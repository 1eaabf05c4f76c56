package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.PhaseDuration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The time between two checkpoints of one job. A result waits for up to one interval and then for the phases, and each
 * checkpoint has a fixed CPU cost. So an adaptive interval is what the slowest recent checkpoints leave of a latency
 * budget (journal/production-conditions.md).
 */
public final class CheckpointInterval {
    /** Together with the longest interval, this is the target of 250 ms. */
    private static final long TAIL_BUDGET_NANOS = Duration.ofMillis(150).toNanos();

    /** A long tail also varies more, so the interval shrinks by twice the excess. */
    private static final int EXCESS_FACTOR = 2;

    private static final long MIN_NANOS = Duration.ofMillis(30).toNanos();
    static final long MAX_NANOS = Duration.ofMillis(100).toNanos();

    /** At least 30 s, so that periodic bursts of timers are always among the samples. */
    private static final int SAMPLE_COUNT = 1000;

    /** Limits the change per checkpoint. The phases grow with the interval, so larger steps oscillate. */
    private static final long MAX_INCREASE_NANOS = 100_000;

    private static final long MAX_DECREASE_NANOS = 500_000;

    /** The checkpoints that follow a backlog still carry its last second, and are no samples. */
    private static final int SETTLING_CHECKPOINT_COUNT = 20;
    /** With fewer samples than this, the 99th percentile would be a single stall. The interval then also rises as fast as it falls. */
    private static final int MIN_SAMPLE_COUNT = 300;

    private final CoordinatorSettings.Checkpoints settings;
    private final ArrayDeque<Long> recentNanos = new ArrayDeque<>();
    private long intervalNanos;
    private boolean hasSourceBacklog;
    private int settlingCount;

    public CheckpointInterval(CoordinatorSettings.Checkpoints settings) {
        this.settings = settings;
        this.intervalNanos = settings.interval().toNanos();
    }

    public long getNanos() {
        // With a backlog, the latency depends on the throughput alone.
        return hasSourceBacklog ? MAX_NANOS : intervalNanos;
    }

    public void recordCheckpoint(List<PhaseDuration> phases, boolean hasSourceBacklog) {
        if (!settings.isIntervalAdaptive()) {
            return;
        }
        this.hasSourceBacklog = hasSourceBacklog;
        if (hasSourceBacklog) {
            recentNanos.clear();
            settlingCount = SETTLING_CHECKPOINT_COUNT;
            return;
        } else if (settlingCount > 0) {
            settlingCount--;
            return;
        }
        recentNanos.addLast(estimateLatencyNanos(phases));
        if (recentNanos.size() > SAMPLE_COUNT) {
            recentNanos.removeFirst();
        }
        long[] sorted = recentNanos.stream().mapToLong(Long::longValue).sorted().toArray();
        long p99Nanos = sorted[Math.max(0, sorted.length - Math.max(MIN_SAMPLE_COUNT, sorted.length) / 100)];
        long targetNanos = Math.max(MIN_NANOS, MAX_NANOS - EXCESS_FACTOR * Math.max(0, p99Nanos - TAIL_BUDGET_NANOS));
        long maxIncreaseNanos = sorted.length < MIN_SAMPLE_COUNT ? MAX_DECREASE_NANOS : MAX_INCREASE_NANOS;
        intervalNanos += Math.max(-MAX_DECREASE_NANOS, Math.min(maxIncreaseNanos, targetNanos - intervalNanos));
    }

    /** Publication counts twice: the input's path to the worker is not measured, and resembles the output's. */
    private static long estimateLatencyNanos(List<PhaseDuration> phases) {
        return phases.stream()
                .mapToLong(
                        phase -> phase.durationMicros() * (phase.phase() == CheckpointPhase.PUBLICATION ? 2000 : 1000))
                .sum();
    }
}
