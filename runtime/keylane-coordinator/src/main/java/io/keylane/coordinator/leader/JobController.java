package io.keylane.coordinator.leader;

import io.keylane.api.Limits;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.coordinator.leader.backup.JobBackups;
import io.keylane.coordinator.leader.backup.LogLossDetector;
import io.keylane.coordinator.leader.checkpoint.CheckpointInterval;
import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.checkpoint.CommittedOffsets;
import io.keylane.coordinator.leader.checkpoint.IdleInput;
import io.keylane.coordinator.leader.checkpoint.LaneRecorder;
import io.keylane.coordinator.leader.checkpoint.PinLeases;
import io.keylane.coordinator.leader.checkpoint.StopRequests;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.edit.EditScheduler;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.leader.membership.WorkerMessenger;
import io.keylane.coordinator.leader.membership.WorkerRegistry;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.leader.seal.AttemptSeal;
import io.keylane.coordinator.leader.seal.SealScheduler;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.ChangePlacement;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.Change.DeclineCheckpoints;
import io.keylane.coordinator.state.Change.HaltJob;
import io.keylane.coordinator.state.Change.StartAttempt;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.LaneCommitState;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.protocol.Failure;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Leads one job: turns reports and timeouts into commands, and committed commands into directives.
 *
 * <p>At most one command is pending per revision and proposal timeout. Each is derived from the committed state alone,
 * so a lost one needs no retry logic: the next update derives it, or a better one, again.
 */
final class JobController {
    /** The command that restores a job from its backup has the partitions and formats twice. */
    private static final int MAX_START_BYTES = ReplicatedLog.MAX_COMMAND_BYTES * 2 / 5;

    final String jobName;
    final WorkerRegistry workers;
    final AttemptScheduler scheduler;
    final PinLeases pins;
    final CheckpointInterval interval;
    final EditScheduler edits;
    final SkipRequests skips;
    final JobBackups backups;
    final ShardMonitor shards;
    final IncidentRecorder incidents;
    final AttemptSeal recovery;
    final SealScheduler seals;
    final CommittedOffsets committedOffsets = new CommittedOffsets();

    /** Is completed by the leader, which drops this controller with the job. */
    @Nullable
    CompletableFuture<Boolean> deletion;

    private final LeaderContext context;
    private final BooleanSupplier isImportRequested;
    private final StorageRegistry storage;
    private final WorkerMessenger messenger;
    private final PlacementScheduler placements;
    private final LogLossDetector logLoss;

    private final LaneRecorder recorder;
    private final StopRequests stopRequests = new StopRequests();
    private final IdleInput idleInput = new IdleInput();
    private @Nullable CheckpointTracker tracker;
    private EventLoop.@Nullable ScheduledAction intervalAction;

    private long proposedRevision = -1;
    private long proposalNanos;
    /** Changes only at a trigger, so that the next one is due when {@code intervalAction} runs. */
    private long scheduledIntervalNanos;

    /** Until this time of the main loop, lookups need aligned checkpoints. */
    private long alignmentDeadlineNanos;

    /** Until this time of the main loop, a gateway subscribes to the job. */
    private long lookupDeadlineNanos;

    /** {@code isImportRequested} also covers an import whose job is not yet created. */
    JobController(LeaderContext context, StorageRegistry storage, String jobName, BooleanSupplier isImportRequested) {
        this.isImportRequested = isImportRequested;
        this.context = context;
        this.alignmentDeadlineNanos = context.environment.getMainLoop().getNanos();
        this.lookupDeadlineNanos = alignmentDeadlineNanos;
        this.storage = storage;
        this.jobName = jobName;
        this.workers = new WorkerRegistry(context);
        this.scheduler = new AttemptScheduler(context, workers, storage);
        this.pins = new PinLeases(context);
        this.recovery = new AttemptSeal(context, storage);
        this.seals = new SealScheduler(context.clock, storage, workers);
        this.recorder = new LaneRecorder(context);

        this.interval = new CheckpointInterval(context.settings.checkpoints());
        this.scheduledIntervalNanos = interval.getNanos();
        this.backups = new JobBackups(context, storage);
        this.shards = new ShardMonitor(context, storage);
        this.incidents = new IncidentRecorder(context);
        this.skips = new SkipRequests(context);
        this.messenger = new WorkerMessenger(context, workers);
        this.placements = new PlacementScheduler(context, storage);
        this.edits = new EditScheduler(context, storage, jobName);
        this.logLoss = new LogLossDetector(storage, context.state.getRetiredAttempt(jobName));
        JobRecord job = findJob();
        if (job != null && !job.lifecycle().needsNewWorker()) {
            workers.expectWorkers(job.attempt());
            workers.timeouts.handleAttemptStart(job.attempt());
        }
    }

    @Nullable
    JobRecord findJob() {
        return context.state.findJob(jobName);
    }

    boolean isUnused() {
        return findJob() == null && workers.getSessions().isEmpty() && !edits.hasEditor();
    }

    /** Returns whether the state had this job, and no longer has it. */
    boolean isJobRemoved() {
        return tracker != null && findJob() == null;
    }

    boolean hasImport() {
        return context.state.findJob(ImportNames.toImportName(jobName)) != null;
    }

    CheckpointTracker getTracker(JobRecord job) {
        if (tracker == null || tracker.getAttempt() != job.attempt().number()) {
            tracker = new CheckpointTracker(context, job);
        }
        return tracker;
    }

    boolean isStopRequested() {
        JobRecord job = findJob();
        return stopRequests.hasRequest() || (job != null && scheduler.rescaling.isJobAbandoned(job));
    }

    /** The stop continues until {@code request} is completed or cancelled, or the leadership ends. */
    void requestStop(CompletableFuture<StopResponse> request) {
        stopRequests.addRequest(request);
        update();
    }

    void requestStopForImport(CompletableFuture<StopResponse> request) {
        stopRequests.addImportRequest(request);
        update();
    }

    /** Completes when the recovery point covers all that the lanes have committed so far. */
    CompletableFuture<Boolean> awaitRecord() {
        JobRecord job = findJob();
        if (job == null || !job.mayHaveUnrecordedCommits() || job.lifecycle() instanceof Lifecycle.LogLost) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> result = recorder.addRequest(job);
        broadcastDirectives(job);
        update();
        return result;
    }

    void handleSealResponse(String nodeName, SealMessage response) {
        if (recovery.handleResponse(nodeName, response)) {
            update();
        }
    }

    void handleRegistration(WorkerRegistration registration, boolean isReplayTool) {
        WorkerSession session = workers.handleRegistration(registration, isReplayTool);
        update();
        if (session != null && session.isAdmitted) {
            sendDirective(session, findJob());
        }
    }

    void handleReport(String workerName, WorkerReport report) {
        WorkerSession session = workers.handleReport(workerName, report);
        if (session == null) {
            return;
        }
        JobRecord job = findJob();
        int workerIndex = job == null ? -1 : job.attempt().findWorker(workerName, report.incarnation());
        // An update visits all workers, so the reports of a large job would cost quadratic time. The tick covers the
        // rest.
        boolean needsUpdate = true;
        if (!logLoss.checkReport(report, job) && job != null && workerIndex >= 0) {
            if (report.attempt() < job.attempt().number()) {
                messenger.repeatAssignment(session, job);
            } else {
                needsUpdate = getTracker(job).handleReport(workerIndex, report, job) || !session.isAdmitted;
                needsUpdate |=
                        recorder.collectAnswers(getTracker(job)) || recorder.isLookupRecordDue() || recorder.hasCut();
                if (report.placementVersion() < job.placement().version()) {
                    messenger.sendPlacement(workerName, job);
                }
            }
        }
        if (needsUpdate) {
            update();
        }
        if (session.isAdmitted
                && context.clock.hasElapsed(
                        session.lastDirectiveNanos, context.getAnswerInterval(recorder.findSchedule() != null))) {
            sendDirective(session, job);
        }
        if (session.isLeaving()
                && (job == null || workerIndex < 0 || !job.lifecycle().isActive())) {
            messenger.sendDismissal(session, job);
        } else if (job != null && scheduler.rescaling.beginWarmUp(session, job)) {
            messenger.sendWarmUp(session, job);
        }
    }

    void handleGuestReport(String workerName, WorkerReport report) {
        JobRecord job = findJob();
        int workerIndex = job == null ? -1 : job.attempt().findLane(workerName, report.incarnation(), true);
        if (!logLoss.checkReport(report, job)
                && job != null
                && workerIndex >= 0
                && report.attempt() == job.attempt().number()) {
            boolean needsUpdate = getTracker(job).handleReport(workerIndex, report, job);
            if (report.placementVersion() < job.placement().version()) {
                messenger.sendPlacement(workerName, job);
            }
            if (recorder.collectAnswers(getTracker(job)) || needsUpdate) {
                update();
            }
        }
    }

    void handleLoadReport(String workerName, LoadReport report) {
        JobRecord job = findJob();
        if (job != null) {
            scheduler.rescaling.load.handleReport(workerName, report, job);
        }
    }

    /** Announces {@code change}, which has just been applied and has produced {@code job}. */
    void handleCommit(JobRecord job, Change change) {
        getTracker(job).handleCommit(job);
        CommitLogger.logCommit(job, change);
        if (change instanceof CreateJob) {
            workers.repeatAdmissions(job);
        } else if (change instanceof StartAttempt) {
            scheduler.recordPhaseStart();
            workers.expectWorkers(job.attempt());
            workers.repeatAdmissions(job);
            workers.timeouts.handleAttemptStart(job.attempt());
            messenger.broadcastAssignment(job);
        } else if (change instanceof Change.RecordIncident || change instanceof Change.RecordReturn) {
            incidents.handleCommit(change);
        } else if (change instanceof CompleteCheckpoint completion) {
            idleInput.recordCheckpoint(completion.positions(), context.clock.getNanos());
        } else if (change instanceof HaltJob) {
            scheduler.recordPhaseStart();
        }
        pins.handleCommit(job, change);
        if (updateSchedule(job) || !recorder.isRoutineRecord(change)) {
            // Storage goes first, so that replicas know of a pin before a read floor makes them apply a later
            // checkpoint.
            storage.broadcastDirectives(change instanceof CreateJob || change instanceof ChangePlacement);
            broadcastDirectives(job);
        }
        edits.handleCommit(job, change);
        update();
    }

    void close(RuntimeException cause) {
        if (intervalAction != null) {
            intervalAction.cancel();
        }
        skips.failRequests(cause);
        recorder.failRequests(cause);
        if (deletion != null) {
            deletion.completeExceptionally(cause);
        }
        failRequests(cause);
    }

    void update() {
        JobRecord job = findJob();
        scheduler.recordWorkerCount();
        List<WorkerSession> departedWorkers = workers.removeDepartedWorkers(job);
        workers.updateAdmissions(job);
        if (job != null) {
            departedWorkers.forEach(session -> incidents.recordDeparture(session, job));
            scheduler.exclusions.updateExclusions(job, getTracker(job));
            pins.refuseRequests(job, !workers.getAdmitted().isEmpty());
            recovery.update(job);
            recorder.completeRequests(job);
            if (updateSchedule(job)) {
                broadcastDirectives(job);
            }
        }
        long revision = job == null ? 0 : job.revision();
        if (revision != proposedRevision || context.clock.hasElapsed(proposalNanos, context.timeouts.proposal())) {
            Change change = job == null ? planCreation() : seals.prependSeal(job, planChange(job));
            if (change != null && !mayHideRecordChange(change)) {
                proposedRevision = revision;
                proposalNanos = context.clock.getNanos();
                proposeChange(job, revision, change);
            }
        }
        if (job == null) {
            return;
        }
        if (job.lifecycle().isActive()) {
            if (!job.hasSeal() && recorder.findSchedule() == null) {
                triggerCheckpoint(job);
            }
        } else if (!(job.lifecycle() instanceof Lifecycle.BackingOff) && !needsRenewedStop(job)) {
            answerRequests(job);
        }
    }

    /** Returns whether the lanes have just got a schedule or a cut. */
    private boolean updateSchedule(JobRecord job) {
        boolean canTryCut = recorder.updateCuts(job, getTracker(job), pins.hasRequest());
        if (!job.permitsLaneCommits() || !job.lifecycle().isActive() || needsJobWideEpoch(job) || !canTryCut) {
            recorder.withdrawSchedule(getTracker(job));
            return false;
        }
        return recorder.updateSchedule(
                job,
                getTracker(job),
                interval.getNanos(),
                lookupDeadlineNanos - context.environment.getMainLoop().getNanos() > 0);
    }

    private boolean mayHideRecordChange(Change change) {
        return change.affectsClusterRecord()
                && !(change instanceof Change.RestoreJob)
                && !storage.recovery.recordQuorum.isRecordComplete();
    }

    /** A command that the log cannot hold fails its job, instead of being proposed without end. */
    private void proposeChange(@Nullable JobRecord job, long revision, Change change) {
        byte[] command = new Command(jobName, revision, change).toBytes();
        boolean addsPartitions = change instanceof StartAttempt || change instanceof Change.FinishImport;
        if (job != null && addsPartitions && command.length > MAX_START_BYTES) {
            String message =
                    ("The job's input partitions and state formats take %d bytes, but the coordinators store at most %d"
                                    + " for a job. Use fewer input files or partitions")
                            .formatted(command.length, MAX_START_BYTES);
            HaltJob halt = scheduler.createFailureHalt(job, getTracker(job), new Failure(true, message, "", -1, -1));
            command = new Command(jobName, revision, halt).toBytes();
        }
        context.log.proposeCommand(command);
    }

    /** A job whose import is unfinished must not start on empty state. */
    private @Nullable Change planCreation() {
        if (ImportNames.isImportName(jobName)) {
            return edits.planCreation();
        }
        return hasImport() || isImportRequested.getAsBoolean() ? null : scheduler.planCreation();
    }

    /** Rare changes come first, so that a steady supply of checkpoints cannot starve them. */
    private @Nullable Change planChange(JobRecord job) {
        if (backups.isAwaitingBackup(job)) {
            return null;
        }
        Change restoration = backups.planRestoration(job);
        if (restoration != null) {
            return restoration;
        } else if (job.lifecycle() instanceof Lifecycle.LogLost) {
            return planDeletion();
        }
        // A new leader first waits for the storage reports that may name a backup.
        if (!context.clock.hasElapsed(0, context.timeouts.disconnect()) && logLoss.findLogLoss(job) != null) {
            return null;
        }
        CheckpointTracker checkpoints = getTracker(job);
        // A step that the log takes before the holders of the backup have reported could diverge from lost ones.
        // At most the last checkpoint lacks a backup, so the status can show the one before it.
        boolean mayAdvance = storage.hasHeardBackupHolders(job) && !context.barrier.isAwaitingAck(job.jobId());
        if (job.isInPhase(LaneCommitState.Phase.SEALING)) {
            return selectChange(
                    () -> planLogLoss(job, checkpoints),
                    incidents::planChange,
                    this::planDeletion,
                    () -> mayAdvance ? recovery.planFinish(job, checkpoints) : null,
                    () -> mayAdvance ? placements.planPlacement(job) : null,
                    () -> pins.planChange(job),
                    () -> scheduler.planLossRecord(job));
        }
        return selectChange(
                () -> planLogLoss(job, checkpoints),
                () -> planKeyGroupFailure(job, checkpoints),
                () -> scheduler.planFailure(job, checkpoints),
                incidents::planChange,
                this::planDeletion,
                () -> seals.planSeal(job, hasWaitingCommand()),
                () -> edits.hasEditor() ? null : skips.planSkip(job),
                () -> needsRenewedStop(job) ? planRenewedStop(job) : null,
                () -> edits.planEdit(job, checkpoints),
                () -> planStopOfBlockedReplay(job, checkpoints),
                () -> planStopAfterSeal(job, checkpoints),
                () -> edits.isHoldingAttempt(job)
                                || ((job.lifecycle() instanceof Lifecycle.StoppedForImport || seals.isReplaced(job))
                                        && isImportRequested.getAsBoolean())
                        ? null
                        : scheduler.planAttempt(job, checkpoints, isStopRequested()),
                () -> mayAdvance ? placements.planPlacement(job) : null,
                () -> pins.planChange(job),
                () -> mayAdvance && job.lifecycle().isActive() ? scheduler.planMergeProgress(job, checkpoints) : null,
                () -> mayAdvance
                                && job.permitsCheckpoints()
                                && !(edits.hasEditor()
                                        && job.recoveryPoint().isAligned()
                                        && !checkpoints.hasUnrecordedCommit(job))
                        ? planCheckpoint(job, checkpoints)
                        : null,
                () -> scheduler.planLossRecord(job));
    }

    @SafeVarargs
    private static @Nullable Change selectChange(Supplier<@Nullable Change>... planners) {
        for (Supplier<@Nullable Change> planner : planners) {
            Change change = planner.get();
            if (change != null) {
                return change;
            }
        }
        return null;
    }

    private boolean hasWaitingCommand() {
        return recorder.hasRequest()
                || pins.hasRequest()
                || stopRequests.hasRequest()
                || edits.hasEditor()
                || isImportRequested.getAsBoolean();
    }

    /** If the seal has found further epochs, the next attempt takes the last checkpoint. */
    private @Nullable Change planStopAfterSeal(JobRecord job, CheckpointTracker checkpoints) {
        return job.hasSeal() && job.lifecycle().isActive() && !edits.hasEditor() ? planStop(job, checkpoints) : null;
    }

    /**
     * A node may be ahead only because a later leader exists. The halt then follows that leader's commands in the log,
     * if it commits at all, and its expected revision makes it ineffective.
     */
    private @Nullable Change planLogLoss(JobRecord job, CheckpointTracker checkpoints) {
        Failure failure = logLoss.findLogLoss(job);
        // The workers' epochs are not related to this log's, so none is declined.
        return failure == null
                ? null
                : new HaltJob(
                        new Lifecycle.LogLost(failure, scheduler.getRecentFailureCount(job) + 1),
                        List.of(),
                        checkpoints.getStreamPositions());
    }

    /** Releases up to 0.4.0 chose such a key group count for many input files. */
    private @Nullable Change planKeyGroupFailure(JobRecord job, CheckpointTracker checkpoints) {
        int keyGroupCount = job.placement().getShardCount();
        if (keyGroupCount <= Limits.MAX_KEY_GROUP_COUNT
                || (job.lifecycle() instanceof Lifecycle.Failed
                        && !workers.hasResumingWorker(job)
                        && workers.findReplayTool(job) == null)) {
            return null;
        }
        String message =
                ("The job has keyGroupCount=%d, but at most %d are possible. The release that created it has lost"
                                + " the state of the keys beyond that limit, and their results may be wrong. Delete the job, and"
                                + " process its input again")
                        .formatted(keyGroupCount, Limits.MAX_KEY_GROUP_COUNT);
        return scheduler.createFailureHalt(job, checkpoints, new Failure(true, message, "", -1, -1));
    }

    /** Returns whether a process that exists could resume a stopped job, although an operator waits for its stop. */
    private boolean needsRenewedStop(JobRecord job) {
        return job.lifecycle() instanceof Lifecycle.Stopped
                && stopRequests.hasRequest()
                && !stopRequests.isOnlyForImport()
                && !(job.lifecycle().formerWorkers().includesAllAssigned()
                        && job.lifecycle().formerWorkers().stopEpochMillis() != 0
                        && workers.getSessions().stream().allMatch(session -> session.isKnownTo(job)));
    }

    private Change planRenewedStop(JobRecord job) {
        // Only an earlier leader may have known some of the processes that the current halt lists.
        Lifecycle renewed = new Lifecycle.StoppedByRequest(listStoppedWorkers(job)
                .addIncarnations(job.lifecycle().formerWorkers().incarnations()));
        return HaltJob.renewStop(job, renewed);
    }

    /** Without a request, all workers have left, and their successors may have started earlier. */
    private Lifecycle.FormerWorkers listStoppedWorkers(JobRecord job) {
        return scheduler
                .listFormerWorkers(job)
                .withStopTime(stopRequests.hasRequest() ? context.environment.getEpochMillis() : 0);
    }

    private @Nullable Change planDeletion() {
        return deletion == null || deletion.isDone() ? null : new Change.DeleteJob();
    }

    private @Nullable Change planStop(JobRecord job, CheckpointTracker checkpoints) {
        boolean isPublished = isStopRequested() && checkpoints.isStopPublished(job);
        if (isPublished || (stopRequests.hasRequest() && isFinishedWithLostWorker(job))) {

            return createStop(
                    job,
                    isPublished
                            ? checkpoints.getStreamPositions()
                            : job.recoveryPoint().streams());
        }
        return null;
    }

    private @Nullable CompleteCheckpoint planCompletion(JobRecord job, CheckpointTracker checkpoints) {
        if (!job.permitsLaneCommits()) {
            return checkpoints.findCompletion(job, pins.hasRequest(), false);
        }
        // A timeout must not decline an epoch that only lacks its record, and partial records must not postpone a
        // decline.
        boolean hasTimeout = !checkpoints.declineTimedOut(job).isEmpty();
        CompleteCheckpoint completion = hasTimeout || recorder.isRecordDue(job, checkpoints)
                ? checkpoints.findCompletion(job, pins.hasRequest(), !hasTimeout)
                : null;
        if (completion != null) {
            recorder.handleRecordProposal(job, checkpoints);
        }
        return completion;
    }

    private @Nullable Change planCheckpoint(JobRecord job, CheckpointTracker checkpoints) {
        Change stop = planStop(job, checkpoints);
        if (stop != null) {
            return stop;
        }
        CompleteCheckpoint completion = planCompletion(job, checkpoints);
        if (completion != null) {
            return completion;
        }
        List<StoredCheckpoint> declined = checkpoints.declineTimedOut(job);
        return declined.isEmpty() ? null : new DeclineCheckpoints(declined);
    }

    /** No last checkpoint can complete, so the job stops with its logged records, once its output is published. */
    private @Nullable Change planStopOfBlockedReplay(JobRecord job, CheckpointTracker checkpoints) {
        boolean isDue = job.lifecycle() instanceof Lifecycle.BackingOff
                && job.isReplayBlocked()
                && !edits.hasEditor()
                && (stopRequests.hasRequest() || workers.isReplayToolRunning(job))
                && job.recoveryPoint()
                        .listPendingOutputEpochs(checkpoints.getPublishedEpoch(job))
                        .isEmpty();
        return isDue ? createStop(job, job.recoveryPoint().streams()) : null;
    }

    private HaltJob createStop(JobRecord job, List<StreamPosition> streams) {
        if (!stopRequests.hasRequest() && job.findLifecycleBeforeCommand() != null) {
            return HaltJob.endCommand(job, streams);
        }
        return new HaltJob(
                stopRequests.isOnlyForImport()
                        ? new Lifecycle.StoppedForImport()
                        : new Lifecycle.StoppedByRequest(listStoppedWorkers(job)),
                List.of(),
                streams);
    }

    /** Returns whether a stop cannot get a last checkpoint, and needs none because all output is published. */
    private boolean isFinishedWithLostWorker(JobRecord job) {
        RecoveryPoint point = job.recoveryPoint();
        return point.isFinished()
                && point.isAligned()
                && point.listPendingOutputEpochs(point.publishedEpoch()).isEmpty()
                && (job.attempt().workers().isEmpty() || workers.findLostWorker(job.attempt()) != null);
    }

    private void triggerCheckpoint(JobRecord job) {
        if (getTracker(job).triggerIfDue(job, scheduledIntervalNanos, isEnding(job), pins.hasRequest())) {
            if (job.attempt().isElastic() && (pins.hasRequest() || needsJobWideEpoch(job))) {
                getTracker(job).alignTriggeredEpoch();
            }
            broadcastDirectives(job);
            if (intervalAction != null) {
                intervalAction.cancel();
            }
            scheduledIntervalNanos = getTracker(job).limitTriggerRate(job, interval.getNanos());
            intervalAction = context.environment.getMainLoop().schedule(scheduledIntervalNanos, this::update);
        }
    }

    /** Makes the replicas apply only recorded epochs for {@code duration}. */
    void expectLookupsFor(Duration duration) {
        lookupDeadlineNanos = context.environment.getMainLoop().getNanos() + duration.toNanos();
    }

    /** Aligns the epochs that are triggered within {@code duration}. */
    void alignEpochsFor(Duration duration) {
        alignmentDeadlineNanos = context.environment.getMainLoop().getNanos() + duration.toNanos();
    }

    /** Stops, handovers, edits, imports, exact lookups and the end of the input need a checkpoint without logged records. An idle job gets one, so that a crash needs no replay. */
    private boolean needsJobWideEpoch(JobRecord job) {
        return isEnding(job)
                || idleInput.isIdle()
                || (context.settings.checkpoints().mode() == CheckpointMode.AUTO
                        && getTracker(job).hasUniformBacklog(job))
                || alignmentDeadlineNanos - context.environment.getMainLoop().getNanos() > 0
                || edits.hasEditor()
                || isImportRequested.getAsBoolean()
                || job.recoveryPoint().positions().stream().allMatch(SourcePosition::hasEnded);
    }

    /** Answers the requests that wait for a checkpoint, when none will follow. */
    private void answerRequests(JobRecord job) {
        if (job.lifecycle() instanceof Lifecycle.Stopped) {
            stopRequests.completeRequests(job);
        }
        if (stopRequests.hasRequest() || job.lifecycle() instanceof Lifecycle.LogLost) {
            Failure failure = job.lifecycle().failure();
            failRequests(new IllegalArgumentException("job='%s' takes no checkpoints, because it has %s"
                    .formatted(
                            jobName, failure == null ? "stopped" : "failed: " + StatusReporter.getFirstLine(failure))));
        }
    }

    private void failRequests(RuntimeException cause) {
        stopRequests.failRequests(cause);
        pins.failRequests(cause);
    }

    private void broadcastDirectives(JobRecord job) {
        messenger.broadcastDirectives(job, getProgress(job));
    }

    private void sendDirective(WorkerSession session, @Nullable JobRecord job) {
        messenger.sendDirective(session, job, job == null ? WorkerMessenger.Progress.NONE : getProgress(job));
    }

    private WorkerMessenger.Progress getProgress(JobRecord job) {
        return new WorkerMessenger.Progress(
                session -> findTriggeredEpoch(job, session),
                getTracker(job).getAlignedEpoch(),
                isEnding(job) || !job.lifecycle().isActive() || isPinAwaitingRecovery(job),
                recorder.findSchedule(),
                recorder.getReportNumber());
    }

    /** New input could fail the attempt again before its first checkpoint. */
    private boolean isPinAwaitingRecovery(JobRecord job) {
        return job.lifecycle().failure() != null
                && (job.isReplaying() || job.recoveryPoint().replay() != null)
                && pins.hasRequest();
    }

    private long findTriggeredEpoch(JobRecord job, WorkerSession session) {
        CheckpointTracker checkpoints = getTracker(job);
        long commonEpoch = checkpoints.getCommonTriggeredEpoch(job);
        if (recorder.findSchedule() != null || commonEpoch == checkpoints.getTriggeredEpoch()) {
            return checkpoints.getTriggeredEpoch();
        }
        // A process and its guest get the same directive.
        long limitedEpoch = Stream.of(false, true)
                .mapToInt(isGuest -> job.attempt().findLane(session.getName(), session.incarnation, isGuest))
                .filter(workerIndex -> workerIndex >= 0)
                .mapToLong(workerIndex -> checkpoints.limitTriggeredEpoch(job.getWorkerEpoch(workerIndex)))
                .min()
                .orElse(commonEpoch);
        return Math.max(commonEpoch, limitedEpoch);
    }

    /** Returns whether the next checkpoint is the last of the attempt. */
    private boolean isEnding(JobRecord job) {
        return isStopRequested() || scheduler.findHandoverCause(job) != null;
    }
}
