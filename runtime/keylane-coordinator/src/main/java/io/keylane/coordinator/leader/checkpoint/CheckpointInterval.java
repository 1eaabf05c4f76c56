package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.PhaseDuration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The time between two checkpoints of one job. A result waits for up to one interval and then for the phases, and each
 * checkpoint has a fixed CPU cost. So an adaptive interval is what the slowest recent checkpoints leave of a latency
 * budget (journal/production-conditions.md). Those of a single period count only while they occur: afterwards, a shorter
 * interval would just cost CPU time (journal/fixed-costs.md).
 */
public final class CheckpointInterval {
    /** Together with the longest interval, this is the target of 250 ms. */
    private static final long TAIL_BUDGET_NANOS = Duration.ofMillis(150).toNanos();

    /** A long tail also varies more, so the interval shrinks by twice the excess. */
    private static final int EXCESS_FACTOR = 2;

    private static final long MIN_NANOS = Duration.ofMillis(30).toNanos();
    static final long MAX_NANOS = Duration.ofMillis(100).toNanos();

    /** Each period contains a burst of timers that recurs every 10 s. */
    private static final long PERIOD_NANOS = Duration.ofSeconds(12).toNanos();

    /** Limits the change per checkpoint. The phases grow with the interval, so larger steps oscillate. */
    private static final long MAX_INCREASE_NANOS = 100_000;

    private static final long MAX_DECREASE_NANOS = 500_000;

    /** The checkpoints that follow a backlog still carry its last second, and are no samples. */
    private static final int SETTLING_CHECKPOINT_COUNT = 20;
    /** In this many periods after the start or a backlog, the interval rises as fast as it falls. */
    private static final int INITIAL_PERIOD_COUNT = 2;

    private final CoordinatorSettings.Checkpoints settings;

    /** The latencies in the open period, in ascending order. */
    private final List<Long> sortedLatencyNanos = new ArrayList<>();

    /** The 99th percentiles of the last two closed periods, or 0. */
    private final long[] closedTailNanos = new long[2];

    private long closedPeriodCount;
    private long periodElapsedNanos;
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
            startPeriod();
            Arrays.fill(closedTailNanos, 0);
            closedPeriodCount = 0;
            settlingCount = SETTLING_CHECKPOINT_COUNT;
            return;
        } else if (settlingCount > 0) {
            settlingCount--;
            return;
        }
        adaptInterval(estimateLatencyNanos(phases));
    }

    private void adaptInterval(long latencyNanos) {
        int index = Collections.binarySearch(sortedLatencyNanos, latencyNanos);
        sortedLatencyNanos.add(index < 0 ? -index - 1 : index, latencyNanos);
        int sampleCount = sortedLatencyNanos.size();
        long openTailNanos = sortedLatencyNanos.get(sampleCount - Math.max(1, sampleCount / 100));
        long[] tailNanos = {closedTailNanos[0], closedTailNanos[1], openTailNanos};
        Arrays.sort(tailNanos);
        long recurringTailNanos = tailNanos[1];

        long changeNanos = computeTargetNanos(Math.max(recurringTailNanos, latencyNanos)) - intervalNanos;
        long maxIncreaseNanos = closedPeriodCount < INITIAL_PERIOD_COUNT ? MAX_DECREASE_NANOS : MAX_INCREASE_NANOS;
        if (closedPeriodCount == 0) {
            // Whether this period's tail recurs is unknown, so it only prevents an increase.
            changeNanos = Math.min(changeNanos, Math.max(0, computeTargetNanos(openTailNanos) - intervalNanos));
        }
        intervalNanos += Math.max(-MAX_DECREASE_NANOS, Math.min(maxIncreaseNanos, changeNanos));

        periodElapsedNanos += intervalNanos;
        if (periodElapsedNanos >= PERIOD_NANOS) {
            closedTailNanos[(int) (closedPeriodCount++ % closedTailNanos.length)] = openTailNanos;
            startPeriod();
        }
    }

    private void startPeriod() {
        sortedLatencyNanos.clear();
        periodElapsedNanos = 0;
    }

    private static long computeTargetNanos(long tailNanos) {
        return Math.max(MIN_NANOS, MAX_NANOS - EXCESS_FACTOR * Math.max(0, tailNanos - TAIL_BUDGET_NANOS));
    }

    /** Publication counts twice: the input's path to the worker is not measured, and resembles the output's. */
    private static long estimateLatencyNanos(List<PhaseDuration> phases) {
        return phases.stream()
                .mapToLong(
                        phase -> phase.durationMicros() * (phase.phase() == CheckpointPhase.PUBLICATION ? 2000 : 1000))
                .sum();
    }
}
