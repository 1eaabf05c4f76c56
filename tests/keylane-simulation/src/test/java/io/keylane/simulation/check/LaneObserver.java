package io.keylane.simulation.check;

import static io.keylane.engine.model.PromiseViolation.Promise.P2;

import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the commits of one attempt's lanes from the staged segments and their acknowledgments alone. No node may act on a later epoch, and
 * the seal must keep each of them. It shares no logic with the workers or the leader.
 */
final class LaneObserver {
    private final StagingObserver staging;
    private final List<List<Integer>> shardsByLane = new ArrayList<>();

    private final long[] committedEpochs;

    /** By version, those under which a lane may count a quorum. */
    private final NavigableMap<Integer, Placement> placements;

    private JobRecord job;

    private LaneObserver(JobRecord job, StagingObserver staging, NavigableMap<Integer, Placement> placements) {
        this.job = job;
        this.staging = staging;
        this.placements = placements;
        int[] owners = job.attempt().keyGroupOwners();

        for (AssignedWorker worker : job.attempt().workers()) {
            List<Integer> shards = Arrays.stream(worker.tasks())
                    .flatMap(task -> IntStream.range(0, owners.length).filter(shard -> owners[shard] == task))
                    .boxed()
                    .toList();

            shardsByLane.add(shards);
        }
        committedEpochs = IntStream.range(0, shardsByLane.size())
                .mapToLong(job::getWorkerEpoch)
                .toArray();
    }

    int getAttempt() {
        return job.attempt().number();
    }

    /** Returns the observer for {@code revision}, or null if Raft has all its commits. {@code previous} is that of the last revision. */
    static @Nullable LaneObserver followRevision(
            @Nullable LaneObserver previous,
            JobRecord revision,
            StagingObserver staging,
            NavigableMap<Integer, Placement> placements) {
        if (previous != null) {
            previous.recordRevision(revision);
        }
        return !revision.mayHaveUnrecordedCommits()
                ? null
                : previous == null ? new LaneObserver(revision, staging, placements) : previous;
    }

    private void recordRevision(JobRecord revision) {
        job = revision;
        for (int lane = 0; lane < committedEpochs.length; lane++) {
            long recordedEpoch = revision.recoveryPoint().getWorkerEpoch(lane);
            if (!revision.mayHaveUnrecordedCommits() && recordedEpoch < committedEpochs[lane]) {
                throw new PromiseViolation(
                        P2,
                        "lane=%d of attempt=%d has committed epoch=%d, but the recovery continues from epoch=%d",
                        lane,
                        getAttempt(),
                        committedEpochs[lane],
                        recordedEpoch);
            }
            for (long epoch = committedEpochs[lane] + 1; revision.hasSeal() && epoch <= recordedEpoch; epoch++) {
                if (staging.findKind(toCheckpoint(epoch), getFirstShard(lane)) == EpochKind.JOB_WIDE) {
                    throw new PromiseViolation(
                            P2, "The seal has adopted the JOB_WIDE epoch=%d of lane=%d", epoch, lane);
                }
            }
            committedEpochs[lane] = Math.max(committedEpochs[lane], recordedEpoch);
        }
    }

    /** Passes each segment that a lane has committed since the last call to {@code onCommit}. */
    void advanceCommits(ObjIntConsumer<CheckpointId> onCommit) {
        for (int lane = 0; lane < committedEpochs.length; lane++) {
            while (isCommittable(lane, toCheckpoint(committedEpochs[lane] + 1))) {
                CheckpointId checkpoint = toCheckpoint(++committedEpochs[lane]);
                shardsByLane.get(lane).forEach(shard -> onCommit.accept(checkpoint, shard));
            }
        }
    }

    boolean isCommitted(int lane, CheckpointId checkpoint) {
        return checkpoint.attempt() == getAttempt() && checkpoint.epoch() <= committedEpochs[lane];
    }

    /** Returns the positions of all partitions at their lanes' last commits. */
    List<SourcePosition> listPositions() {
        Map<Integer, SourcePosition> positions = new TreeMap<>();
        job.recoveryPoint().positions().forEach(position -> positions.put(position.partition(), position));
        for (int lane = 0; lane < committedEpochs.length; lane++) {
            if (committedEpochs[lane] > job.getWorkerEpoch(lane)) {
                findAcknowledgment(lane, committedEpochs[lane])
                        .positions()
                        .forEach(position -> positions.put(position.partition(), position));
            }
        }
        return List.copyOf(positions.values());
    }

    /** Returns consistent points between the recovery point and {@code target}, so that each epoch of each lane has an expected state. */
    List<RecoveryPoint> listIntermediatePoints(RecoveryPoint target) {
        List<RecoveryPoint> points = new ArrayList<>();
        long[] targetEpochs = IntStream.range(0, committedEpochs.length)
                .mapToLong(target::getWorkerEpoch)
                .toArray();
        long[] epochs = IntStream.range(0, committedEpochs.length)
                .mapToLong(job::getWorkerEpoch)
                .toArray();
        for (long[] next = advanceVector(epochs, targetEpochs);
                !Arrays.equals(next, epochs) && !Arrays.equals(next, targetEpochs);
                next = advanceVector(epochs, targetEpochs)) {
            epochs = next;
            RecoveryPoint point = createPoint(epochs);
            if (point != null) {
                points.add(point);
            }
        }
        return points;
    }

    /** Advances each lane by one epoch, unless that has admitted a later epoch of another. */
    private long[] advanceVector(long[] epochs, long[] targetEpochs) {
        long[] next = IntStream.range(0, epochs.length)
                .mapToLong(lane -> Math.min(epochs[lane] + 1, targetEpochs[lane]))
                .toArray();
        for (int round = 0; round < epochs.length; round++) {
            for (int lane = 0; lane < epochs.length; lane++) {
                EpochAcknowledgment acknowledgment = findAcknowledgment(lane, next[lane]);
                if (acknowledgment == null
                        || IntStream.range(0, epochs.length)
                                .anyMatch(
                                        sender -> acknowledgment.toWorkerEpoch().getCursor(sender) > next[sender])) {
                    next[lane] = epochs[lane];
                }
            }
        }
        return next;
    }

    /** Returns null if no lane has committed its epoch by itself, or one has no commit record. */
    private @Nullable RecoveryPoint createPoint(long[] epochs) {
        List<EpochAcknowledgment> acknowledgments = IntStream.range(0, epochs.length)
                .mapToObj(lane -> findAcknowledgment(lane, epochs[lane]))
                .toList();
        if (acknowledgments.stream().anyMatch(Objects::isNull)
                || acknowledgments.stream().allMatch(acknowledgment -> acknowledgment.kind() == EpochKind.JOB_WIDE)) {
            return null;
        }
        long[] watermarks = new long[job.attempt().getTaskCount()];
        for (int lane = 0; lane < epochs.length; lane++) {
            int[] tasks = job.attempt().workers().get(lane).tasks();
            for (int index = 0; index < tasks.length; index++) {
                watermarks[tasks[index]] = acknowledgments.get(lane).taskWatermarks()[index];
            }
        }
        var completion = new Change.CompleteCheckpoint(
                toCheckpoint(Arrays.stream(epochs).min().orElseThrow()),
                acknowledgments.stream()
                        .flatMap(acknowledgment -> acknowledgment.positions().stream())
                        .toList(),
                watermarks,
                0,
                0,
                false,
                0,
                0,
                0,
                EpochSummary.combineSummaries(acknowledgments.stream()
                        .map(EpochAcknowledgment::summary)
                        .toList()),
                List.of(),
                0,
                acknowledgments.stream().map(EpochAcknowledgment::toWorkerEpoch).toList(),
                new long[0],
                false,
                List.of(),
                List.of());
        return job.applyUpdate(completion).recoveryPoint();
    }

    private boolean isCommittable(int lane, CheckpointId checkpoint) {
        EpochKind kind = staging.findKind(checkpoint, getFirstShard(lane));
        return kind != null
                && kind != EpochKind.JOB_WIDE
                && placements.tailMap(job.recoveryPoint().placementVersion()).values().stream()
                        .anyMatch(placement -> shardsByLane.get(lane).stream()
                                .allMatch(shard -> staging.hasQuorum(checkpoint, shard, placement)));
    }

    private @Nullable EpochAcknowledgment findAcknowledgment(int lane, long epoch) {
        CommitRecord record = staging.findCommitRecord(toCheckpoint(epoch), getFirstShard(lane));
        return record == null ? null : record.acknowledgment();
    }

    private int getFirstShard(int lane) {
        return shardsByLane.get(lane).get(0);
    }

    private CheckpointId toCheckpoint(long epoch) {
        return new CheckpointId(getAttempt(), epoch);
    }
}
