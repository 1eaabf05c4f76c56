package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.leader.context.ObservedClock;
import io.keylane.coordinator.state.JobRecord;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Decides whether the checkpoints or the output of a job have recently been late. */
public final class OutputDelay {
    private static final Duration MAX_COMPLETION_TIME = Duration.ofMillis(250);

    /** Workers report visible output with a delay of their own. */
    private static final Duration MAX_PUBLICATION_TIME = Duration.ofMillis(1500);

    /** A lane reports its own commits only with its heartbeats. */
    private static final Duration LANE_REPORT_INTERVAL = Duration.ofMillis(100);

    private static final Duration MEMORY = Duration.ofSeconds(1);

    private final ObservedClock clock;
    private final NavigableMap<Long, Long> triggerNanosByEpoch = new TreeMap<>();
    private int attempt;
    private long delayDeadlineNanos;

    public OutputDelay(ObservedClock clock) {
        this.clock = clock;
    }

    public void recordProgress(JobRecord job, CheckpointTracker tracker) {
        if (attempt != tracker.getAttempt()) {
            attempt = tracker.getAttempt();
            triggerNanosByEpoch.clear();
        }
        // Until all workers have reported, the next epoch is due but not triggered.
        triggerNanosByEpoch.putIfAbsent(
                tracker.getTriggeredEpoch() + (tracker.haveAllReported() ? 0 : 1), clock.getNanos());
        long visibleEpoch = tracker.getVisibleEpoch(job);
        triggerNanosByEpoch.headMap(visibleEpoch, true).clear();
        if (isNextEpochLate(
                        tracker.getLowestCommittedEpoch(job),
                        MAX_COMPLETION_TIME.plus(job.permitsLaneCommits() ? LANE_REPORT_INTERVAL : Duration.ZERO))
                || isNextEpochLate(visibleEpoch, MAX_PUBLICATION_TIME)) {
            delayDeadlineNanos = clock.getNanos() + MEMORY.toNanos();
        }
    }

    public boolean isDelayed() {
        return clock.getNanos() < delayDeadlineNanos;
    }

    private boolean isNextEpochLate(long finishedEpoch, Duration limit) {
        Map.Entry<Long, Long> next = triggerNanosByEpoch.higherEntry(finishedEpoch);
        return next != null && clock.hasElapsed(next.getValue(), limit);
    }
}
