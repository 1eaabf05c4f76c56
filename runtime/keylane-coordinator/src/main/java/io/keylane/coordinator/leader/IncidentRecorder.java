package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.CoordinatorStatus;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.monitoring.WorkerObservation;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.RecordIncident;
import io.keylane.coordinator.state.IncidentHistory;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.coordinator.state.StoredIncident;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Collects the incidents of one job that need no new attempt, until they are committed. */
final class IncidentRecorder {
    /**
     * The start of this leadership.
     *
     * @param previousHistory the incidents of the earlier leaders
     * @param previousEndMillis the time of the previous leader's last checkpoint or incident
     */
    private record Election(StoredIncident incident, IncidentHistory previousHistory, long previousEndMillis) {
        /** A job that waits for a worker commits nothing, so the previous leader may have outlived {@code previousEndMillis}. */
        boolean wasWaitingForWorker() {
            return previousHistory.incidents().stream()
                    .anyMatch(earlier -> earlier.outputGapMillis() == StoredIncident.UNFINISHED_GAP
                            && earlier.cause() == StoredIncident.Cause.WORKER_LOST);
        }

        /** Returns whether an earlier leader may have recorded the loss that preceded the node's latest start. */
        boolean mayHaveRecordedLoss(String nodeName) {
            StoredIncident last = wasWaitingForWorker()
                    ? previousHistory.findLastIncident(nodeName)
                    : previousHistory.findOpenIncident(nodeName);
            return last != null && last.cause() == StoredIncident.Cause.COORDINATOR_LOST;
        }
    }

    /** A worker reports an outage after 2 s without an answer. */
    private static final long MAX_OUTAGE_DETECTION_MILLIS = 2500;

    private final LeaderContext context;
    private final Queue<Change> pendingChanges = new ArrayDeque<>();
    private final Map<String, Boolean> availabilityByNode = new HashMap<>();

    /** The output time of {@link #trackConnectorOutage} at the previous sample. */
    private long previousOutputMillis = Long.MAX_VALUE;

    /** No outage of a connector for all workers has begun before this time, as far as this leader knows. */
    private long reachableEpochMillis;

    /** Null if the job did not run at this leadership's start. */
    private @Nullable Election election;

    /** Whether the election may have waited for the start of a coordinator. Otherwise it has directly followed the loss. */
    private boolean hasRestartedCoordinator;

    IncidentRecorder(LeaderContext context) {
        this.context = context;
    }

    void recordLeaderChange(String jobName) {
        String nodeName = context.environment.getEndpoint().name();
        StoredIncident incident = createIncident(
                nodeName,
                StoredIncident.Cause.LEADER_CHANGED,
                "coordinator '%s' became the leader in term %d".formatted(nodeName, context.term));
        IncidentHistory history = context.state.getIncidents(jobName);
        List<StoredCheckpoint> last = context.state.getHistory(jobName).listCheckpoints(null, 1);
        long previousEndMillis = history.incidents().stream()
                .mapToLong(StoredIncident::epochMillis)
                .reduce(last.isEmpty() ? incident.epochMillis() : last.get(0).completionEpochMillis(), Math::max);
        election = new Election(incident, history, Math.min(previousEndMillis, incident.epochMillis()));
        addIncident(incident);
    }

    /** Records a worker that has left on request, if its last incident or the next attempt would show it as lost. */
    void recordDeparture(WorkerSession session, JobRecord job) {
        StoredIncident last = context.state.getIncidents(job.name()).findOpenIncident(session.getName());
        boolean isAwaited = session.isMemberOf(job) && !job.lifecycle().needsNewWorker();
        if (isAwaited || (last != null && last.cause() == StoredIncident.Cause.WORKER_LOST)) {
            addIncident(new StoredIncident(
                    session.getName(),
                    StoredIncident.Cause.WORKER_LEFT,
                    "worker '%s' left on request".formatted(session.getName()),
                    context.environment.getEpochMillis(),
                    0,
                    isAwaited ? StoredIncident.UNFINISHED_GAP : 0));
        }
    }

    /** Records the storage nodes and coordinators that have become unavailable, or have returned. */
    void recordNodeLosses(StatusResponse status) {
        IncidentHistory history = context.state.getIncidents(status.job());
        hasRestartedCoordinator |= status.coordinators().stream()
                .anyMatch(node -> !availabilityByNode.containsKey(node.name()) && hasStartedSincePreviousLeader(node));
        for (CoordinatorStatus node : status.coordinators()) {
            if (node.isAlive() && !availabilityByNode.containsKey(node.name())) {
                recordUnobservedRestart(history, node);
            }
            if (!node.isUnknown()) {
                String failure = node.isAlive() ? "" : "coordinator '%s' is unreachable".formatted(node.name());
                updateAvailability(history, node.name(), StoredIncident.Cause.COORDINATOR_LOST, failure);
            }
        }
        // A new leader has yet to hear from the storage nodes.
        if (!context.clock.hasElapsed(0, context.timeouts.silence().multipliedBy(2))) {
            return;
        }
        for (var node : status.storageNodes()) {
            if (node.shardCount() > 0 || node.describeFailure().isEmpty()) {
                updateAvailability(history, node.name(), StoredIncident.Cause.STORAGE_LOST, node.describeFailure());
            }
        }
    }

    /**
     * Records the start and the end of an outage for all workers. Checkpoints continue during it, so they do not end its gap.
     *
     * @param workers the live ones
     * @param outputMillis the trigger time of the newest checkpoint whose output is visible, or 0
     */
    void trackConnectorOutage(String jobName, List<WorkerObservation> workers, long outputMillis) {
        boolean hasNewOutput = outputMillis > previousOutputMillis;
        previousOutputMillis = outputMillis;
        if (!pendingChanges.isEmpty()) {
            return;
        }
        long nowMillis = context.environment.getEpochMillis();
        StoredIncident outage = context.state.getIncidents(jobName).outage();
        if (outage == null) {
            if (workers.stream().noneMatch(worker -> worker.connectorOutage().isEmpty())) {
                addIncident(new StoredIncident(
                        "",
                        StoredIncident.Cause.CONNECTOR_UNREACHABLE,
                        workers.get(0).connectorOutage(),
                        // Another incident may have stopped the output earlier.
                        outputMillis == 0
                                ? nowMillis
                                : Math.min(Math.max(outputMillis, reachableEpochMillis), nowMillis),
                        0,
                        StoredIncident.UNFINISHED_GAP));
            } else {
                reachableEpochMillis = nowMillis - MAX_OUTAGE_DETECTION_MILLIS;
            }
        } else if (hasNewOutput
                // A process that has just started has not yet noticed the outage.
                && workers.stream()
                        .anyMatch(worker ->
                                worker.isMember() && worker.connectorOutage().isEmpty())) {
            // The new output's checkpoint may date from the outage, so outputMillis is not its end.
            addIncident(outage.withOutputGap(Math.max(0, nowMillis - outage.epochMillis())));
        }
    }

    @Nullable
    Change planChange() {
        return pendingChanges.peek();
    }

    void handleCommit(Change change) {
        pendingChanges.remove(change);
    }

    private boolean hasStartedSincePreviousLeader(CoordinatorStatus node) {
        return election != null
                && node.isAlive()
                && context.environment.getEpochMillis() - node.uptimeMillis() > election.previousEndMillis();
    }

    /** Records the loss of a coordinator that has started after the previous leader's end, unless that leader has recorded it. */
    private void recordUnobservedRestart(IncidentHistory history, CoordinatorStatus node) {
        if (election != null && hasStartedSincePreviousLeader(node) && !election.mayHaveRecordedLoss(node.name())) {
            addLossBeforeElection(
                    election,
                    history,
                    node.name(),
                    StoredIncident.Cause.COORDINATOR_LOST,
                    "coordinator '%s' was lost, and has restarted".formatted(node.name()));
            availabilityByNode.put(node.name(), false);
        }
    }

    /** {@code failure} is empty for an available node. At its first call for a node, a leader relies on the history. */
    private void updateAvailability(
            IncidentHistory history, String nodeName, StoredIncident.Cause cause, String failure) {
        StoredIncident open = history.findOpenIncident(nodeName);
        Boolean observed = availabilityByNode.put(nodeName, failure.isEmpty());
        boolean wasAvailable = observed == null ? open == null || open.cause() != cause : observed;
        if (failure.isEmpty() && !wasAvailable) {
            pendingChanges.add(new Change.RecordReturn(nodeName));
        } else if (!failure.isEmpty() && wasAvailable) {
            if (observed == null && election != null) {
                addLossBeforeElection(election, history, nodeName, cause, failure);
            } else {
                addIncident(createIncident(nodeName, cause, failure));
            }
        }
    }

    /** The loss gets the election's gap. If a coordinator's has left no majority, it gets the time of the previous leader's end. */
    private void addLossBeforeElection(
            Election start, IncidentHistory history, String nodeName, StoredIncident.Cause cause, String description) {
        long gapMillis = history.incidents().stream()
                .filter(incident ->
                        incident.withOutputGap(StoredIncident.UNFINISHED_GAP).equals(start.incident()))
                .mapToLong(StoredIncident::outputGapMillis)
                .findAny()
                .orElse(StoredIncident.UNFINISHED_GAP);
        long lossMillis = cause == StoredIncident.Cause.COORDINATOR_LOST
                        && hasRestartedCoordinator
                        && !start.wasWaitingForWorker()
                ? start.previousEndMillis()
                : start.incident().epochMillis();
        addIncident(new StoredIncident(nodeName, cause, description, lossMillis, 0, gapMillis));
    }

    private StoredIncident createIncident(String nodeName, StoredIncident.Cause cause, String description) {
        return new StoredIncident(
                nodeName, cause, description, context.environment.getEpochMillis(), 0, StoredIncident.UNFINISHED_GAP);
    }

    private void addIncident(StoredIncident incident) {
        pendingChanges.add(new RecordIncident(incident));
    }
}
