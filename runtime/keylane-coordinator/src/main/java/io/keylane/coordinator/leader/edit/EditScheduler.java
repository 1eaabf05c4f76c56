package io.keylane.coordinator.leader.edit;

import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.FailureDetector;
import io.keylane.coordinator.leader.membership.ShardCapacity;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.CommitEdit;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.Change.FinishImport;
import io.keylane.coordinator.state.Change.StartEdit;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.EditMessage.EditDirective;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.protocol.message.EditMessage.EditRequest;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.message.EditMessage.StagedEdit;
import io.keylane.protocol.message.EditReasons;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives one editor at a time an attempt of one job, and commits its epochs.
 *
 * <p>Only the attempt of the last completed checkpoint may have unpublished output. So while an editor waits, the job
 * completes no checkpoint, and the edit starts when its output is published. While the editor reports, no worker gets
 * an attempt. That hold is not replicated, and safety does not depend on it: a new attempt fences the editor.
 */
public final class EditScheduler {
    private final LeaderContext context;
    private final StorageRegistry storage;
    private final String jobName;
    private @Nullable Editor editor;

    /** Its delayed requests must not start another edit. */
    private long finishedEditorId;

    private final class Editor {
        final String nodeName;
        final FailureDetector detector = new FailureDetector(context);
        final long arrivalNanos = context.clock.getNanos();
        EditRequest request;

        /** 0 until it is granted. */
        int attempt;

        Editor(String nodeName, EditRequest request) {
            this.nodeName = nodeName;
            this.request = request;
        }
    }

    public EditScheduler(LeaderContext context, StorageRegistry storage, String jobName) {
        this.context = context;
        this.storage = storage;
        this.jobName = jobName;
    }

    /** Returns the name of the job that {@code request} writes to. */
    public static String getEditedJobName(EditRequest request) {
        return request.importPlan() == null ? request.jobName() : ImportNames.toImportName(request.jobName());
    }

    /** Returns the answer that ends an edit, if the committed state alone implies one. */
    public static @Nullable EditDirective findEnd(ClusterState state, EditRequest request) {
        JobRecord job = state.findJob(request.jobName());
        JobRecord edited = state.findJob(getEditedJobName(request));
        ImportPlan plan = request.importPlan();
        if (job == null && plan == null) {
            return createDirective(request, EditStatus.REFUSED, "job='%s' does not exist".formatted(request.jobName()));
        } else if (job != null
                && plan != null
                && (job.jobId() == request.jobId() || job.instanceId().equals(plan.instanceId()))) {
            return createDirective(request, EditStatus.FINISHED, "The import has finished");
        } else if (plan != null
                && !plan.replacesJob()
                && (job != null || state.findLostJob(request.jobName()) != null)) {
            return createDirective(
                    request,
                    EditStatus.REFUSED,
                    "job='%s' exists; only an import or restore with --replace discards its state"
                            .formatted(request.jobName()));
        } else if (plan != null && edited != null && edited.lifecycle() instanceof Lifecycle.Failed) {
            return createDirective(
                    request,
                    EditStatus.REFUSED,
                    Objects.requireNonNull(edited.lifecycle().failure()).message());
        } else if (job != null && job.mayHaveCommittedAfter(request.replacedCheckpoint())) {
            return createDirective(
                    request,
                    EditStatus.FENCED,
                    "job='%s' has completed a checkpoint since its output was checked".formatted(request.jobName()));
        } else if (edited != null && edited.lifecycle() instanceof Lifecycle.LogLost) {
            return createDirective(request, EditStatus.REFUSED, "The coordinators have lost committed log entries");
        } else if (plan != null && state.isDeleted(request.jobId())) {
            return createDirective(request, EditStatus.REFUSED, EditReasons.IMPORT_DISCARDED);
        }
        boolean isFenced = (edited != null && edited.jobId() == request.jobId())
                ? edited.attempt().number() > request.attempt()
                : state.isDeleted(request.jobId());
        if (!isFenced) {
            return null;
        }
        // An edit in place is complete with its last commit.
        return plan == null && request.finalWatermarks() != null
                ? createDirective(request, EditStatus.FINISHED, "")
                : createDirective(request, EditStatus.FENCED, "A later attempt has replaced that of this command");
    }

    /** Requires that {@link #findEnd} has no answer. */
    public void handleRequest(String senderName, EditRequest request, @Nullable JobRecord job) {
        boolean isOwner =
                job != null && job.jobId() == request.jobId() && job.attempt().number() == request.attempt();
        Editor current = findEditor();
        boolean isCurrent = current != null && current.request.editorId() == request.editorId();
        if (request.editorId() == finishedEditorId
                || (request.finalWatermarks() != null && request.importPlan() == null)) {
            finishedEditorId = request.editorId();
            editor = isCurrent ? null : current;
            context.sendJobMessage(job, senderName, createDirective(request, EditStatus.FINISHED, ""));
        } else if (current != null && !isCurrent && !isOwner) {
            context.sendMessage(senderName, createDirective(request, EditStatus.WAITING, EditReasons.OTHER_EDITOR));
        } else if (isOwner || request.attempt() == 0) {
            Editor sender = current != null && isCurrent ? current : new Editor(senderName, request);
            sender.detector.recordMessage();
            sender.request = request;
            sender.attempt = isOwner ? request.attempt() : sender.attempt;
            editor = sender;
            sendDirective(sender, job);
        }
    }

    public void handleCommit(JobRecord job, Change change) {
        Editor current = findEditor();
        if (current == null) {
            return;
        }
        if (change instanceof StartEdit start
                && start.editorId() == current.request.editorId()
                && current.request.attempt() == 0) {
            current.attempt = job.attempt().number();
        }
        sendDirective(current, job);
    }

    /** Returns whether an editor waits for an attempt or has one. */
    public boolean hasEditor() {
        return findEditor() != null;
    }

    public boolean isHoldingAttempt(JobRecord job) {
        Editor current = findEditor();
        return current != null
                && current.attempt != 0
                && current.attempt == job.attempt().number();
    }

    /** Returns the creation of an import's job, or null. */
    public @Nullable CreateJob planCreation() {
        Editor current = findEditor();
        ImportPlan plan = current == null ? null : current.request.importPlan();
        if (current == null || plan == null) {
            return null;
        }
        int keyGroupCount = plan.keyGroupCount() > 0
                ? plan.keyGroupCount()
                : new ShardCapacity(context, storage).chooseKeyGroupCount(plan.positions(), 0);
        Placement placement = storage.planFirstPlacement(keyGroupCount, plan.positions(), current.arrivalNanos);
        return placement == null ? null : new CreateJob(plan.instanceId(), placement);
    }

    public @Nullable Change planEdit(JobRecord job, CheckpointTracker tracker) {
        Editor current = findEditor();
        if (current == null) {
            return null;
        }
        EditRequest request = current.request;
        ImportPlan plan = request.importPlan();
        if (plan != null && plan.discardedJobId() == job.jobId()) {
            CreateJob creation = planCreation();
            return creation == null ? null : new Change.ReplaceImport(creation);
        } else if (!isHoldingAttempt(job)) {
            boolean canStart = request.attempt() == 0
                    && job.isEditable()
                    && job.recoveryPoint()
                            .listPendingOutputEpochs(tracker.getPublishedEpoch(job))
                            .isEmpty()
                    && storage.hasQuorumReported(job);
            return canStart
                    ? new StartEdit(
                            request.editorId(),
                            tracker.declineAll(job, "The attempt ended: a command changes the state"))
                    : null;
        }
        StagedEdit staged = request.staged();
        if (request.attempt() != job.attempt().number()) {
            return null;
        } else if (staged != null && staged.epoch() > job.getCompleted().epoch()) {
            return new CommitEdit(
                    new CheckpointId(request.attempt(), staged.epoch()),
                    staged.placementVersion(),
                    staged.progress(),
                    staged.maxWatermark(),
                    context.environment.getEpochMillis());
        }
        long[] watermarks = request.finalWatermarks();
        if (plan == null || watermarks == null) {
            return null;
        }
        return new FinishImport(
                plan.replacesJob(),
                plan.catalog(),
                plan.positions(),
                watermarks,
                plan.eventTime(),
                plan.formerPartitionCounts(),
                storage.recovery.findHighestAttempt(request.jobName()),
                request.replacedCheckpoint(),
                plan.commandSchemas(),
                plan.skippedRecords(),
                plan.origin(),
                context.environment.getEpochMillis());
    }

    private @Nullable Editor findEditor() {
        if (editor != null && !editor.detector.isAlive()) {
            editor = null;
        }
        return editor;
    }

    private void sendDirective(Editor receiver, @Nullable JobRecord job) {
        EditDirective directive;
        if (job != null && isHoldingAttempt(job)) {
            var grant = new EditGrant(
                    job.jobId(),
                    job.instanceId(),
                    job.attempt().number(),
                    job.getCompleted(),
                    job.editProgress(),
                    job.catalog(),
                    job.placement(),
                    job.recoveryPoint().getEventTime().expiryLimit());
            directive = new EditDirective(receiver.request.editorId(), EditStatus.GRANTED, "", grant);
        } else {
            String recordWait = job == null ? storage.recovery.recordQuorum.describeWait() : "";
            String reason = job == null || !storage.hasQuorumReported(job)
                    ? (recordWait.isEmpty() ? "the storage nodes" : recordWait)
                    : !job.isEditable()
                            ? "a worker of job='%s' to complete an aligned checkpoint".formatted(jobName)
                            : "job='%s' %s up to checkpoint %s"
                                    .formatted(jobName, EditReasons.UNPUBLISHED_OUTPUT, job.getCompleted());
            directive = createDirective(receiver.request, EditStatus.WAITING, reason);
        }
        context.sendJobMessage(directive.grant() == null ? null : job, receiver.nodeName, directive);
    }

    public static EditDirective createDirective(EditRequest request, EditStatus status, String reason) {
        return new EditDirective(request.editorId(), status, reason, null);
    }
}
