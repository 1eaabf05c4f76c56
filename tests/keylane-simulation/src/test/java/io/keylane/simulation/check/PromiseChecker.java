package io.keylane.simulation.check;

import static io.keylane.engine.model.PromiseViolation.Promise.P2;
import static io.keylane.engine.model.PromiseViolation.Promise.P3;

import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.engine.model.InputGenerator;
import io.keylane.engine.model.InputRecord;
import io.keylane.engine.model.JobModel;
import io.keylane.engine.model.Observation;
import io.keylane.engine.model.Program;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.engine.model.StoredEntry;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.stateclient.lookup.KeyState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run as it proceeds. Each commit of a checkpoint passes the staged output of its epochs to the model, which
 * checks P1 and P4. The model's results are then the only output that may become visible (P3), and the only state that
 * a replica or an export may have at that checkpoint (P2).
 *
 * <p>An epoch that a lane commits by its quorum may be published and applied at once; see {@link LaneObserver}. The model checks it, and each
 * state that a replica has had at it, when Raft records it.
 */
public final class PromiseChecker implements SimulatedNetwork.Interceptor {
    /** Marks the exceptions that may restart the job. */
    public static final String INJECTED_FAULT_MARKER = "InjectedFault";

    private record ShardCheckpoint(int shard, CheckpointId checkpoint) {}

    private final RestartChecker restarts = new RestartChecker();
    private final Program program;
    private final InputGenerator input;
    private final StagingObserver staging = new StagingObserver();
    private final OutputChecker outputs = new OutputChecker();

    /** By shard and epoch. */
    private final Map<Integer, List<CheckpointId>> committedEpochs = new HashMap<>();

    private final Map<ShardCheckpoint, JobModel.ShardState> expectedStates = new HashMap<>();
    private final Map<List<CheckpointId>, List<SourcePosition>> positionsByShardCommits = new HashMap<>();
    private final NavigableMap<Integer, Placement> placements = new TreeMap<>();

    /** The segments that lanes have committed and Raft has not recorded, with the checks that wait for their expected state. */
    private final Map<ShardCheckpoint, List<Runnable>> unrecordedSegments = new HashMap<>();

    /** Null unless lanes may commit. */
    private @Nullable LaneObserver lanes;

    private final Map<Integer, Long> highestVisibleOffsets = new HashMap<>();
    private int adoptingSealCount;
    private CheckpointId completed = CheckpointId.INITIAL;
    private int unalignedRecoveryCount;
    private final Set<Integer> committedContinuations = new HashSet<>();
    private final Map<Integer, Runnable> erasuresByAttempt = new HashMap<>();

    /** The last epoch of the restore that has created the job, or -1. The model has no state for these epochs. */
    private long restoredEpoch = -1;

    private @Nullable JobRecord job;
    private @Nullable JobModel model;

    private final boolean isElastic;

    public PromiseChecker(Program program, InputGenerator input, boolean isElastic) {
        this.isElastic = isElastic;
        this.program = program;
        this.input = input;
    }

    @Override
    public Message interceptMessage(String senderName, String receiverName, Message message) {
        if (message instanceof StorageMessage.StageRequest request
                && hasJobId(request.client().jobId())
                && request.checkpoint().epoch() > restoredEpoch) {
            staging.recordRequest(request);
            if (request.laneCommit() != null && !request.blocks().isEmpty()) {
                checkCommitted(senderName, request.decodeSegments().get(0).shard(), request.laneCommit());
            }
        } else if (message instanceof StorageMessage.StageResponse response
                && hasJobId(response.client().jobId())
                && response.checkpoint().epoch() > restoredEpoch) {
            staging.recordResponse(senderName, response);
            advanceLaneCommits();
        } else if (message instanceof ExchangeMessage.Frame frame
                && hasJobId(frame.sender().jobId())) {
            checkAnnouncedCommit(
                    frame.sender().workerIndex(),
                    new CheckpointId(frame.sender().attempt(), frame.committedEpoch()));
        } else if (message instanceof ControlMessage.WorkerDirective directive
                && job != null
                && directive.jobInstanceId().equals(job.instanceId())) {
            restarts.recordAlignedEpoch(directive.attempt(), directive.alignedEpoch());
        }
        return message;
    }

    /** Must receive each revision of the job when it is committed. */
    public void checkRevision(JobRecord revision) {
        if (job != null && job.jobId() != revision.jobId()) {
            continueAfterRestore(revision.getCompleted());
        }
        restarts.checkRevision(revision);
        placements.put(revision.placement().version(), revision.placement());
        if (!isElastic && !revision.recoveryPoint().isAligned()) {
            throw new PromiseViolation(
                    P2, "checkpoint=%s is unaligned with checkpoint.mode=aligned", revision.getCompleted());
        }
        boolean isPartial = job != null
                && revision.recoveryPoint().epochOffset() > job.recoveryPoint().epochOffset();
        if (job != null && !revision.recoveryPoint().isAligned()) {
            unalignedRecoveryCount +=
                    revision.attempt().number() > job.attempt().number() ? 1 : 0;
            if (revision.pins().size() > job.pins().size()
                    && revision.pins().contains(revision.getCompleted())
                    && !job.pins().contains(revision.getCompleted())) {
                throw new PromiseViolation(P2, "The unaligned checkpoint=%s is pinned", revision.getCompleted());
            }
        }
        if (job != null
                && job.jobId() == revision.jobId()
                && !revision.getCompleted().equals(completed)) {
            checkRecovery(job.recoveryPoint(), revision.recoveryPoint());
        }
        if (revision.attempt().isContinuation() && revision.hasAttemptCompletedCheckpoint()) {
            committedContinuations.add(revision.attempt().number());
        }
        List<RecoveryPoint> intermediatePoints =
                lanes == null ? List.of() : lanes.listIntermediatePoints(revision.recoveryPoint());
        adoptingSealCount += lanes != null
                        && revision.hasSeal()
                        && (isPartial || !revision.getCompleted().equals(completed))
                ? 1
                : 0;
        lanes = LaneObserver.followRevision(lanes, revision, staging, placements);
        job = revision;

        if (model == null && !revision.attempt().workers().isEmpty()) {
            model = new JobModel(
                    program,
                    input,
                    revision.recoveryPoint().positions(),
                    revision.placement().getShardCount());
        }
        if (isPartial || !revision.getCompleted().equals(completed)) {
            intermediatePoints.forEach(this::checkCheckpoint);
            checkCheckpoint(revision.recoveryPoint());
        }
        advanceLaneCommits();
        if (revision.recoveryPoint().isFinished() && !(isCaughtUp() && model.isFinished())) {
            throw new PromiseViolation(P3, "The job finished early: %s", describeProgress());
        }
        if (revision.lifecycle() instanceof Lifecycle.Stopped && outputs.getUnpublishedCount() > 0) {
            throw new PromiseViolation(P3, "The job stopped with unpublishedCount=%d", outputs.getUnpublishedCount());
        }
    }

    private void advanceLaneCommits() {
        if (lanes != null) {
            lanes.advanceCommits((checkpoint, shard) -> {
                unrecordedSegments.put(new ShardCheckpoint(shard, checkpoint), new ArrayList<>());
                outputs.addCommittedOutputs(staging.getOutputs(checkpoint, shard));
            });
        }
    }

    private void checkAnnouncedCommit(int lane, CheckpointId checkpoint) {
        if (lanes != null && checkpoint.attempt() == lanes.getAttempt() && !lanes.isCommitted(lane, checkpoint)) {
            throw new PromiseViolation(P3, "lane=%d announces checkpoint=%s, which is not committed", lane, checkpoint);
        }
    }

    private void checkCommitted(String nodeName, int shard, CheckpointId checkpoint) {
        List<CheckpointId> epochs = getCommittedEpochs(shard);
        if (!unrecordedSegments.containsKey(new ShardCheckpoint(shard, checkpoint))
                && (checkpoint.epoch() >= epochs.size() || !checkpoint.equals(epochs.get((int) checkpoint.epoch())))) {
            throw new PromiseViolation(
                    P2,
                    "%s has applied or announced checkpoint=%s of shard=%d, which is not committed",
                    nodeName,
                    checkpoint,
                    shard);
        }
    }

    /** Runs {@code check} when the model has the committed segment. */
    public void runWhenRecorded(int shard, CheckpointId checkpoint, Runnable check) {
        List<Runnable> checks = unrecordedSegments.get(new ShardCheckpoint(shard, checkpoint));
        if (checks == null) {
            check.run();
        } else {
            checks.add(check);
        }
    }

    /** A replay reads no input, and the output of all earlier input is visible before the first checkpoint of an attempt. */
    private void checkRecovery(RecoveryPoint previous, RecoveryPoint next) {
        if (next.replay() != null && !listOffsets(next).equals(listOffsets(previous))) {
            throw new PromiseViolation(P2, "The replay at %s has read input", next.checkpoint());
        } else if (next.replay() == null
                && previous.replay() != null
                && (!previous.replay().isFinished()
                        || (outputs.getUnpublishedCount() > 0 && !restarts.expectsOutputRefusal()))) {
            throw new PromiseViolation(P3, "checkpoint=%s precedes the output of the replay", next.checkpoint());
        }
    }

    private static List<Long> listOffsets(RecoveryPoint point) {
        return point.positions().stream().map(SourcePosition::offset).toList();
    }

    /** Announces that a checkpoint of {@code attempt}, if it completes one, erases a key. */
    public void expectErasure(int attempt, String operator, String key) {
        erasuresByAttempt.put(attempt, () -> model.eraseKey(operator, key));
    }

    public void checkVisibleOutputs(List<Observation> observations) {
        outputs.checkVisibleOutputs(observations);
        for (Observation observation : observations) {
            // The records that a chain derives from timers have higher partitions.
            if (observation.cause() instanceof InputRecord record
                    && record.partition() < job.recoveryPoint().positions().size()) {
                highestVisibleOffsets.merge(record.partition(), record.offset(), Math::max);
            }
        }
    }

    /** Returns, by partition, the highest offset of a record that has visible output. */
    public Map<Integer, Long> getHighestVisibleOffsets() {
        return new TreeMap<>(highestVisibleOffsets);
    }

    /** Checks the entries that {@code holder} has for one shard at {@code checkpoint}. */
    public void checkShard(String holder, int shard, CheckpointId checkpoint, byte[] entries) {
        if (checkpoint.epoch() < restoredEpoch) {
            return;
        }
        checkCommitted(holder, shard, checkpoint);
        runWhenRecorded(shard, checkpoint, () -> {
            JobModel.ShardState expected = expectedStates.get(new ShardCheckpoint(shard, checkpoint));
            if (expected != null) {
                expected.checkEntries(
                        StoredEntry.decodeEntries(entries, job.catalog()),
                        holder + " at shard=" + shard + " checkpoint=" + checkpoint);
            }
        });
    }

    /** Returns the positions through which the input is committed. */
    public List<SourcePosition> listCommittedPositions() {
        return lanes == null ? job.recoveryPoint().positions() : lanes.listPositions();
    }

    /** Returns the seals that have found epochs beyond the recorded ones. */
    public int getAdoptingSealCount() {
        return adoptingSealCount;
    }

    /** Returns the latest committed revision of the job, or null before its creation. */
    public @Nullable JobRecord findJob() {
        return job;
    }

    public JobModel.ShardState getExpectedState(int shard, CheckpointId checkpoint) {
        JobModel.ShardState expected = expectedStates.get(new ShardCheckpoint(shard, checkpoint));
        if (expected == null) {
            throw new PromiseViolation(P2, "shard=%d has not completed checkpoint=%s", shard, checkpoint);
        }
        return expected;
    }

    /** Checks that a lookup's result reflects the offsets of its checkpoint, or the lower ones that it states. */
    public void checkAppliedInput(String key, KeyState state) {
        Map<Integer, Long> offsets = findAppliedOffsets(state);
        if (offsets != null) {
            model.checkAppliedOffsets(getExpectedState(state.shard(), state.getCheckpoint()), key, offsets);
        }
    }

    /** Checks that a lookup's result has all input of the earlier result whose checkpoint was its minimum. */
    public void checkMinimumInput(KeyState state, KeyState minimum) {
        Map<Integer, Long> offsets = findAppliedOffsets(state);
        Map<Integer, Long> minOffsets = findAppliedOffsets(minimum);
        if (offsets != null
                && minOffsets != null
                && minOffsets.entrySet().stream()
                        .anyMatch(entry -> offsets.getOrDefault(entry.getKey(), 0L) < entry.getValue())) {
            throw new PromiseViolation(
                    P2,
                    "A lookup with minimum=%s returned the input of offsets=%s, expected at least %s",
                    minimum.getLaneCheckpoint(),
                    offsets,
                    minOffsets);
        }
    }

    /** The model has no positions for a restore. Without its notice, a checkpoint is accepted only if the job logs no input. */
    private @Nullable Map<Integer, Long> findAppliedOffsets(KeyState state) {
        List<SourcePosition> positions =
                positionsByShardCommits.get(IntStream.range(0, job.placement().getShardCount())
                        .mapToObj(state.view()::getCommit)
                        .toList());
        if (positions == null || !state.getCheckpoint().equals(state.view().getCommit(state.shard()))) {
            return null;
        }
        Map<Integer, Long> offsets = new HashMap<>();
        positions.forEach(position -> offsets.put(position.partition(), position.offset()));
        state.appliedOffsets().forEach(applied -> offsets.put(applied.partition(), applied.offset()));
        return offsets;
    }

    public boolean hasJobId(int jobId) {
        return job != null && job.jobId() == jobId;
    }

    public CheckpointId getCompleted() {
        return completed;
    }

    /** Returns the attempts that have started from an unaligned checkpoint. */
    public int getUnalignedRecoveryCount() {
        return unalignedRecoveryCount;
    }

    /** Returns the moves of a lane that a checkpoint has followed. */
    public int getMoveCount() {
        return committedContinuations.size();
    }

    public RestartChecker getRestarts() {
        return restarts;
    }

    public StagingObserver getStaging() {
        return staging;
    }

    public long getUnpublishedCount() {
        return outputs.getUnpublishedCount();
    }

    public long getPublishedCount() {
        return outputs.getPublishedCount();
    }

    /** Returns a number that grows whenever output is committed or published. */
    public long getProgressCount() {
        return outputs.getUnpublishedCount() + 2 * outputs.getPublishedCount();
    }

    /** Returns whether all output of all input and all due timers is visible. */
    public boolean isCaughtUp() {
        return model != null && outputs.getUnpublishedCount() == 0 && model.isCaughtUp();
    }

    public String describeProgress() {
        return "completed=%s unpublishedCount=%d %s"
                .formatted(getCompleted(), getUnpublishedCount(), model == null ? "" : model.describeProgress());
    }

    /** The restored job must have exactly the state of the last checkpoint of the job that it replaces. */
    private void continueAfterRestore(CheckpointId restored) {
        Map<ShardCheckpoint, JobModel.ShardState> savedStates = Map.copyOf(expectedStates);
        restoredEpoch = restored.epoch();
        expectedStates.clear();
        positionsByShardCommits.clear();
        placements.clear();
        for (int shard = 0; shard < job.placement().getShardCount(); shard++) {
            committedEpochs.put(shard, new ArrayList<>(Collections.nCopies((int) restoredEpoch + 1, restored)));
            expectedStates.put(
                    new ShardCheckpoint(shard, restored), savedStates.get(new ShardCheckpoint(shard, completed)));
        }
        completed = restored;
        erasuresByAttempt.clear();
        staging.forgetSegments();
    }

    private void checkCheckpoint(RecoveryPoint point) {
        CheckpointId checkpoint = point.checkpoint();
        erasuresByAttempt.getOrDefault(checkpoint.attempt(), () -> {}).run();
        List<Observation> observations = new ArrayList<>();
        List<Runnable> deferredChecks = new ArrayList<>();
        int shardCount = point.keyGroupWatermarks().length;
        List<CheckpointId> commits = IntStream.range(0, shardCount)
                .mapToObj(shard -> point.vector() == null
                        ? checkpoint
                        : new CheckpointId(checkpoint.attempt(), point.vector().getShardEpoch(shard)))
                .toList();
        for (long epoch = completed.epoch() + 1;
                epoch <= Collections.max(commits).epoch();
                epoch++) {
            var next = new CheckpointId(checkpoint.attempt(), epoch);
            for (int shard = 0; shard < shardCount; shard++) {
                if (epoch == getCommittedEpochs(shard).size() && !next.isAfter(commits.get(shard))) {
                    getCommittedEpochs(shard).add(next);
                    List<Observation> segmentOutputs = staging.getOutputs(next, shard);
                    observations.addAll(segmentOutputs);
                    List<Runnable> checks = unrecordedSegments.remove(new ShardCheckpoint(shard, next));
                    if (checks == null) {
                        outputs.addCommittedOutputs(segmentOutputs);
                    } else {
                        deferredChecks.addAll(checks);
                    }
                }
            }
        }
        for (int shard = 0; shard < shardCount; shard++) {
            CheckpointId last =
                    getCommittedEpochs(shard).get(getCommittedEpochs(shard).size() - 1);
            if (!commits.get(shard).equals(last)) {
                throw new PromiseViolation(
                        P2, "shard=%d has committed checkpoint=%s after %s", shard, commits.get(shard), last);
            }
        }
        completed = checkpoint;
        positionsByShardCommits.put(commits, point.positions());
        List<JobModel.ShardState> states = model.checkCheckpoint(
                point.positions(),
                point.keyGroupWatermarks(),
                point.getEventTime(),
                observations,
                point.findLoggedVector() == null);
        LogReplay replay = point.findPendingReplay();
        if (replay != null) {
            model.checkUnappliedRecords(ExchangeLogModel.listUnappliedRecords(
                    replay,
                    (shard, epoch) ->
                            staging.getExchangeLog(getCommittedEpochs(shard).get(Math.toIntExact(epoch)), shard),
                    model::checkEffectCount));
        }
        for (int shard = 0; shard < shardCount; shard++) {
            expectedStates.put(new ShardCheckpoint(shard, commits.get(shard)), states.get(shard));
        }
        deferredChecks.forEach(Runnable::run);
    }

    private List<CheckpointId> getCommittedEpochs(int shard) {
        return committedEpochs.computeIfAbsent(shard, unused -> new ArrayList<>(List.of(CheckpointId.INITIAL)));
    }
}
