package io.keylane.transfer.load;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ProgressReporter;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.coordinator.admin.ErasureIds;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.engine.worker.PartitionDiscovery;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.SourceRemovals;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.stateclient.ClientSettings;
import io.keylane.transfer.editor.EditException;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.StateEditor;
import io.keylane.transfer.session.ToolSession;
import io.keylane.transfer.state.SavedSkip;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Loads a {@link StateSource} into a job of its own, which becomes the real job in one last commit. Until then an
 * existing job keeps its state and continues to run. Each epoch commits its position in the source, so the same command
 * continues an interrupted import.
 */
public final class StateImporter {

    private static final int MAX_ATTEMPT_COUNT = 5;

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    private final ClusterClient client;
    private final String jobName;
    private final StateSource source;
    private final ImportOrigin origin;
    private final List<SourcePosition> positions;
    private final List<StateSchema> commandSchemas;
    private final boolean replacesJob;
    private final OutputGuard guard;
    private final ProgressReporter progress = new ProgressReporter("Importing");
    private boolean hasStarted;
    private boolean hasCommitted;
    private boolean hasReachedFinalStep;
    /** The job of an unfinished import of other input, or 0. */
    private int discardedJobId;

    /** An identity in {@code sourcePositions} may be empty. */
    public StateImporter(
            ClusterClient client,
            String jobName,
            JobGraph graph,
            StateSource source,
            ImportOrigin origin,
            List<SourcePosition> sourcePositions,
            boolean replacesJob,
            OutputGuard guard) {
        this.commandSchemas = StateSchema.describeGraph(graph);
        if (replacesJob) {
            RunningVersionGuard.checkWorkers(client, jobName, source.getCatalog(), commandSchemas);
        }
        this.client = client;
        this.jobName = jobName;
        this.source = source;
        this.origin = origin;
        try {
            // A backfill that this version adds starts with the job's first attempt.
            List<SourcePosition> discovered = PartitionDiscovery.discoverPartitions(graph).stream()
                    .filter(position -> !StateSchema.isBackfillSource(commandSchemas, position.source())
                            || SourcePosition.countPartitions(sourcePositions, position.source()) > 0)
                    .toList();
            this.positions = ImportedOffsetValidator.alignPositions(
                    sourcePositions, discovered, source.getCatalog(), commandSchemas);
        } catch (ConnectorException exception) {
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
        String conflict =
                SourceRemovals.findConflict(positions, source.getCatalog(), graph.listSourceNames(), commandSchemas);
        if (conflict != null) {
            throw new StartupException(conflict);
        }
        this.replacesJob = replacesJob;
        this.guard = guard;
    }

    public void importState() throws IOException {
        boolean hadImport = hasUnfinishedImport();
        try {
            for (int attemptCount = 1; !tryImport(attemptCount == MAX_ATTEMPT_COUNT); attemptCount++) {
                progress.recordWait("a new attempt");
            }
        } catch (IOException | RuntimeException exception) {
            if (exception.getCause() instanceof EditException refusal && refusal.isDiscarded()) {
                // An unfinished import is now that of another command.
                throw exception;
            } else if (hasReachedFinalStep) {
                System.err.println(
                        "The import failed in its last step, and the destination may already name it as the successor of"
                                + " the original job. Repeat the command to finish it.");
            } else if (hasCommitted) {
                System.err.println(
                        "The import is unfinished, and no job's state has changed. Repeat the command to continue it,"
                                + " or discard it with \"keylane state discard-import\".");
            } else if (hasStarted && !(exception instanceof ClusterUnavailableException)) {
                discardUnlessAwaited(hadImport);
            }
            throw exception;
        }
    }

    private boolean hasUnfinishedImport() {
        return client.describeCluster().jobs().stream()
                .anyMatch(job -> job.name().equals(jobName) && job.hasUnfinishedImport());
    }

    /** An import keeps a job that does not exist from starting on empty state. Only the operator ends that wait. */
    private void discardUnlessAwaited(boolean hadImport) {
        StatusResponse status = client.getStatus();
        boolean hasJob = status.keyGroupCount() > 0;
        if (hasJob || !(hadImport || status.workers().stream().anyMatch(WorkerStatus::isPossiblyAlive))) {
            client.discardImport();
        } else {
            System.err.println("The job waits for a corrected import. To start it on empty state instead, run"
                    + " \"keylane state discard-import\".");
        }
    }

    /** Returns false if a new editor must continue. */
    private boolean tryImport(boolean isLastAttempt) throws IOException {
        var plan = new ImportPlan(
                UUID.randomUUID().toString(),
                source.getKeyGroupCount(),
                positions,
                source.getCatalog(),
                replacesJob,
                source.getEventTime(),
                source.getFormerPartitionCounts(),
                discardedJobId,
                commandSchemas,
                SavedSkip.selectRecords(source.listSkips(), positions),
                origin);
        try (ToolSession session = new ToolSession(client.getAccess())) {
            var editor = new StateEditor(
                    session.getEnvironment(), client.getAccess().coordinators(), jobName, plan, ClientSettings.DEFAULT);
            EditGrant grant = awaitStep(session, editor, session.submitStep(editor::startEdit));
            int keyGroupCount = grant.placement().getShardCount();
            if (mayHaveOtherKeyGroupCount(plan, grant)
                    || !source.seekProgress(ImportEraser.getLoadProgress(grant.progress()), keyGroupCount)) {
                guard.checkOutput(plan.instanceId(), false);
                System.err.println("Discarding an unfinished import of other input.");
                discardedJobId = grant.jobId();
                return false;
            }
            hasStarted = true;
            hasCommitted = !grant.progress().isEmpty();
            if (hasCommitted) {
                System.err.println("Continuing an unfinished import.");
            }
            guard.checkOutput(grant.instanceId(), false);
            loadState(
                    new ImportSession(client.getAccess(), session, editor, grant, progress, () -> hasCommitted = true));
            stopReplacedJob();
            OutputResponse replacedJob = replacesJob ? client.sealJobForImport() : client.describeOutput();
            CheckpointId replacedCheckpoint = replacedJob.isLogLost() ? null : replacedJob.checkpoint();
            guard.checkOutput(grant.instanceId(), true);
            hasReachedFinalStep = true;
            long[] watermarks = source.getWatermarks(keyGroupCount);
            awaitStep(session, editor, session.submitStep(() -> editor.finishImport(watermarks, replacedCheckpoint)));
            return true;
        } catch (EditException exception) {
            if (exception.isFenced() && !isLastAttempt) {
                return false;
            }
            throw new StartupException(String.valueOf(exception.getMessage()), exception);
        }
    }

    private void loadState(ImportSession session) throws IOException {
        if (!ImportEraser.isLoadComplete(session.grant().progress())) {
            source.loadState(session);
        }
        CheckpointId lastDeletion = null;
        for (ErasedKeys keys : source.listErasedKeys()) {
            lastDeletion = ImportEraser.eraseKeys(session, source.getCatalog(), keys);
        }
        if (lastDeletion != null) {
            client.addErasure(
                    ErasureIds.createRepetitionId(source.findLastErasureId(), UUID.randomUUID()),
                    jobName,
                    session.grant().jobId(),
                    lastDeletion,
                    new int[0]);
        }
    }

    /** Without a count in {@code plan}, an earlier import that has loaded nothing must not decide it. */
    static boolean mayHaveOtherKeyGroupCount(ImportPlan plan, EditGrant grant) {
        return plan.keyGroupCount() == 0
                ? grant.progress().isEmpty() && !grant.instanceId().equals(plan.instanceId())
                : plan.keyGroupCount() != grant.placement().getShardCount();
    }

    /** A job that completes checkpoints publishes them before it ends. The guard decides about any other one. */
    private void stopReplacedJob() {
        JobState state = replacesJob ? client.getStatus().jobState() : null;
        if (state == JobState.RUNNING || state == JobState.FINISHED) {
            client.stopJobForImport(STOP_TIMEOUT);
        }
    }

    private <T> T awaitStep(ToolSession session, StateEditor editor, CompletableFuture<T> step) throws IOException {
        return session.awaitStep(step, ImportSession.STEP_TIMEOUT, editor::getWaitReason, progress);
    }
}
