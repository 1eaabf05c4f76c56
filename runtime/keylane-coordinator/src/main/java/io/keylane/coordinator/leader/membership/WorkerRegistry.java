package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.planning.PositionPlanner;
import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.BroadcastSources;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.OperatorConnections;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import io.keylane.protocol.message.ControlMessage.RegistrationRequest;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.message.HealthMessage.HealthReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The worker processes of one job, at most one per node name, and their admission. */
public final class WorkerRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerRegistry.class);

    private final LeaderContext context;
    public final WorkerTimeouts timeouts;
    private final Map<String, WorkerSession> sessions = new TreeMap<>();
    private final ReplacedWorkers replacedWorkers;
    private final StopTime stopTime;

    /** The stored state that all admitted processes can read. */
    private StateCatalog admissionCatalog = StateCatalog.EMPTY;

    public WorkerRegistry(LeaderContext context) {
        this.context = context;
        this.timeouts = new WorkerTimeouts(context);
        this.replacedWorkers = new ReplacedWorkers(context);
        this.stopTime = new StopTime(context.environment);
    }

    /** Gives the workers of an attempt that another leader has started a full timeout to report. */
    public void expectWorkers(Attempt attempt) {
        for (AssignedWorker worker : attempt.workers()) {
            if (!sessions.containsKey(worker.endpoint().name())) {
                WorkerSession session = addSession(
                        worker.endpoint(), worker.incarnation(), attempt.graphFingerprint(), worker.tasks().length);
                session.isAdmitted = true;
                context.sendMessage(session.getName(), new RegistrationRequest());
            }
        }
    }

    /** Returns the session of the registered process, or null if that process has been replaced. */
    public @Nullable WorkerSession handleRegistration(WorkerRegistration registration, boolean isReplayTool) {
        String name = registration.endpoint().name();
        WorkerSession session = sessions.get(name);
        if (session != null && session.incarnation != registration.incarnation()) {
            if (replacedWorkers.rejectMessage(session, registration.incarnation())) {
                return null;
            }
            replacedWorkers.recordReplacement(session, registration.incarnation());
            session = null;
        }
        if (session == null) {
            session = addSession(
                    registration.endpoint(),
                    registration.incarnation(),
                    registration.graphFingerprint(),
                    registration.taskCount());
        }
        session.registration = registration;
        session.isReplayTool = isReplayTool;
        stopTime.recordStart(session, registration);
        recordMessage(session);
        return session;
    }

    /** Returns the session of the reporting process, if it has one. Requests a missing registration. */
    public @Nullable WorkerSession handleReport(String name, WorkerReport report) {
        WorkerSession current = sessions.get(name);
        if (current != null && replacedWorkers.rejectMessage(current, report.incarnation())) {
            return null;
        }
        WorkerSession session = findSession(name, report.incarnation());
        if (session == null || session.registration == null) {
            context.sendMessage(name, new RegistrationRequest());
        }
        if (session != null) {
            recordMessage(session);
            session.health.connectorOutage = report.connectorOutage();
            session.health.writerOutage = report.writerOutage();
            session.health.backfillFailure = report.backfillFailure();
            if (report.phase().compareTo(session.phase) > 0) {
                session.phase = report.phase();
                session.leaveNanos = context.clock.getNanos();
            }
        }
        return session;
    }

    public void handleHealthReport(String name, HealthReport report) {
        WorkerSession session = findSession(name, report.incarnation());
        if (session != null) {
            session.health.handleReport(report);
        }
    }

    /** Returns whether the hint has made a worker dead. */
    public boolean handleDisconnect(String name) {
        WorkerSession session = sessions.get(name);
        return session != null && session.detector.recordDisconnect();
    }

    /** Forgets a node that now runs another job. */
    public void removeWorker(String name) {
        sessions.remove(name);
    }

    public Collection<WorkerSession> getSessions() {
        return sessions.values();
    }

    public List<WorkerSession> getAdmitted() {
        return sessions.values().stream().filter(session -> session.isAdmitted).toList();
    }

    /** Omits the dead processes whose admission only the next update withdraws. */
    public int countAvailable() {
        return (int) getAdmitted().stream()
                .filter(session -> session.detector.isAlive())
                .count();
    }

    /** Returns the admitted processes that neither leave nor are excluded. */
    public List<WorkerSession> getEligible() {
        return sessions.values().stream()
                .filter(session -> session.isAdmitted
                        && !session.isLeaving()
                        && session.exclusion == null
                        && !session.isReplayTool)
                .toList();
    }

    /** Returns a command that should replay the exchange log of {@code job} or publish its output, because no worker will, or null. */
    public @Nullable WorkerSession findReplayTool(JobRecord job) {
        return sessions.values().stream()
                .filter(session -> session.isReplayTool && session.isAdmitted && !session.isKnownTo(job))
                .filter(tool ->
                        job.recoveryPoint().hasPendingWork() && canReplayLog(tool, job) && !hasResumingWorker(job))
                .findFirst()
                .orElse(null);
    }

    public boolean isReplayToolRunning(JobRecord job) {
        return sessions.values().stream().anyMatch(session -> session.isReplayTool && session.isMemberOf(job));
    }

    /** Returns whether a process that has started since {@code job} stopped or failed is about to resume it. */
    public boolean hasResumingWorker(JobRecord job) {
        return getEligible().stream().anyMatch(session -> !session.isKnownTo(job));
    }

    /** Names a state or field of {@code plan} that an eligible process could otherwise read and would discard, or returns null. */
    public @Nullable String findDiscardedField(ImportPlan plan) {
        return getEligible().stream()
                .map(session -> session.registration)
                .filter(Objects::nonNull)
                .map(WorkerRegistration::schemas)
                .filter(schemas -> plan.catalog().findUpgradeConflict(schemas) == null)
                .map(schemas -> ImportedFields.findDiscardedField(plan.catalog(), plan.commandSchemas(), schemas))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns the first worker of {@code attempt} that is dead, replaced or refused, or null. */
    public @Nullable AssignedWorker findLostWorker(Attempt attempt) {
        for (AssignedWorker worker : attempt.workers()) {
            WorkerSession session = findSession(worker.endpoint().name(), worker.incarnation());
            if (session == null || !session.isAdmitted || !session.detector.isAlive()) {
                return worker;
            }
        }
        return null;
    }

    /** Forgets and returns the processes that have left on request, and that no running attempt needs. */
    public List<WorkerSession> removeDepartedWorkers(@Nullable JobRecord job) {
        List<WorkerSession> departed = sessions.values().stream()
                .filter(session -> (session.isLeaving() || session.isReplayTool)
                        && !session.detector.isAlive()
                        && (job == null || !job.lifecycle().isActive() || !session.isMemberOf(job)))
                .toList();
        departed.forEach(session -> sessions.remove(session.getName()));
        return departed;
    }

    /** Withdraws the admission of dead processes, and admits or refuses the waiting ones. */
    public void updateAdmissions(@Nullable JobRecord job) {
        if (job != null) {
            stopTime.markEarlierProcesses(job, sessions.values());
        }
        if (job != null && !job.storedCatalog().equals(admissionCatalog)) {
            admissionCatalog = job.storedCatalog();
            // The last checkpoint of a replaced version may complete after its successor was admitted.
            sessions.values()
                    .forEach(session -> session.isAdmitted &=
                            session.registration == null || findUpgradeConflict(job, session.registration) == null);
        }
        for (WorkerSession session : sessions.values()) {
            session.isAdmitted &= canReadExchangeLog(session, job);
            if (session.isAdmitted && !session.detector.isAlive()) {
                LOG.warn("Worker '{}' is dead: it has stopped reporting", session.getName());
                session.isAdmitted = false;
            }
        }
        for (WorkerSession session : sessions.values()) {
            WorkerRegistration registration = session.registration;
            if (!session.isAdmitted && session.refusal == null && registration != null && session.detector.isAlive()) {
                decideAdmission(session, registration, job);
            }
        }
    }

    /** Admits the registered processes anew, after the job's catalog or key group count has been committed. */
    public void repeatAdmissions(JobRecord job) {
        sessions.values().forEach(session -> session.isAdmitted &= session.registration == null);
        // The attempt's workers go first, so that a conflict refuses the others.
        for (AssignedWorker worker : job.attempt().workers()) {
            WorkerSession session = findSession(worker.endpoint().name(), worker.incarnation());
            if (session != null && session.refusal == null && session.detector.isAlive()) {
                session.isAdmitted = true;
            }
        }
        updateAdmissions(job);
    }

    /** Refuses the workers of a job that cannot be created. */
    public void refuseAdmittedWorkers(String reason) {
        for (WorkerSession session : getAdmitted()) {
            session.isAdmitted = false;
            refuseWorker(session, reason);
        }
    }

    private int getKeyGroupCount(WorkerRegistration registration, @Nullable JobRecord job) {
        return job != null
                ? job.placement().getShardCount()
                : context.chooseKeyGroupCount(registration.startPositions());
    }

    private static @Nullable String findUpgradeConflict(JobRecord job, WorkerRegistration registration) {
        String conflict = job.storedCatalog().findUpgradeConflict(registration.schemas());
        conflict = conflict != null ? conflict : PositionPlanner.findConflict(job, registration);
        return conflict != null
                ? conflict
                : new OperatorConnections(
                                job.storedCatalog(), job.recoveryPoint().getWatermarks())
                        .findConflict(registration.schemas());
    }

    private void decideAdmission(WorkerSession session, WorkerRegistration registration, @Nullable JobRecord job) {
        int keyGroupCount = getKeyGroupCount(registration, job);
        if (registration.taskCount() < 1 || registration.taskCount() > keyGroupCount) {
            refuseWorker(
                    session,
                    "taskCount=%d must be between 1 and the job's keyGroupCount=%d"
                            .formatted(registration.taskCount(), keyGroupCount));
            return;
        }
        String schemaConflict = job == null ? null : findUpgradeConflict(job, registration);
        if (schemaConflict != null) {
            refuseWorker(session, schemaConflict);
            return;
        }
        String discardedField = job == null
                ? null
                : ImportedFields.findDiscardedField(job.storedCatalog(), job.importSchemas(), registration.schemas());
        if (discardedField != null) {
            refuseWorker(
                    session,
                    ("This version of the job lacks %s, whose imported values it would discard. Start the version"
                                    + " that the import or restore was run with, or repeat that command with this version")
                            .formatted(discardedField));
            return;
        }
        if (session.isReplayTool) {
            decideToolAdmission(session, job);
            return;
        }
        if (job != null && job.getWorkerLifecycle().needsNewWorker() && !session.isKnownTo(job)) {
            refuseSupersededWorkers(session, job);
        }
        int taskCount = registration.taskCount();
        boolean hasConflict = false;
        for (WorkerSession other : getAdmitted()) {
            if (other.isReplayTool) {
                continue;
            }
            taskCount += other.taskCount;
            String conflict = null;
            if (!session.hasSameGraph(other)) {
                conflict =
                        ("The job's code, the job graph, its states or the job's shared arguments differ from those of the running worker"
                                        + " '%s'. Stop all workers of job='%s' to change the job")
                                .formatted(other.getName(), registration.jobName());
            } else if (session.hasOtherDestination(other)) {
                conflict = describeOtherDestination(session, other);
            } else if (taskCount > keyGroupCount) {
                conflict = "With taskCount=%d more, the job would have more tasks than its keyGroupCount=%d"
                        .formatted(registration.taskCount(), keyGroupCount);
            }
            // The other process may be about to end. Only a later report proves the conflict.
            if (conflict != null
                    && !other.isLeaving()
                    && other.detector.getLastMessageNanos() - session.arrivalNanos
                            > context.timeouts.disconnect().toNanos()) {
                if (!session.hasSameGraph(other)) {
                    session.requiredSources =
                            other.registration == null ? listAttemptSources(job) : other.registration.listSourceNames();
                }
                refuseWorker(session, conflict);
                return;
            }
            // A new leader learns the destination of an attempt's worker only from its registration.
            hasConflict |= conflict != null
                    || (other.registration == null
                            && !session.getDestinationId().isEmpty());
        }
        if (!hasConflict && !canReadExchangeLog(session, job)) {
            session.requiredSources = listAttemptSources(job);
            refuseWorker(
                    session,
                    ("job='%s' has ended at an unaligned checkpoint, whose logged records need the previous operators and record formats."
                                    + " Start a worker of that version, and stop the job before you change it. If its input is gone, 'savepoint create' with that version applies the records")
                            .formatted(registration.jobName()));
            return;
        }
        if (!hasConflict && !canPublishDeferredOutput(session, job)) {
            session.requiredSources = listAttemptSources(job);
            refuseWorker(
                    session,
                    ("job='%s' has output that a destination has refused, and only its previous version can publish that. Start a"
                                    + " worker of that version, or export the state and import it with --replace")
                            .formatted(registration.jobName()));
            return;
        }
        // This follows the refusals with requiredSources, after which a worker may register as the running version.
        String inputConflict = hasConflict ? null : PositionPlanner.findForgottenPartition(job, registration);
        if (inputConflict == null && !hasConflict && job != null) {
            inputConflict = BroadcastSources.findConflict(job, registration);
        }
        if (inputConflict != null) {
            refuseWorker(session, inputConflict);
            return;
        }
        session.isAdmitted = !hasConflict;
    }

    private static List<String> listAttemptSources(@Nullable JobRecord job) {
        return job == null
                ? List.of()
                : job.attempt().partitions().stream()
                        .map(assigned -> assigned.position().source())
                        .distinct()
                        .toList();
    }

    /** The replay runs the job's functions and publishes their output, so the command must not bring another version. */
    private void decideToolAdmission(WorkerSession tool, @Nullable JobRecord job) {
        tool.isAdmitted = job == null || !job.recoveryPoint().hasPendingWork() || canReplayLog(tool, job);
        if (!tool.isAdmitted) {
            refuseWorker(
                    tool,
                    "The job's code or arguments differ from those of its last workers. Start one of these workers, or use their class path");
        }
    }

    private static boolean canReplayLog(WorkerSession tool, JobRecord job) {
        String lastFingerprint = job.getLastGraphFingerprint();
        boolean isReleasedVersion = !lastFingerprint.isEmpty()
                && tool.registration != null
                && lastFingerprint.equals(tool.registration.releasedGraphFingerprint());
        return (lastFingerprint.equals(tool.graphFingerprint) || isReleasedVersion) && canReadExchangeLog(tool, job);
    }

    /** Stored output names its destinations by their indexes, and a deferring command may have stored no progress that maps them. */
    private static boolean canPublishDeferredOutput(WorkerSession session, @Nullable JobRecord job) {
        return job == null
                || job.recoveryPoint().deferredOutputs().isEmpty()
                || job.recoveryPoint().graphFingerprint().equals(session.graphFingerprint);
    }

    private static boolean canReadExchangeLog(WorkerSession session, @Nullable JobRecord job) {
        EpochVector vector = job == null ? null : job.recoveryPoint().findLoggedVector();
        return vector == null
                || session.registration == null
                || vector.isReadableWith(session.registration.exchangeFingerprint());
    }

    /** The idle processes of a stopped or failed job give way to a new process with another version or destination. */
    private void refuseSupersededWorkers(WorkerSession successor, JobRecord job) {
        for (WorkerSession other : getAdmitted()) {
            if (other.isKnownTo(job)
                    && !other.isLeaving()
                    && (!successor.hasSameGraph(other) || successor.hasOtherDestination(other))) {
                other.isAdmitted = false;
                refuseWorker(
                        other,
                        successor.hasSameGraph(other)
                                ? describeOtherDestination(other, successor)
                                : "Worker '%s' resumes job='%s' with another version. Restart this worker with that version"
                                        .formatted(successor.getName(), job.name()));
            }
        }
    }

    private static String describeOtherDestination(WorkerSession refused, WorkerSession other) {
        return ("Its sinks have reached the system with id=%s, but those of worker '%s' the one with id=%s."
                        + " Check which system answers at their address, and start this worker again")
                .formatted(refused.getDestinationId(), other.getName(), other.getDestinationId());
    }

    private void refuseWorker(WorkerSession session, String reason) {
        LOG.warn("Refusing worker '{}': {}", session.getName(), reason);
        session.refusal = reason;
        context.sendMessage(
                session.getName(), new RegistrationRefusal(session.incarnation, reason, session.requiredSources));
    }

    private void recordMessage(WorkerSession session) {
        if (!session.detector.isAlive()) {
            session.arrivalNanos = context.clock.getNanos();
        }
        session.hasReported = true;
        session.detector.recordMessage(timeouts.computeTimeoutNanos(session));
        if (session.refusal != null) {
            context.sendMessage(
                    session.getName(),
                    new RegistrationRefusal(session.incarnation, session.refusal, session.requiredSources));
        }
    }

    @Nullable
    WorkerSession findSession(String name, long incarnation) {
        WorkerSession session = sessions.get(name);
        return session != null && session.incarnation == incarnation ? session : null;
    }

    private WorkerSession addSession(NodeEndpoint endpoint, long incarnation, String graphFingerprint, int taskCount) {
        WorkerSession session = new WorkerSession(context, endpoint, incarnation, graphFingerprint, taskCount);
        sessions.put(endpoint.name(), session);
        // A command has no listener.
        if (!endpoint.host().isEmpty()) {
            context.environment.getTransport().registerEndpoint(endpoint);
        }
        return session;
    }
}
