package io.keylane.coordinator.leader.seal;

import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.LaneCommitState;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.message.SealMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link LaneRecovery} for each lane of a job whose seal has started, and combines the results. Nothing here is replicated: only the
 * {@link Change.FinishSeal} that Raft commits decides, so each leader may start again.
 *
 * <p>Thread ownership: the main loop.
 */
public final class AttemptSeal {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);
    private static final Duration FIRST_ROUND_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_DOUBLING_COUNT = 3;

    private final LeaderContext context;
    private final StorageRegistry storage;
    private final List<LaneRecovery> lanes = new ArrayList<>();

    /** Those of the job for which {@code lanes} run. */
    private int attempt;

    private int placementVersion;

    private long startNanos;
    private long roundStartNanos;
    private long requestNanos;
    private int doublingCount;

    public AttemptSeal(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
    }

    /** Sends the requests that are due. Must follow each change of {@code job}. */
    public void update(JobRecord job) {
        long nowNanos = context.clock.getNanos();
        if (!job.isInPhase(LaneCommitState.Phase.SEALING) || job.lifecycle() instanceof Lifecycle.LogLost) {
            lanes.clear();
        } else if (!isCurrent(job)) {
            startNanos = lanes.isEmpty() ? nowNanos : startNanos;
            attempt = job.attempt().number();
            placementVersion = job.placement().version();
            doublingCount = 0;
            lanes.clear();
            startRounds(job);
        } else if (context.clock.hasElapsed(roundStartNanos, FIRST_ROUND_TIMEOUT.multipliedBy(1L << doublingCount))) {
            doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
            startRounds(job);
        } else if (context.clock.hasElapsed(requestNanos, REQUEST_INTERVAL)) {
            requestNanos = nowNanos;
            lanes.forEach(LaneRecovery::sendRequests);
        }
    }

    /** Returns whether {@code response} was the last one that the seal has lacked. */
    public boolean handleResponse(String nodeName, SealMessage response) {
        for (LaneRecovery lane : lanes) {
            if (lane.requestId == response.requestId() && !lane.isFinished()) {
                lane.handleResponse(nodeName, response);
                return lane.isFinished() && areLanesFinished();
            }
        }
        return false;
    }

    /** Returns the result, or null while it is unknown. */
    public Change.@Nullable FinishSeal planFinish(JobRecord job, CheckpointTracker tracker) {
        if (!isCurrent(job) || !areLanesFinished() || lowerUncoveredLanes()) {
            return null;
        }
        List<EpochAcknowledgment> acknowledgments = new ArrayList<>();
        List<StreamPosition> streams = new ArrayList<>();
        for (int index = 0; index < lanes.size(); index++) {
            CommitRecord record = lanes.get(index).findCommitRecord();
            acknowledgments.add(
                    record == null
                            ? RecordedLanes.rebuildAcknowledgment(job, index)
                            : record.acknowledgment()
                                    .withPlacementVersion(job.recoveryPoint().placementVersion()));
            streams.add(job.recoveryPoint()
                    .streams()
                    .get(index)
                    .mergePosition(tracker.getWorkers().get(index).getStream())
                    .mergePosition(new StreamPosition(0, record == null ? 0 : record.lastOutputEpoch())));
        }
        boolean hasNewEpoch = lanes.stream().anyMatch(lane -> lane.findCommitRecord() != null);
        return new Change.FinishSeal(hasNewEpoch ? tracker.createSealCompletion(job, acknowledgments, streams) : null);
    }

    /** Returns whether the seal has been running for {@code duration}. */
    public boolean hasWaited(Duration duration) {
        return !lanes.isEmpty() && context.clock.hasElapsed(startNanos, duration);
    }

    public String describeWait() {
        return lanes.stream()
                .filter(lane -> !lane.isFinished())
                .findFirst()
                .map(LaneRecovery::describeWait)
                .orElse("the commit of its result");
    }

    private boolean isCurrent(JobRecord job) {
        return !lanes.isEmpty()
                && job.isInPhase(LaneCommitState.Phase.SEALING)
                && attempt == job.attempt().number()
                && placementVersion == job.placement().version();
    }

    private boolean areLanesFinished() {
        return lanes.stream().allMatch(LaneRecovery::isFinished);
    }

    /** Starts a new round for each lane that has not finished one. */
    private void startRounds(JobRecord job) {
        roundStartNanos = context.clock.getNanos();
        requestNanos = roundStartNanos;
        int[] keyGroupWorkers = job.attempt().computeKeyGroupWorkers();
        List<int[]> lowestShards = job.attempt().listLowestShards();
        for (int index = 0; index < lowestShards.size(); index++) {
            if (index < lanes.size() && lanes.get(index).isFinished()) {
                continue;
            }
            int laneIndex = index;
            int[] shards = IntStream.range(0, keyGroupWorkers.length)
                    .filter(shard -> keyGroupWorkers[shard] == laneIndex)
                    .toArray();
            var lane = new LaneRecovery(
                    context, job, shards, lowestShards.get(index)[0], job.getWorkerEpoch(index), storage::isAbandoned);
            if (index < lanes.size()) {
                lanes.set(index, lane);
            } else {
                lanes.add(lane);
            }
            lane.sendRequests();
        }
    }

    /**
     * A lane admits only committed records, so its cursors can exceed a sender's result only if two replicas have lost that commit. Returns
     * whether such a lane looks for an earlier epoch.
     */
    private boolean lowerUncoveredLanes() {
        long[] epochs = lanes.stream().mapToLong(LaneRecovery::getEpoch).toArray();
        for (LaneRecovery lane : lanes) {
            CommitRecord record = lane.findCommitRecord();
            if (record != null
                    && IntStream.range(0, epochs.length)
                            .anyMatch(sender ->
                                    record.acknowledgment().toWorkerEpoch().getCursor(sender) > epochs[sender])) {
                lane.selectCandidate(lane.getEpoch() - 1);
                return !lane.isFinished() || lowerUncoveredLanes();
            }
        }
        return false;
    }
}
