package io.keylane.engine.worker;

import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.function.Timer;
import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.output.Publisher;
import io.keylane.engine.replay.MissedEpochReader;
import io.keylane.engine.task.SourceState;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.Failure;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.stateclient.SectionReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the checkpoints of one worker's share of one attempt. After a failure, the tasks pause and the publisher
 * continues, so that the output of completed checkpoints appears even if the job is not restarted.
 *
 * <p>Thread ownership: the main loop.
 */
final class Attempt {
    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

    final AttemptRouter router;
    final AttemptReporter reporter;
    private final AttemptComponents components;
    private final WorkerContext context;
    private final long startNanos;
    private final int workerIndex;

    private final ControlMessage.Assignment assignment;
    private final Runnable onReportChanged;
    /** Empty before the tasks start, and in a warm-up, which has no coordinator. */
    private final Map<String, AlignmentTracker> alignments = new TreeMap<>();

    private final boolean isWarmUp;
    private final EpochClock clock;
    private final CutTrigger cuts;
    private final ApplyLimit applyLimit;
    private long triggeredEpoch;
    private long completedEpoch;
    private long appliedEpoch;
    private long reportNumber;

    /** The last epoch that the tasks know to be committed, and may use as a read floor. */
    private long releasedEpoch;

    /** The epoch whose trigger memory pressure has asked for. */
    private long requestedEpoch;

    /** Whether logged records are uncommitted on any worker. No new record may pass them, and all epochs are aligned. */
    private boolean isReplaying;

    /** The flows that a directive has released from the replay, and those that the tasks may read now. */
    private final BitSet replayedFlows = new BitSet();

    private BitSet resumedFlows = new BitSet();

    /** The first checkpoint waits for the output through this epoch, which has ended the replay; 0 once that is reported. */
    private long replayEndEpoch;

    /** Until a directive permits it, the replay sends nothing. */
    private boolean isReplayHeld = true;

    /** Only Raft commits restaged epochs until the first checkpoint of their continuation, because no seal precedes that. */
    private boolean isAwaitingContinuation;

    private boolean isStopping;
    private boolean isPaused;
    private boolean isClosed;
    private @Nullable Failure failure;

    Attempt(WorkerContext context, ControlMessage.Assignment assignment, int workerIndex, AttemptHost host) {

        this.context = context;
        this.startNanos = context.environment().getMainLoop().getNanos();
        this.assignment = assignment;
        this.workerIndex = workerIndex;
        isWarmUp = context.isWarmUp();
        this.onReportChanged = host.onReportChanged();
        components = new AttemptComponents(
                context,
                assignment,
                workerIndex,
                (group, localIndex, exchangeIndex, isLogged) ->
                        new TaskEventRelay(group, this, localIndex, exchangeIndex, isLogged),
                new PublisherEvents(),
                this::handleDurableEpoch,
                this::requestTrigger,
                host);
        isReplaying = assignment.replay() != null;
        router = new AttemptRouter(context.environment().getTransport(), components);
        reporter = new AttemptReporter(this, components, context.job());
        completedEpoch = assignment.parent().epoch();
        triggeredEpoch = completedEpoch;
        cuts = new CutTrigger(context.environment().getMainLoop(), getExchange(0));
        releasedEpoch = completedEpoch;
        applyLimit = new ApplyLimit(context.environment().getMainLoop());
        clock = new EpochClock(
                context.environment().getMainLoop(), () -> triggeredEpoch, () -> completedEpoch, this::triggerEpochs);
    }

    /** Starts the takeover and the exchange. Input for the tasks is queued until {@link #startTasks}. */
    void start() {
        router.registerEndpoints();
        components.publisher.start();
        components.callSectionReader(SectionReader::start);
        components.padding.padShards(
                components.clientContext,
                assignment,
                components.listKeyGroups(),
                context.registry(),
                this::handleDurablePadding);
        if (components.replay != null) {
            components.tasks.forEach(task -> task.setReplaying(true));
            updatePause();
        }
    }

    private void handleDurablePadding(int placementVersion) {
        if (assignment.isContinuation()) {
            components.collector.acknowledgePadding(assignment, workerIndex, placementVersion);
            onReportChanged.run();
        }
    }

    /** Adopts the number of {@code next} and returns true, if that continues this lane. */
    boolean tryContinue(ControlMessage.Assignment next) {
        if (!next.isContinuation()
                || next.jobId() != assignment.jobId()
                || next.attempt() != getNumber() + 1
                || next.getStartAttempt(workerIndex) != assignment.attempt()) {
            return false;
        }
        EpochVector vector = Objects.requireNonNull(next.parentVector());
        CheckpointId parent = next.getStreamParent(workerIndex);
        next.workers().forEach(worker -> context.environment().getTransport().registerEndpoint(worker.endpoint()));
        isAwaitingContinuation = true;
        components.lane.addContinuation(next.attempt(), parent.epoch());
        components.padding.close();
        recordCommit(parent.epoch());
        components.collector.restageEpochs(next.attempt(), parent);
        getExchange(0).raiseCommittedEpochs(vector::getWorkerEpoch);
        if (!getExchange(0).tryReplacePeer(next, new MissedEpochReader(next, workerIndex, components.outboxReader))) {
            components.collector.withdrawAcknowledgments();
            recordFailure(new Failure(
                    false,
                    "All workers restart, because an open epoch has uncommitted records of a moved worker",
                    "",
                    -1,
                    -1));
        }
        return true;
    }

    /** Only the first call has an effect. */
    void startTasks() {
        if (components.groups.stream().anyMatch(TaskGroup::isStarted)) {
            return;
        }
        context.job().setSinkPartitionCounts(assignment.sinkPartitionCounts());
        if (isWarmUp) {
            context.job().alignSources(source -> ReaderAlignment.UNORDERED);
        } else {
            context.job()
                    .alignSources(source -> alignments.computeIfAbsent(
                            source, unused -> AlignmentTracker.forSource(source, assignment, context.job())));
        }

        components.groups.forEach(TaskGroup::start);
    }

    /** {@code directive} need not be the {@code newest} one. */
    void applyDirective(ControlMessage.WorkerDirective directive, ControlMessage.WorkerDirective newest) {
        // Sources pause before the trigger, so that the last checkpoint covers all that they have read.
        isStopping = newest.isStopping();
        components.publisher.setStopping(isStopping);
        components.stager.raiseCommonCommit(directive.completed());
        applyLimit.setSchedule(newest.schedule());
        if (clock.setSchedule(newest.schedule()) || directive.reportNumber() > reportNumber) {
            reportNumber = Math.max(reportNumber, directive.reportNumber());
            onReportChanged.run();
        }
        cuts.setSchedule(newest.schedule(), triggeredEpoch);
        if (directive.permitsLaneCommits()) {
            components.commits.permitCommits();
        }
        isReplayHeld &= directive.holdsReplay();
        if (components.replay != null && directive.permitsSecondPass()) {
            components.replay.permitSecondPass();
        }
        if (isReplaying && !directive.isReplaying()) {
            isReplaying = false;
            replayEndEpoch = directive.completed().epoch();
            components.publisher.releaseEpochs(replayEndEpoch);
            components.collector.recordReplayCommit();
            updatePause();
            components.tasks.forEach(task -> task.setReplaying(false));
        } else if (isReplaying) {
            resumeFlows(directive.resumedFlows());
        }
        updatePause();
        if (directive.completed().attempt() == getNumber()) {
            isAwaitingContinuation = false;
            recordCommit(directive.getCommittedEpoch(workerIndex));
            getExchange(0).recordCommits(directive);
            releaseWatermarks(directive.appliedEpoch());
        }
        if (!directive.sourceWatermarks().isEmpty()) {
            components.tasks.forEach(task -> task.raiseSourceWatermarks(directive.sourceWatermarks()));
        }
        getExchange(0).alignEpochs(isReplaying ? directive.triggeredEpoch() : directive.alignedEpoch());
        if (directive.schedule() == null) {
            triggerEpochs(directive.triggeredEpoch());
        } else {
            clock.catchUpWith(directive.triggeredEpoch());
        }
    }

    private void releaseWatermarks(long epoch) {
        if (epoch > appliedEpoch && (assignment.isElastic() || assignment.replay() != null)) {
            appliedEpoch = epoch;
            components.tasks.forEach(task -> task.releaseWatermarks(epoch));
        }
    }

    /** A stop pauses the sources, but not the replay. */
    private void resumeFlows(int[] flowIndexes) {
        Arrays.stream(flowIndexes).forEach(replayedFlows::set);
        BitSet flows = isStopping ? new BitSet() : (BitSet) replayedFlows.clone();
        if (!flows.equals(resumedFlows)) {
            resumedFlows = flows;
            components.tasks.forEach(task -> task.setResumedFlows(flows));
        }
    }

    private void triggerEpochs(long dueEpoch) {
        if (dueEpoch > triggeredEpoch) {
            long epoch = cuts.extendTrigger(triggeredEpoch, dueEpoch);
            components.phases.recordTrigger(triggeredEpoch + 1, epoch);
            triggeredEpoch = epoch;
            getExchange(0).setBacklog(reporter.hasTaskInState(SourceState.BACKLOG));
            alignments.values().forEach(alignment -> alignment.sampleReaders(triggeredEpoch));
            components.tasks.forEach(task -> task.triggerCheckpoint(triggeredEpoch));
        }
    }

    /** Raft has committed {@code epoch}. A seal may have adopted epochs whose quorum the lane has not seen. */
    private void recordCommit(long epoch) {
        components.stager.adoptEpochs(epoch);
        components.commits.recordJobWideCommit(epoch);
        applyLimit.raiseRecordedEpoch(epoch);
        components.collector.discardAcknowledgments(epoch);
        completeEpochs(epoch);
        commitByQuorum();
        releaseEpochs();
    }

    private void releaseEpochs() {
        components.stager.setAwaitsRecords(applyLimit.isActive());
        long epoch = applyLimit.limitEpoch(completedEpoch);
        if (epoch > releasedEpoch) {
            releasedEpoch = epoch;
            components.tasks.forEach(task -> task.completeCheckpoint(epoch));
        }
    }

    private void commitByQuorum() {
        long epoch = components.commits.findCommittableEpoch(components.collector.getNextEpoch() - 1);
        if (epoch > completedEpoch && !isAwaitingContinuation) {
            components.stager.announceLaneCommit(epoch);
            getExchange(0).announceLaneCommit(new CheckpointId(getNumber(), epoch));
            completeEpochs(epoch);
        }
    }

    private void completeEpochs(long epoch) {
        if (epoch > completedEpoch) {
            completedEpoch = epoch;
            components.padding.close();
            components.phases.recordStepThrough(PhaseRecorder.Step.COMPLETED, completedEpoch);
            components.collector.completeCheckpoint(completedEpoch);
            releaseEpochs();
            components.publisher.completeCheckpoint(completedEpoch);
            recordVisibleEpoch();
            clock.closeDueEpochs();
        }
    }

    List<SourcePosition> takeCompletedPositions() {
        return components.collector.takeCompletedPositions();
    }

    Map<String, ControlMessage.AlignmentReport> createAlignmentReports() {
        Map<String, ControlMessage.AlignmentReport> reports = new TreeMap<>();
        alignments.forEach((source, alignment) -> reports.put(source, alignment.createReport(completedEpoch)));
        return reports;
    }

    /** Returns whether a reader waits for an attempt that reads added partitions. */
    boolean hasAddedPartitions() {
        return alignments.values().stream().anyMatch(AlignmentTracker::hasAddedPartitions);
    }

    int getNumber() {
        return components.lane.getAttempt();
    }

    int getWorkerIndex() {
        return workerIndex;
    }

    long getTriggeredEpoch() {
        return triggeredEpoch;
    }

    long getCommittedEpoch() {
        return completedEpoch;
    }

    long getReportNumber() {
        return reportNumber;
    }

    boolean needsCheckpoint() {
        return !clock.isRunning() && requestedEpoch > triggeredEpoch;
    }

    @Nullable
    Failure findFailure() {
        return failure;
    }

    Exchange getExchange(int exchangeIndex) {
        return components.exchanges.get(exchangeIndex);
    }

    WorkerContext getContext() {
        return context;
    }

    PhaseRecorder getPhases() {
        return components.phases;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Ends the attempt. {@code onTaskClosed} runs later, once per task; their number is returned. */
    int close(Runnable onTaskClosed) {
        isClosed = true;
        clock.setSchedule(null);
        cuts.cancelTimeout();
        components.close(onTaskClosed);
        return components.tasks.size();
    }

    void addTaskCheckpoint(int localIndex, TaskCheckpoint checkpoint) {
        components.collector.addCheckpoint(localIndex, checkpoint);
    }

    private void handleDurableEpoch(EpochKind kind, List<TaskCheckpoint> checkpoints) {
        long epoch = checkpoints.get(0).epoch();
        components.phases.recordStep(PhaseRecorder.Step.DURABLE, epoch);
        if (checkpoints.stream().allMatch(checkpoint -> checkpoint.watermark() == Timer.END_OF_INPUT_MILLIS)) {
            components.publisher.endInput();
        }
        components.publisher.addEpoch(
                epoch, checkpoints.stream().map(TaskCheckpoint::outbox).toList());
        updatePause();
        commitByQuorum();
        // Only lookups wait for the report of an epoch that the lane has closed and committed by itself.
        if (kind != EpochKind.LANE || !clock.isRunning() || applyLimit.tryStartReport()) {
            onReportChanged.run();
        }
    }

    private void recordVisibleEpoch() {
        components.phases.recordStepThrough(PhaseRecorder.Step.VISIBLE, components.publisher.getVisibleEpoch());
    }

    private void updatePause() {
        boolean isBlocked = failure != null || components.publisher.isOverBudget();
        if (components.replay != null) {
            components.replay.setPaused(isBlocked || isClosed || isReplayHeld);
        }
        boolean shouldPause = isBlocked || (isStopping && !isReplaying);
        if (shouldPause != isPaused) {
            isPaused = shouldPause;
            components.tasks.forEach(task -> task.setPaused(shouldPause));
            if (components.publisher.isOverBudget()) {
                requestTrigger();
            }
        }
    }

    void requestTrigger() {
        applyLimit.suspendIfOverdue();
        if (requestedEpoch <= triggeredEpoch) {
            requestedEpoch = triggeredEpoch + 1;
            if (clock.isRunning()) {
                clock.closeEpochEarly();
            } else {
                onReportChanged.run();
            }
        }
    }

    void recordFailure(Failure newFailure) {
        if (failure == null || (newFailure.isFatal() && !failure.isFatal())) {
            LOG.warn("Attempt {} has failed: {}", assignment.attempt(), newFailure.message());
            failure = newFailure;
            updatePause();
            onReportChanged.run();
        }
    }

    private final class PublisherEvents implements Publisher.Listener {
        private boolean isTakeoverReported;

        @Override
        public void handlePublisherProgress() {
            recordVisibleEpoch();
            updatePause();
            if (!isTakeoverReported && !context.isWarmUp()) {
                LOG.info(
                        "Attempt {} took over the output in {} ms",
                        assignment.attempt(),
                        TimeUnit.NANOSECONDS.toMillis(
                                context.environment().getMainLoop().getNanos() - startNanos));
            }
            // The published epoch otherwise travels with the next report.
            boolean isReplayVisible = replayEndEpoch > 0 && components.publisher.getVisibleEpoch() >= replayEndEpoch;
            replayEndEpoch = isReplayVisible ? 0 : replayEndEpoch;
            if (!isTakeoverReported || isStopping || isReplayVisible) {
                isTakeoverReported = true;
                onReportChanged.run();
            }
        }

        @Override
        public void handleFailure(Failure newFailure) {
            recordFailure(newFailure);
        }

        @Override
        public void handleDeferral() {
            updatePause();
            onReportChanged.run();
        }
    }
}
