package io.keylane.engine.worker;

import io.keylane.engine.exchange.ClosedEpoch;
import io.keylane.engine.replay.ExchangeReplay;
import io.keylane.engine.staging.EpochStager;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stages an epoch when all tasks of a worker have drained it, and creates its acknowledgment when it is durable.
 *
 * <p>Thread ownership: the main loop.
 */
final class EpochCollector {
    private final EpochStager stager;
    private final LaneCommits commits;
    private final boolean isElastic;
    private final AcknowledgmentThrottle throttle = new AcknowledgmentThrottle();
    private final Supplier<ClosedEpoch> takeClosedEpoch;
    private final Supplier<ExchangeReplay.Progress> takeReplayProgress;
    private final BiConsumer<EpochKind, List<TaskCheckpoint>> onDurable;
    private final Runnable onRestaged;
    private final List<ArrayDeque<TaskCheckpoint>> checkpointsByTask = new ArrayList<>();
    private final List<EpochAcknowledgment> acknowledgments = new ArrayList<>();

    /** By uncommitted epoch, its positions with the identities that its acknowledgment omits. */
    private final NavigableMap<Long, List<SourcePosition>> acknowledgedPositions = new TreeMap<>();

    private long nextStagedEpoch;
    private long nextEpoch;
    private long lastOutputEpoch;

    /** The last epoch that is durable under the current attempt number. */
    private long durableEpoch;

    /** What the lane had counted in its former processes. */
    private final List<RecordCount> inheritedCounts;

    private boolean isReplayCommitted;
    private boolean isWithdrawn;
    private @Nullable EpochAcknowledgment committedAcknowledgment;
    private List<SourcePosition> completedPositions = List.of();

    /** {@code onDurable} receives the checkpoints of each acknowledged epoch, in task order and without segments. */
    EpochCollector(
            int taskCount,
            ControlMessage.Assignment assignment,
            EpochStager stager,
            LaneCommits commits,
            Supplier<ClosedEpoch> takeClosedEpoch,
            Supplier<ExchangeReplay.Progress> takeReplayProgress,
            BiConsumer<EpochKind, List<TaskCheckpoint>> onDurable,
            Runnable onRestaged) {
        this.onRestaged = onRestaged;
        this.stager = stager;
        this.onDurable = onDurable;
        this.takeClosedEpoch = takeClosedEpoch;
        this.commits = commits;
        this.takeReplayProgress = takeReplayProgress;
        isElastic = assignment.isElastic();
        nextStagedEpoch = assignment.parent().epoch() + 1;
        nextEpoch = nextStagedEpoch;
        inheritedCounts = assignment.isContinuation()
                ? getMovedAcknowledgment(assignment).summary().recordCounts()
                : List.of();
        for (int localIndex = 0; localIndex < taskCount; localIndex++) {
            checkpointsByTask.add(new ArrayDeque<>());
        }
    }

    void addCheckpoint(int localIndex, TaskCheckpoint checkpoint) {
        ArrayDeque<TaskCheckpoint> queue = checkpointsByTask.get(localIndex);
        if (checkpoint.epoch() != nextStagedEpoch + queue.size()) {
            throw new IllegalStateException("localIndex=%d drained epoch=%d, expected epoch=%d"
                    .formatted(localIndex, checkpoint.epoch(), nextStagedEpoch + queue.size()));
        }
        queue.addLast(checkpoint);
        if (checkpointsByTask.stream().noneMatch(ArrayDeque::isEmpty)) {
            stageEpoch(checkpointsByTask.stream().map(ArrayDeque::removeFirst).toList());
        }
    }

    /** Acknowledges the empty epochs of a moved lane, so that the others can commit before its tasks have started. */
    void acknowledgePadding(ControlMessage.Assignment assignment, int workerIndex, int placementVersion) {
        EpochAcknowledgment moved = getMovedAcknowledgment(assignment);
        long epoch = assignment.parent().epoch();
        int[] lags = IntStream.range(0, assignment.workers().size())
                .map(sender -> sender == workerIndex
                        ? 0
                        : Math.toIntExact(epoch - moved.toWorkerEpoch().getCursor(sender)))
                .toArray();
        committedAcknowledgment = new EpochAcknowledgment(
                epoch,
                placementVersion,
                moved.positions(),
                moved.taskWatermarks(),
                moved.summary(),
                lags,
                new long[0],
                List.of(),
                EpochKind.JOB_WIDE);
    }

    private static EpochAcknowledgment getMovedAcknowledgment(ControlMessage.Assignment assignment) {
        return Objects.requireNonNull(Objects.requireNonNull(assignment.lanes()).movedAcknowledgment());
    }

    /** Withdraws the acknowledgments after the committed {@code parent}, until their epochs are durable in {@code attempt}. */
    void restageEpochs(int attempt, CheckpointId parent) {
        durableEpoch = parent.epoch();
        stager.restageEpochs(attempt, parent);
    }

    /** No further epoch may commit. */
    void withdrawAcknowledgments() {
        isWithdrawn = true;
    }

    /** Later acknowledgments omit the positions of the replay. */
    void recordReplayCommit() {
        isReplayCommitted = true;
    }

    void completeCheckpoint(long epoch) {
        stager.completeCheckpoint(epoch);
        while (!acknowledgedPositions.isEmpty() && acknowledgedPositions.firstKey() <= epoch) {
            completedPositions = acknowledgedPositions.pollFirstEntry().getValue();
        }
    }

    /** Raft has recorded the commit of {@code epoch}, so reports omit the earlier acknowledgments. */
    void discardAcknowledgments(long epoch) {
        while (!acknowledgments.isEmpty() && acknowledgments.get(0).epoch() <= epoch) {
            committedAcknowledgment = acknowledgments.remove(0);
        }
    }

    /** Returns the positions of the last checkpoint that has completed since the previous call, or none. */
    List<SourcePosition> takeCompletedPositions() {
        List<SourcePosition> positions = completedPositions;
        completedPositions = List.of();
        return positions;
    }

    /**
     * Returns the acknowledgments for the next report: those after the last committed one, and that one too if a partial
     * checkpoint may repeat it.
     */
    List<EpochAcknowledgment> getAcknowledgments() {
        return throttle.selectAcknowledgments(Stream.concat(
                        Stream.ofNullable(isElastic ? committedAcknowledgment : null),
                        acknowledgments.stream()
                                .filter(acknowledgment -> !isWithdrawn && acknowledgment.epoch() <= durableEpoch))
                .toList());
    }

    /** Returns the oldest epoch that is not acknowledged. */
    long getNextEpoch() {
        return nextEpoch;
    }

    boolean isNextEpochStaged() {
        return nextEpoch < nextStagedEpoch;
    }

    /** Returns the local index of the first task that has not drained the oldest epoch that is not staged. */
    int findMissingTask() {
        int localIndex = 0;
        while (!checkpointsByTask.get(localIndex).isEmpty()) {
            localIndex++;
        }
        return localIndex;
    }

    private void stageEpoch(List<TaskCheckpoint> checkpoints) {
        long epoch = nextStagedEpoch++;
        ClosedEpoch closed = takeClosedEpoch.get();
        EpochKind kind = commits.addStagedEpoch(epoch, closed.kind());
        EpochAcknowledgment acknowledgment = createAcknowledgment(checkpoints, kind, closed.cursorLags());
        List<Segment> segments = new ArrayList<>();
        checkpoints.forEach(checkpoint -> segments.addAll(checkpoint.segments()));
        if (checkpoints.stream().anyMatch(checkpoint -> checkpoint.outbox().length > 0)) {
            lastOutputEpoch = epoch;
        }
        if (commits.isPermitted() || !closed.sections().isEmpty()) {
            Segment first = segments.get(0);
            byte[] outbox = LaneSections.prependTo(first.outbox(), closed.sections());
            if (commits.isPermitted()) {
                outbox = new CommitRecord(acknowledgment, commits.listPendingJobWideEpochs(), lastOutputEpoch)
                        .prependTo(outbox);
            }
            segments.set(0, new Segment(first.shard(), first.entries(), outbox));
        }
        List<TaskCheckpoint> remainders =
                checkpoints.stream().map(TaskCheckpoint::withoutSegments).toList();
        stager.stageEpoch(
                epoch,
                kind,
                checkpoints.stream()
                        .mapToLong(TaskCheckpoint::expiryWatermark)
                        .min()
                        .orElseThrow(),
                segments,
                placementVersion ->
                        acknowledgeEpoch(acknowledgment.withPlacementVersion(placementVersion), remainders));
    }

    private EpochAcknowledgment createAcknowledgment(
            List<TaskCheckpoint> checkpoints, EpochKind kind, int[] cursorLags) {
        ExchangeReplay.Progress replay = takeReplayProgress.get();
        return new EpochAcknowledgment(
                checkpoints.get(0).epoch(),
                0,
                checkpoints.stream()
                        .flatMap(part -> part.positions().stream())
                        .map(position -> position.withIdentity(""))
                        .toList(),
                checkpoints.stream().mapToLong(TaskCheckpoint::watermark).toArray(),
                TaskCheckpoint.combineSummaries(checkpoints)
                        .addRecordCounts(replay.skippedCounts())
                        .addRecordCounts(inheritedCounts),
                cursorLags,
                isReplayCommitted ? new long[0] : replay.positions(),
                replay.deferredKeys(),
                kind);
    }

    private void acknowledgeEpoch(EpochAcknowledgment acknowledgment, List<TaskCheckpoint> checkpoints) {
        durableEpoch = acknowledgment.epoch();
        if (durableEpoch < nextEpoch) {
            acknowledgments.replaceAll(former -> former.epoch() == durableEpoch ? acknowledgment : former);
            onRestaged.run();
            return;
        }
        nextEpoch++;
        acknowledgedPositions.put(
                durableEpoch,
                checkpoints.stream().flatMap(part -> part.positions().stream()).toList());
        acknowledgments.add(acknowledgment);
        onDurable.accept(acknowledgment.kind(), checkpoints);
    }
}
