package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.health.Connectivity;
import io.keylane.coordinator.health.Readmission;
import io.keylane.coordinator.health.Symptom;
import io.keylane.coordinator.health.WorkerSpeeds;
import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.checkpoint.OutputDelay;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredIncident;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.HealthMessage.ProbeTargets;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import io.keylane.protocol.message.HealthMessage.SpeedTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which live workers of one job get no tasks, in {@link WorkerSession#exclusion}.
 *
 * <p>Invariants, which keep the detector from causing an outage:
 *
 * <ul>
 *   <li>A symptom is a difference from other workers. A member is excluded once it has lasted, and while the job is delayed.
 *   <li>Delays and speed tests keep at most half of the workers out, and at least one worker is never excluded.
 * </ul>
 */
public final class WorkerExclusions {
    private static final Symptom LOST = new Symptom(StoredIncident.Cause.WORKER_LOST, "was lost");
    private static final Duration CONNECTIVITY_CONFIRMATION = Duration.ofSeconds(1);

    /** If most workers have a symptom, the others may only be late to notice the same outage. */
    private static final Duration MAJORITY_CONFIRMATION = Duration.ofSeconds(6);

    private static final Duration SPEED_CONFIRMATION = Duration.ofSeconds(3);
    private static final Duration BOTTLENECK_CONFIRMATION = Duration.ofSeconds(10);
    private static final Duration SPEED_TEST_INTERVAL = Duration.ofSeconds(5);

    /** A worker without tasks must not have been paused for this long. */
    private static final Duration PAUSE_MEMORY = Duration.ofSeconds(2);

    /** Whether the job was behind its input at the last sample. */
    private boolean hasSourceBacklog;

    private Set<String> laggingWorkers = Set.of();

    private final LeaderContext context;
    private final WorkerRegistry workers;
    private final StorageRegistry storage;
    private final OutputDelay outputDelay;
    private long evaluationNanos;

    public WorkerExclusions(LeaderContext context, WorkerRegistry workers, StorageRegistry storage) {
        this.context = context;
        this.workers = workers;
        this.storage = storage;
        this.outputDelay = new OutputDelay(context.clock);
    }

    /** {@code workerNames} are those whose own partitions have a backlog. */
    public void setBacklog(boolean isJobBehind, Set<String> workerNames) {
        hasSourceBacklog = isJobBehind;
        laggingWorkers = workerNames;
    }

    public boolean isLagging(String workerName) {
        return laggingWorkers.contains(workerName);
    }

    /** Returns the speed of each worker that has reported a sample, by name. */
    public Map<String, Double> computeSpeeds() {
        Map<String, Double> speeds = new HashMap<>();
        for (WorkerSession session : workers.getAdmitted()) {
            ProcessorSample sample = session.health.findSample();
            if (sample != null) {
                speeds.put(session.getName(), WorkerSpeeds.computeSpeed(sample));
            }
        }
        return speeds;
    }

    public void updateExclusions(JobRecord job, CheckpointTracker tracker) {
        List<WorkerSession> sessions = workers.getAdmitted().stream()
                .filter(session -> !session.isLeaving() && !session.isReplayTool)
                .toList();
        boolean isSettled = sessions.stream()
                        .allMatch(session ->
                                session.health.evaluatedAttempt == job.attempt().number())
                && sessions.stream().anyMatch(session -> session.exclusion == null);
        if (isSettled && !context.clock.hasElapsed(evaluationNanos, context.timeouts.tick())) {
            return;
        }
        long elapsedNanos = context.clock.getNanos() - evaluationNanos;
        evaluationNanos += elapsedNanos;
        outputDelay.recordProgress(job, tracker);
        sendProbeTargets(job, sessions);
        Map<String, Symptom> connectivity = findConnectivitySymptoms(job, sessions);
        Duration confirmation =
                2 * connectivity.size() > sessions.size() ? MAJORITY_CONFIRMATION : CONNECTIVITY_CONFIRMATION;
        boolean isDelayExplained =
                connectivity.keySet().stream().anyMatch(name -> job.attempt().hasWorkerName(name));
        WorkerSpeeds speeds = collectSpeeds(job, sessions);
        List<WorkerSession> waiting = new ArrayList<>();
        for (WorkerSession session : sessions) {
            if (session.health.evaluatedAttempt != job.attempt().number()) {
                session.health.beginAttempt(job.attempt().number());
            }
            Symptom symptom = connectivity.get(session.getName());
            if (job.lifecycle().needsNewWorker()) {
                session.exclusion = null;
            } else if (session.isMemberOf(job)) {
                session.exclusion = confirmSymptom(
                        session.health,
                        symptom,
                        confirmation,
                        isDelayExplained ? null : speeds.findStraggler(session.getName()),
                        elapsedNanos);
                boolean isBehind = hasSourceBacklog || laggingWorkers.contains(session.getName());
                Symptom bottleneck = confirmBottleneck(
                        session.health,
                        isBehind && !isDelayExplained ? speeds.findBottleneck(session.getName()) : null,
                        elapsedNanos);
                session.exclusion = session.exclusion == null ? bottleneck : session.exclusion;
            } else {
                session.exclusion = symptom == null ? findReadmissionWait(job, session, speeds) : symptom;
                if (symptom == null && session.exclusion != null) {
                    waiting.add(session);
                }
            }
        }
        waiting.addAll(deferReadmissions(job, sessions));
        long eligibleCount =
                sessions.stream().filter(session -> session.exclusion == null).count();
        if (eligibleCount < Math.max(1, waiting.size())) {
            (waiting.isEmpty() ? sessions : waiting).forEach(session -> session.exclusion = null);
        }
        // The delay of a joining worker, and its warm-up, start when its exclusion ends.
        sessions.stream()
                .filter(session -> session.exclusion != null)
                .forEach(session -> session.arrivalNanos = evaluationNanos);
    }

    /** Returns an incident for each worker of the running attempt that is lost or excluded. */
    public List<StoredIncident> listIncidents(JobRecord job) {
        List<StoredIncident> incidents = new ArrayList<>();
        for (AssignedWorker worker : job.lifecycle().needsNewWorker()
                ? List.<AssignedWorker>of()
                : job.attempt().workers()) {
            WorkerSession session = workers.findSession(worker.endpoint().name(), worker.incarnation());
            Symptom symptom = session == null || !session.isAdmitted ? LOST : session.exclusion;
            if (symptom != null) {
                incidents.add(createIncident(job, worker.endpoint().name(), symptom));
            }
        }
        return incidents;
    }

    /** Returns the incidents of {@link #listIncidents} that the log lacks. */
    public List<StoredIncident> listUnrecordedIncidents(JobRecord job) {
        return listIncidents(job).stream()
                .filter(incident -> findRecordedEnd(job, incident.node()) == null)
                .toList();
    }

    /** Returns the incident that has recorded the end of a member's process before the next attempt, or null. */
    private @Nullable StoredIncident findRecordedEnd(JobRecord job, String workerName) {
        StoredIncident incident = context.state.getIncidents(job.name()).findOpenIncident(workerName);
        return incident != null && incident.outputGapMillis() == StoredIncident.UNFINISHED_GAP ? incident : null;
    }

    private @Nullable Symptom confirmSymptom(
            WorkerHealth health,
            @Nullable Symptom connectivity,
            Duration confirmation,
            @Nullable Symptom speed,
            long elapsedNanos) {
        health.disconnectedNanos = connectivity == null ? 0 : health.disconnectedNanos + elapsedNanos;
        // One fast sample only postpones the exclusion of a slow worker.
        boolean isSlow = speed != null && outputDelay.isDelayed();
        health.slowNanos = Math.max(0, health.slowNanos + (isSlow ? elapsedNanos : -elapsedNanos));
        if (connectivity != null
                && health.disconnectedNanos >= confirmation.toNanos()
                // Checkpoints and output continue without the input of a worker that cannot read it.
                && (outputDelay.isDelayed() || connectivity.cause() == StoredIncident.Cause.CONNECTOR_UNREACHABLE)) {
            return connectivity;
        }
        return health.slowNanos >= SPEED_CONFIRMATION.toNanos() ? speed : null;
    }

    private static @Nullable Symptom confirmBottleneck(
            WorkerHealth health, @Nullable Symptom bottleneck, long elapsedNanos) {
        health.bottleneckNanos =
                Math.max(0, health.bottleneckNanos + (bottleneck == null ? -elapsedNanos : elapsedNanos));
        return health.bottleneckNanos >= BOTTLENECK_CONFIRMATION.toNanos() ? bottleneck : null;
    }

    private @Nullable Symptom findReadmissionWait(JobRecord job, WorkerSession session, WorkerSpeeds speeds) {
        String name = session.getName();
        StoredIncident incident = job.attempt().hasWorkerName(name)
                ? createIncident(job, name, LOST)
                : context.state.getIncidents(job.name()).findLastIncident(name);
        if (incident == null) {
            return null;
        }
        WorkerHealth health = session.health;
        ProcessorSample sample = health.findSample();
        if (sample != null && speeds.isMostlyPaused(sample)) {
            health.pauseDeadlineNanos = evaluationNanos + PAUSE_MEMORY.toNanos();
        }
        Symptom delay = Readmission.findDelay(incident, context.environment.getEpochMillis());
        if (delay != null) {
            return delay;
        } else if (evaluationNanos < health.pauseDeadlineNanos) {
            return new Symptom(StoredIncident.Cause.WORKER_SLOW, "has just been paused");
        }
        return incident.cause() == StoredIncident.Cause.WORKER_SLOW
                ? testSpeed(session, speeds.computeRequiredCores())
                : null;
    }

    /** Excludes and returns the formerly slow workers that could rejoin, unless their capacity justifies a handover. */
    private List<WorkerSession> deferReadmissions(JobRecord job, List<WorkerSession> sessions) {
        List<WorkerSession> recovered = new ArrayList<>();
        List<StoredIncident> incidents = new ArrayList<>();
        int memberCount = 0;
        for (WorkerSession session : sessions) {
            if (session.exclusion == null && session.isMemberOf(job)) {
                memberCount++;
            } else if (session.exclusion == null) {
                StoredIncident incident = context.state.getIncidents(job.name()).findOpenIncident(session.getName());
                if (incident != null && incident.cause() == StoredIncident.Cause.WORKER_SLOW) {
                    recovered.add(session);
                    incidents.add(incident);
                }
            }
        }
        // They join an attempt that starts for another reason at no cost.
        boolean isAttemptEnding = job.lifecycle().needsNewWorker()
                || memberCount < job.attempt().workers().size();
        Symptom delay = isAttemptEnding || recovered.isEmpty()
                ? null
                : Readmission.findHandoverDelay(incidents, memberCount, context.environment.getEpochMillis());
        recovered.forEach(session -> session.exclusion = delay);
        return delay == null ? List.of() : recovered;
    }

    /** An idle process does not show its speed, so the worker has to measure it. */
    private @Nullable Symptom testSpeed(WorkerSession session, double requiredCores) {
        WorkerHealth health = session.health;
        if (health.report != null && health.report.testedCores() > requiredCores) {
            return null;
        }
        if (evaluationNanos >= health.nextSpeedTestNanos) {
            health.nextSpeedTestNanos = evaluationNanos + SPEED_TEST_INTERVAL.toNanos();
            context.sendMessage(session.getName(), new SpeedTest((int) (1.5 * requiredCores) + 1));
        }
        return new Symptom(
                StoredIncident.Cause.WORKER_SLOW,
                String.format(Locale.ROOT, "must get %.2f cores in a speed test", requiredCores));
    }

    private Map<String, Symptom> findConnectivitySymptoms(JobRecord job, List<WorkerSession> sessions) {
        List<Connectivity.WorkerView> views = sessions.stream()
                .filter(session -> session.detector.isResponsive())
                .map(session -> new Connectivity.WorkerView(
                        session.getName(),
                        session.isMemberOf(job),
                        session.health.report == null ? List.of() : session.health.report.unreachableNodes(),
                        session.health.connectorOutage))
                .toList();
        storage.recordCutOffNodes(
                job,
                views.stream().map(Connectivity.WorkerView::unreachableNodes).toList());
        return Connectivity.findSymptoms(
                views, context.environment.getEndpoint().name(), job.placement(), storage::isResponsive);
    }

    private static WorkerSpeeds collectSpeeds(JobRecord job, List<WorkerSession> sessions) {
        Map<String, ProcessorSample> samples = new HashMap<>();
        for (WorkerSession session : sessions) {
            ProcessorSample sample = session.health.findSample();
            if (sample != null && session.isMemberOf(job)) {
                samples.put(session.getName(), sample);
            }
        }
        return new WorkerSpeeds(samples);
    }

    private void sendProbeTargets(JobRecord job, List<WorkerSession> sessions) {
        List<NodeEndpoint> peers =
                sessions.stream().map(session -> session.endpoint).toList();
        List<NodeEndpoint> liveNodes =
                job.placement().nodes().stream().filter(storage::isAlive).toList();
        // If the leader hears none, only the workers can tell whether they run.
        List<NodeEndpoint> storageNodes = liveNodes.isEmpty() ? job.placement().nodes() : liveNodes;
        int targetsId = List.of(peers, storageNodes).hashCode();
        for (WorkerSession session : sessions) {
            if (session.health.targetsId != targetsId) {
                session.health.targetsId = targetsId;
                context.sendMessage(session.getName(), new ProbeTargets(targetsId, peers, storageNodes));
            }
        }
    }

    private StoredIncident createIncident(JobRecord job, String workerName, Symptom symptom) {
        StoredIncident recorded = findRecordedEnd(job, workerName);
        if (recorded != null) {
            return recorded;
        }
        // The loss of most workers at once, as in a power loss, is no fault of any one of them.
        long lostCount = job.attempt().workers().stream().filter(this::isLost).count();
        StoredIncident previous = 2 * lostCount > job.attempt().workers().size()
                ? null
                : context.state.getIncidents(job.name()).findLastIncident(workerName);
        return Readmission.createIncident(workerName, symptom, previous, context.environment.getEpochMillis());
    }

    private boolean isLost(AssignedWorker worker) {
        WorkerSession session = workers.findSession(worker.endpoint().name(), worker.incarnation());
        return session == null || !session.isAdmitted;
    }
}
