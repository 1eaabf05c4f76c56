package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.time.Duration;
import java.util.List;

/**
 * Names the {@link EpochKind#CUT}s of one attempt, one at a time. No record passes a pending cut, so one is exactly at the cut if all lanes make it.
 * Nothing depends on that for safety, so a new leader need not know of it.
 *
 * <p>Thread ownership: the main loop.
 */
final class CutPlanner {
    /** A cut must be beyond the epochs that lanes close in this time, because the leader knows their epochs only from reports. */
    private static final Duration LEAD = Duration.ofMillis(150);

    /** How long a lane waits for the others. It doubles with each missed cut, as {@link #LEAD} does. */
    private static final Duration LANE_TIMEOUT = Duration.ofMillis(400);

    /** How long the records wait for a lane that has not acknowledged the cut. */
    private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(3);

    /** A lane that misses this many is slow, and only a job-wide epoch waits for it. */
    private static final int MAX_MISSED_COUNT = 3;

    private final LeaderContext context;
    private final List<WorkerProgress> lanes;
    private boolean isNeeded;
    private long cutEpoch;
    private long startNanos;
    private int missedCount;

    CutPlanner(LeaderContext context, List<WorkerProgress> lanes) {
        this.context = context;
        this.lanes = lanes;
    }

    /** Returns the pending cut, or 0. */
    long getCutEpoch() {
        return cutEpoch;
    }

    long getTimeoutNanos() {
        return LANE_TIMEOUT.toNanos() << missedCount;
    }

    boolean canTryCut() {
        return missedCount < MAX_MISSED_COUNT;
    }

    boolean isAcknowledged() {
        return cutEpoch > 0 && lanes.stream().allMatch(this::hasMadeCut);
    }

    /** Ends the pending cut if it is recorded, missed, or no longer needed. */
    void updateOutcome(JobRecord job, boolean needsCut) {
        isNeeded = needsCut;
        if (!isNeeded) {
            cutEpoch = 0;
            missedCount = 0;
        } else if (cutEpoch > 0
                && job.getCompleted().epoch() == cutEpoch
                && job.recoveryPoint().isAligned()) {
            cutEpoch = 0;
            missedCount = 0;
        } else if (cutEpoch > 0 && isMissed(job)) {
            cutEpoch = 0;
            missedCount++;
        }
    }

    /** Names the next cut, if one is needed and none is pending. The lanes must then catch up with it. */
    void startCut(long triggeredEpoch, long epochLimit, long intervalNanos) {
        if (isNeeded && cutEpoch == 0 && canTryCut()) {
            long leadCount = 1 + (LEAD.toNanos() << missedCount) / intervalNanos;
            long epoch = Math.min(epochLimit, triggeredEpoch + leadCount + 2);
            if (epoch < triggeredEpoch + 2) {
                missedCount = MAX_MISSED_COUNT;
            } else {
                cutEpoch = epoch;
                startNanos = context.clock.getNanos();
            }
        }
    }

    void cancelCut() {
        cutEpoch = 0;
    }

    private boolean isMissed(JobRecord job) {
        return job.decidedEpoch() >= cutEpoch
                || lanes.stream().anyMatch(lane -> lane.acknowledgedEpoch >= cutEpoch && !hasMadeCut(lane))
                || context.clock.hasElapsed(startNanos, RECORD_TIMEOUT);
    }

    private boolean hasMadeCut(WorkerProgress lane) {
        EpochAcknowledgment acknowledgment = lane.acknowledgments.get(cutEpoch);
        return acknowledgment != null && acknowledgment.kind() == EpochKind.CUT;
    }
}
