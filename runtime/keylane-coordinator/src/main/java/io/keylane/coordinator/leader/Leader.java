package io.keylane.coordinator.leader;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.CheckpointsResponse;
import io.keylane.coordinator.admin.ClusterResponse;
import io.keylane.coordinator.admin.CoordinatorStatus;
import io.keylane.coordinator.admin.DashboardResponse;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.coordinator.leader.backup.ClusterBackups;
import io.keylane.coordinator.leader.checkpoint.PinLeases;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.edit.EditScheduler;
import io.keylane.coordinator.leader.edit.ErasureScheduler;
import io.keylane.coordinator.leader.edit.ErasureScopes;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.DecommissionNode;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.Command;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import io.keylane.protocol.message.ControlMessage.PhaseReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.ControlMessage.WorkerStatistics;
import io.keylane.protocol.message.DirectiveRejection;
import io.keylane.protocol.message.EditMessage;
import io.keylane.protocol.message.EditMessage.EditDirective;
import io.keylane.protocol.message.EditMessage.EditRequest;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.message.HealthMessage.FollowerReport;
import io.keylane.protocol.message.HealthMessage.HealthReport;
import io.keylane.protocol.message.LookupMessage.Subscription;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of one coordinator. It may be stale without knowing: it sends only what is committed, and its commands
 * are conditional.
 *
 * <p>Thread ownership: the main loop. In the admin methods, {@code jobName} may be null if there is at most one job,
 * and an {@link IllegalArgumentException} describes a request that cannot succeed.
 */
public final class Leader implements MessageHandler {
    private final LeaderContext context;
    private final StorageRegistry storage;
    private final StorageAdmin storageAdmin;
    private final ErasureScheduler erasures;
    private final JobMonitors monitors;
    private final JobControllers controllers;
    private final LookupSubscribers lookupSubscribers;
    private EventLoop.ScheduledAction tickAction;

    public Leader(
            Environment environment,
            CoordinatorSettings settings,
            ClusterState state,
            ReplicatedLog log,
            long term,
            long incarnation,
            AtomicLong sentMessageCount,
            MeterRegistry registry,
            Supplier<List<CoordinatorStatus>> coordinators) {
        this.context = new LeaderContext(environment, settings, state, log, term, sentMessageCount);
        this.storage = new StorageRegistry(context);
        this.storageAdmin = new StorageAdmin(context, storage);
        this.erasures = new ErasureScheduler(context, storage);
        this.monitors = new JobMonitors(context, storage, registry, coordinators);
        this.controllers = new JobControllers(context, storage);
        this.lookupSubscribers = new LookupSubscribers(context, controllers);
        storage.recovery.recordQuorum.recordCoordinator(
                environment.getEndpoint().name(), incarnation);
        storage.recovery.clusterBackups.requireBackup();
        listBackedUpJobs()
                .forEach(job -> controllers.getController(job.name()).backups.requireBackup(job));
        this.tickAction =
                environment.getMainLoop().schedule(settings.timeouts().tick().toNanos(), this::handleTick);
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        if (message instanceof StorageReport received) {
            StorageReport report = storage.recovery.clusterBackups.maskOtherHistory(received);
            storage.handleReport(report);
            context.state
                    .getJobs()
                    .forEach(
                            job -> controllers.getController(job.name()).backups.handleReport(report, job));
        } else if (message instanceof BackupMessage.Backup backup) {
            storage.recovery.handleBackup(senderName, backup);
            context.state.getJobs().stream()
                    .filter(job -> job.jobId() == backup.position().jobId())
                    .forEach(
                            job -> controllers.getController(job.name()).backups.handleBackup(senderName, backup, job));
        } else if (message instanceof BackupMessage.BackupAck ack) {
            context.barrier.handleAck(senderName, ack.position());
            releaseSyncedMessages();
            context.state.getJobs().stream()
                    .filter(job -> job.jobId() == ack.position().jobId())
                    .forEach(
                            job -> controllers.getController(job.name()).backups.handleAck(senderName, ack.position()));
        } else if (message instanceof SealMessage.FenceRequest request) {
            storage.handleFenceRequest(senderName, request);
        } else if (message instanceof FollowerReport report) {
            storage.recovery.recordQuorum.recordCoordinator(senderName, report.incarnation());
        } else if (message instanceof DirectiveRejection rejection) {
            storage.recovery.handleRejection(rejection.term());
        } else if (message instanceof WorkerReport report) {
            storage.recovery.recordWorkerAttempt(report.jobName(), report.attempt());
            JobController controller = controllers.claimWorker(senderName, report.jobName());
            monitors.handleAcknowledgments(controller, senderName, report);
            controller.handleReport(senderName, report);
            monitors.updateProgress(controller);
        } else if (message instanceof ControlMessage.GuestReport guest
                && controllers.hasController(guest.report().jobName())) {
            controllers.getController(guest.report().jobName()).handleGuestReport(senderName, guest.report());
        } else if (message instanceof PhaseReport report && controllers.hasController(report.jobName())) {
            monitors.handlePhaseReport(controllers.getController(report.jobName()), senderName, report);
        } else if (message instanceof WorkerStatistics statistics && controllers.hasController(statistics.jobName())) {
            monitors.getMonitor(statistics.jobName()).handleStatistics(senderName, statistics);
        } else if (message instanceof WorkerRegistration registration) {
            controllers.claimWorker(senderName, registration.jobName()).handleRegistration(registration, false);
        } else if (message instanceof EditMessage.ReplayRegistration tool
                && tool.registration().endpoint().name().equals(senderName)) {
            controllers
                    .claimWorker(senderName, tool.registration().jobName())
                    .handleRegistration(tool.registration(), true);
        } else if (message instanceof EditMessage.ReplayReport tool) {
            handleMessage(senderName, tool.report());
        } else if (message instanceof LoadReport report && controllers.hasController(report.jobName())) {
            controllers.getController(report.jobName()).handleLoadReport(senderName, report);
            monitors.getMonitor(report.jobName()).handleLoadReport(senderName, report);
        } else if (message instanceof HealthReport report && controllers.hasController(report.jobName())) {
            controllers.getController(report.jobName()).workers.handleHealthReport(senderName, report);
        } else if (message instanceof Subscription subscription) {
            lookupSubscribers.handleSubscription(senderName, subscription);
        } else if (message instanceof SealMessage response) {
            context.state.getJobs().stream()
                    .filter(job -> job.jobId() == response.jobId())
                    .forEach(job -> controllers.getController(job.name()).handleSealResponse(senderName, response));
        } else if (message instanceof EditRequest request) {
            handleEditRequest(senderName, request);
        } else if (message instanceof EditMessage.PurgeResponse response) {
            erasures.handleResponse(senderName, response);
        }
    }

    @Override
    public void handleDisconnect(String nodeName) {
        storage.handleDisconnect(nodeName);
        controllers.forEachController(controller -> {
            if (controller.workers.handleDisconnect(nodeName)) {
                controller.update();
            }
        });
    }

    /** Returns whether the next committed command may be applied. Until then, the caller repeats the call after each message. */
    public boolean tryBackUpCommit(Command command, byte[] encodedCommand) {
        JobRecord job = context.state.findJob(command.jobName());
        return job == null
                || !(command.change() instanceof Change.JobUpdate update)
                || command.expectedRevision() != job.revision()
                || !job.permitsUpdate(update)
                || controllers.getController(job.name()).backups.tryBackUpCommit(job, update, encodedCommand);
    }

    /** Reacts to a command that has just taken effect. */
    public void handleCommit(Command command, byte[] encodedCommand) {
        command.change()
                .accept(new CommitReaction(command.jobName(), encodedCommand))
                .run();
    }

    /** Cancels the timers and fails the waiting admin requests. */
    public void close() {
        tickAction.cancel();
        monitors.close();
        erasures.close();
        RuntimeException cause =
                new IllegalStateException("The leadership of term=%d has ended".formatted(context.term));
        controllers.forEachController(controller -> controller.close(cause));
        storageAdmin.failRequests(cause);
        context.barrier.failRequests(cause);
    }

    /** Completes when the results of the admin methods so far have a backup, apart from the commits of jobs. */
    public CompletableFuture<Boolean> awaitClusterBackup() {
        return context.barrier.awaitBackups(ClusterBackups.JOB_ID);
    }

    /** Like {@link #awaitClusterBackup}, but also covers the commits of {@code jobName}. */
    public CompletableFuture<Boolean> awaitBackups(@Nullable String jobName) {
        JobController controller = controllers.findController(jobName);
        JobRecord job = controller == null ? null : controller.findJob();
        return job == null ? awaitClusterBackup() : context.barrier.awaitBackups(job.jobId());
    }

    /** Completes when the last checkpoint of {@code jobName} covers all output that is visible now. */
    public CompletableFuture<Boolean> awaitRecord(@Nullable String jobName) {
        JobController controller = controllers.findController(jobName);
        return controller == null ? CompletableFuture.completedFuture(true) : controller.awaitRecord();
    }

    public List<String> listJobNames() {
        return controllers.listJobNames();
    }

    public StatusResponse getStatus(@Nullable String jobName) {
        return getStatus(jobName, false);
    }

    public StatusResponse getStatus(@Nullable String jobName, boolean showsKeys) {
        StatusResponse status = monitors.createStatus(controllers.findController(jobName), showsKeys);
        return status.withErasures(erasures.listErasures(status.job()));
    }

    /** Shows the first job if {@code jobName} is null. */
    public DashboardResponse getDashboard(@Nullable String jobName, boolean showsKeys) {
        List<String> jobNames = listJobNames();
        return monitors.createDashboard(
                jobNames,
                controllers.findController(jobName == null && !jobNames.isEmpty() ? jobNames.get(0) : jobName),
                showsKeys);
    }

    public ClusterResponse describeCluster() {
        return storageAdmin.describeCluster(listJobNames().stream()
                .map(name -> ClusterResponse.JobSummary.fromStatus(
                        getStatus(name), controllers.getController(name).hasImport()))
                .toList());
    }

    /** Moves all shards off a storage node, or lets it hold shards again. The result completes at the commit. */
    public CompletableFuture<Boolean> decommissionNode(String nodeName, boolean isDecommissioned) {
        return storageAdmin.addRequest(new DecommissionNode(nodeName, isDecommissioned, false));
    }

    /** Records that erasures need not reach a decommissioned node. The result completes at the commit. */
    public CompletableFuture<Boolean> markNodeWiped(String nodeName) {
        return storageAdmin.addRequest(new DecommissionNode(nodeName, true, true));
    }

    /**
     * Proposes {@code nodeNames} as the holders of the deleted jobs that have no recorded ones. Returns whether no such job is
     * left; until then the caller repeats it.
     */
    public boolean tryRecordFormerHolders(List<String> nodeNames) {
        if (nodeNames.isEmpty() || nodeNames.contains("")) {
            throw new IllegalArgumentException("nodes=%s must name each storage node".formatted(nodeNames));
        }
        List<Integer> jobIds = context.state.listUnrecordedJobIds();
        if (!jobIds.isEmpty() && canChangeRecord()) {
            context.log.proposeCommand(new Command("", 0, new Change.RecordFormerHolders(jobIds, nodeNames)).toBytes());
        }
        return jobIds.isEmpty();
    }

    private boolean canChangeRecord() {
        storage.recovery.recordQuorum.requireHolders();
        return storage.recovery.recordQuorum.isRecordComplete();
    }

    public ErasureScheduler getErasures() {
        return erasures;
    }

    public ErasureScope describeErasureScope(String jobName) {
        storage.recovery.recordQuorum.requireHolders();
        return ErasureScopes.describeScope(context.state, storage, jobName);
    }

    /** Returns the oldest {@code limit} checkpoints after {@code after}, or the newest ones if it is null. */
    public CheckpointsResponse listCheckpoints(@Nullable String jobName, @Nullable HistoryPosition after, int limit) {
        JobController controller = controllers.findController(jobName);
        if (controller == null || controller.findJob() == null) {
            controllers.requireRestoredLog();
        }
        String name = controller == null ? "" : controller.jobName;
        return monitors.listCheckpoints(name, after, limit);
    }

    /** Pauses the sources and takes a last checkpoint. Cancelling the result lets the job continue. */
    public CompletableFuture<StopResponse> stopJob(@Nullable String jobName) {
        CompletableFuture<StopResponse> request = new CompletableFuture<>();
        controllers.requireController(jobName).requestStop(request);
        return request;
    }

    /** Like {@link #stopJob}, but the job's workers resume it when no import of it runs any more. */
    public CompletableFuture<StopResponse> stopJobForImport(@Nullable String jobName) {
        CompletableFuture<StopResponse> request = new CompletableFuture<>();
        controllers.requireController(jobName).requestStopForImport(request);
        return request;
    }

    public OutputResponse describeOutput(@Nullable String jobName) {
        return describeOutput(jobName, false);
    }

    /** With {@code isFinal}, the lanes of the job's attempt commit nothing after the result, unless that has {@code isLogLost}. */
    public OutputResponse describeOutput(@Nullable String jobName, boolean isFinal) {
        JobController controller = controllers.findController(jobName);
        JobRecord job = controller == null ? null : controller.findJob();
        if (storage.recovery.isPending()
                || (controller != null && job != null && controller.backups.isRestoring(job))) {
            throw new IllegalStateException("The coordinators are restoring lost log entries from the storage nodes");
        }
        if (controller != null && job != null) {
            controller.seals.requireSeal(job, isFinal);
        }
        OutputResponse output = controller == null || job == null
                ? OutputResponse.NO_JOB
                : StatusReporter.describeOutput(controller, job);
        return output.withDiscardedInstanceIds(context.state.listDiscardedInstanceIds());
    }

    public CompletableFuture<SkippedRecord> skipRecord(
            @Nullable String jobName, String source, int partition, long offset) {
        return skipRecord(jobName, source, partition, offset, "", false);
    }

    /**
     * Makes the job skip one source record, and restarts it if it runs or has failed.
     *
     * @param logVersion the {@link io.keylane.protocol.LogReplay#computeVersion} at which the caller has found the record unapplied in the
     *     exchange log, which coordinators may not read; or empty. The caller must also have found all of its effects there, unless
     *     {@code keepsCommittedEffects}
     * @param keepsCommittedEffects whether the caller accepts that a logged record keeps the effects that are committed
     */
    public CompletableFuture<SkippedRecord> skipRecord(
            @Nullable String jobName,
            String source,
            int partition,
            long offset,
            String logVersion,
            boolean keepsCommittedEffects) {
        JobController controller = controllers.requireController(jobName);
        CompletableFuture<SkippedRecord> response = controller.skips.addRequest(
                new SkippedRecord(source, partition, offset, context.environment.getEpochMillis()),
                logVersion,
                keepsCommittedEffects);
        controller.update();
        return response;
    }

    /** Deletes a job that has no workers, or its unfinished import, from all nodes. */
    public CompletableFuture<Boolean> deleteJob(@Nullable String jobName, boolean isImport) {
        JobController named = isImport ? controllers.findController(jobName) : controllers.requireController(jobName);
        if (named == null || (isImport && !named.hasImport())) {
            return CompletableFuture.completedFuture(false);
        }
        JobController controller =
                isImport ? controllers.getController(ImportNames.toImportName(named.jobName)) : named;
        List<String> workerNames = controller.workers.getAdmitted().stream()
                .map(WorkerSession::getName)
                .toList();
        if (!workerNames.isEmpty()) {
            throw new IllegalArgumentException(
                    "job='%s' has the running workers %s, which would create it again. End them first"
                            .formatted(controller.jobName, workerNames));
        }
        storage.recovery.recordQuorum.requireHolders();
        CompletableFuture<Boolean> deletion = new CompletableFuture<>();
        controller.deletion = deletion;
        controller.update();
        return deletion;
    }

    public List<SavepointLocation> listSavepoints(String jobName) {
        controllers.requireRestoredLog();
        storage.recovery.recordQuorum.requireHolders();
        return context.state.getSavepoints().listErasedLocations(jobName, context.state::findJob);
    }

    /** Returns whether {@code change} is committed. Otherwise it proposes it, and the caller asks again. */
    public boolean tryRegisterSavepoint(Change.RegisterSavepoint change) {
        if (!canChangeRecord()) {
            return false;
        }
        var savepoints = context.state.getSavepoints();
        if (!savepoints.isApplied(change)) {
            context.log.proposeCommand(new Command("", savepoints.revision(), change).toBytes());
        }
        return savepoints.isApplied(change);
    }

    /** Pins the next checkpoint, or the last completed one if the job completes none. */
    public CompletableFuture<PinnedCheckpoint> pinCheckpoint(@Nullable String jobName) {
        return pinCheckpoint(jobName, false);
    }

    /** With {@code acceptsBlockedReplay}, the state may lack logged records, if one of them fails the job. */
    public CompletableFuture<PinnedCheckpoint> pinCheckpoint(@Nullable String jobName, boolean acceptsBlockedReplay) {
        CompletableFuture<PinnedCheckpoint> request = new CompletableFuture<>();
        JobController controller = controllers.requireController(jobName);
        controller.pins.addRequest(request, acceptsBlockedReplay);
        controller.update();
        return request;
    }

    public PinnedCheckpoint describeCheckpoint(@Nullable String jobName) {
        JobController controller = controllers.requireController(jobName);
        controller.seals.requireSeal(getJob(controller), false);
        return PinLeases.describeCheckpoint(getJob(controller));
    }

    public void renewPin(@Nullable String jobName, CheckpointId checkpoint) {
        JobController controller = controllers.requireController(jobName);
        controller.pins.renewLease(getJob(controller), checkpoint);
    }

    public void releasePin(@Nullable String jobName, CheckpointId checkpoint) {
        JobController controller = controllers.requireController(jobName);
        controller.pins.endLease(getJob(controller), checkpoint);
    }

    private void handleEditRequest(String senderName, EditRequest request) {
        EditDirective end = EditScheduler.findEnd(context.state, request);
        end = end == null ? findWorkerConflict(request) : end;
        if (end != null) {
            // A refusal must also reach the command that replaces a job whose storage nodes are lost.
            context.sendJobMessage(
                    end.status() == EditStatus.FINISHED ? context.state.findJob(request.jobName()) : null,
                    senderName,
                    end);
            return;
        }
        JobController controller = controllers.getController(EditScheduler.getEditedJobName(request));
        controller.edits.handleRequest(senderName, request, controller.findJob());
        controller.update();
    }

    /** Refuses an import before it starts if live workers would be refused at its end. */
    private @Nullable EditDirective findWorkerConflict(EditRequest request) {
        ImportPlan plan = request.importPlan();
        String field = plan == null || request.attempt() != 0 || !controllers.hasController(request.jobName())
                ? null
                : controllers.getController(request.jobName()).workers.findDiscardedField(plan);
        return field == null
                ? null
                : EditScheduler.createDirective(
                        request,
                        EditStatus.REFUSED,
                        ("Nothing was imported: the running workers lack %s, and would discard its values. Upgrade the job first, or end"
                                        + " its workers and start the new version after the import")
                                .formatted(field));
    }

    private void dropController(String jobName) {
        monitors.removeMonitor(jobName);
        controllers.dropController(jobName);
    }

    private void handleTick() {
        context.clock.getNanos();
        context.barrier.expireWaits(
                jobId -> jobId == ClusterBackups.JOB_ID || listBackedUpJobs().anyMatch(job -> job.jobId() == jobId));
        releaseSyncedMessages();
        storage.recovery.update();
        controllers.removeUnusedControllers();
        controllers.forEachController(JobController::update);
        controllers.forEachController(monitors::updateProgress);
        erasures.advanceErasures();
        storageAdmin.update();
        tickAction = context.environment
                .getMainLoop()
                .schedule(context.timeouts.tick().toNanos(), this::handleTick);
    }

    /** The directives to the storage nodes have omitted a job while it lacked its backup. */
    private void releaseSyncedMessages() {
        context.barrier.releaseSynced(jobId -> {
            if (jobId != ClusterBackups.JOB_ID) {
                storage.broadcastDirectives(true);
            }
        });
    }

    private Stream<JobRecord> listBackedUpJobs() {
        return context.state.getJobs().stream().filter(job -> !(job.lifecycle() instanceof Lifecycle.LogLost));
    }

    private static JobRecord getJob(JobController controller) {
        return Objects.requireNonNull(controller.findJob());
    }

    /** Selects the leader's reaction to one applied command. */
    private final class CommitReaction implements Change.Visitor<Runnable> {
        private final String jobName;
        private final byte[] encodedCommand;

        CommitReaction(String jobName, byte[] encodedCommand) {
            this.jobName = jobName;
            this.encodedCommand = encodedCommand;
        }

        @Override
        public Runnable visitJobUpdate(Change.JobUpdate update) {
            return () -> {
                if (update.findCompletion() != null) {
                    JobController controller = controllers.getController(jobName);
                    JobRecord job = getJob(controller);
                    controller.committedOffsets.recordCheckpoint(job, controller.getTracker(job));
                }
                lookupSubscribers.announceUpdate(jobName);
                announceChange(update);
            };
        }

        @Override
        public Runnable visitCreateJob(Change.CreateJob creation) {
            return () -> {
                storage.recovery.clusterBackups.recordJobCreation();
                backUpClusterRecord();
                announceChange(creation);
            };
        }

        @Override
        public Runnable visitDeleteJob(Change.DeleteJob deletion) {
            return this::removeJob;
        }

        @Override
        public Runnable visitFinishImport(Change.FinishImport finish) {
            return () -> {
                removeJob();
                // The workers register again, and are admitted against the new state.
                dropController(ImportNames.toJobName(jobName));
                JobController imported = controllers.getController(ImportNames.toJobName(jobName));
                imported.backups.requireBackup(getJob(imported));
                imported.backups.broadcastBackup(getJob(imported));
            };
        }

        @Override
        public Runnable visitReplaceImport(Change.ReplaceImport replacement) {
            return this::removeJob;
        }

        @Override
        public Runnable visitRestoreJob(Change.RestoreJob restoration) {
            return () -> {
                storage.recovery.handleCommit();
                // What the controller has learned belongs to the replaced state.
                dropController(jobName);
                JobController restored = controllers.getController(jobName);
                context.barrier.cancelWaits(getJob(restored).jobId());
                restored.backups.requireBackup(getJob(restored));
                announceChange(restoration);
            };
        }

        @Override
        public Runnable visitMergeClusterRecord(Change.MergeClusterRecord merge) {
            return () -> {
                storage.recovery.handleCommit();
                controllers.listRemovedJobs().forEach(Leader.this::dropController);
            };
        }

        @Override
        public Runnable visitDecommissionNode(Change.DecommissionNode change) {
            return () -> {
                backUpClusterRecord();
                storageAdmin.update();
            };
        }

        @Override
        public Runnable visitRecordZone(Change.RecordZone change) {
            return () -> {};
        }

        @Override
        public Runnable visitRecordFormerHolders(Change.RecordFormerHolders change) {
            return this::backUpClusterRecord;
        }

        @Override
        public Runnable visitRegisterSavepoint(Change.RegisterSavepoint change) {
            return this::backUpClusterRecord;
        }

        @Override
        public Runnable visitRecordErasure(Change.RecordErasure change) {
            return this::backUpClusterRecord;
        }

        @Override
        public Runnable visitSetRecordHolders(Change.SetRecordHolders change) {
            return this::backUpClusterRecord;
        }

        @Override
        public Runnable visitRecordCoordinators(Change.RecordCoordinators change) {
            return storage.recovery::handleCoordinatorsCommit;
        }

        /** A restoration does not call it, because what that adds has come from a backup. */
        private void backUpClusterRecord() {
            storage.recovery.clusterBackups.requireBackup();
            storage.recovery.handleCommit();
        }

        private void removeJob() {
            backUpClusterRecord();
            dropController(jobName);
        }

        private void announceChange(Change change) {
            JobController controller = controllers.getController(jobName);
            controller.backups.handleCommit(getJob(controller), encodedCommand);
            if (change instanceof Change.CompleteCheckpoint completion) {
                monitors.handleCompletion(controller, getJob(controller), completion);
            }
            controller.handleCommit(getJob(controller), change);
        }
    }
}
