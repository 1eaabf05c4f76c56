package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.state.Change.RecordIncident;
import io.keylane.coordinator.state.JobRecord;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Collects the incidents of one job that need no new attempt, until they are committed. */
final class IncidentRecorder {
    private final LeaderContext context;
    private final Queue<Incident> pendingIncidents = new ArrayDeque<>();
    private final Map<String, Boolean> availabilityByNode = new HashMap<>();

    /** The last outage of a connector for all workers, until the output has resumed. */
    private @Nullable Incident outage;

    IncidentRecorder(LeaderContext context) {
        this.context = context;
    }

    void recordLeaderChange() {
        String name = context.environment.getEndpoint().name();
        addIncident(
                name,
                Incident.Cause.LEADER_CHANGED,
                "coordinator '%s' became the leader in term %d".formatted(name, context.term));
    }

    /** Records a worker that has left on request, if its last incident or the next attempt would show it as lost. */
    void recordDeparture(WorkerSession session, JobRecord job) {
        Incident last = context.state.getIncidents(job.name()).findOpenIncident(session.getName());
        boolean isAwaited = session.isMemberOf(job) && !job.lifecycle().needsNewWorker();
        if (isAwaited || (last != null && last.cause() == Incident.Cause.WORKER_LOST)) {
            pendingIncidents.add(new Incident(
                    session.getName(),
                    Incident.Cause.WORKER_LEFT,
                    "worker '%s' left on request".formatted(session.getName()),
                    context.environment.getEpochMillis(),
                    0,
                    isAwaited ? Incident.UNFINISHED_GAP : 0));
        }
    }

    /** Records the storage nodes and coordinators that have become unavailable since the previous call. */
    void recordNodeLosses(StatusResponse status) {
        // A new leader has yet to hear from the nodes.
        if (!context.clock.hasElapsed(0, context.timeouts.silence().multipliedBy(2))) {
            return;
        }
        for (var node : status.storageNodes()) {
            if (updateAvailability(status, node.name(), node.describeFailure().isEmpty()) && node.shardCount() > 0) {
                addIncident(node.name(), Incident.Cause.STORAGE_LOST, node.describeFailure());
            }
        }
        for (var node : status.coordinators()) {
            if (updateAvailability(status, node.name(), node.isAlive() || node.isUnknown())) {
                addIncident(
                        node.name(),
                        Incident.Cause.COORDINATOR_LOST,
                        "coordinator '%s' is unreachable".formatted(node.name()));
            }
        }
    }

    /**
     * Records an outage when it has ended, because checkpoints continue during it and so do not show its gap.
     *
     * @param description what all workers cannot reach, or empty
     */
    void trackConnectorOutage(String description, long outputAgeMillis) {
        if (outage == null && !description.isEmpty()) {
            outage = new Incident(
                    "",
                    Incident.Cause.CONNECTOR_UNREACHABLE,
                    description,
                    // The time of the last output is replicated, so a new leader dates the outage alike.
                    context.environment.getEpochMillis() - outputAgeMillis,
                    0,
                    outputAgeMillis);
        } else if (outage != null && outputAgeMillis > outage.outputGapMillis()) {
            outage = outage.withOutputGap(outputAgeMillis);
        } else if (outage != null && description.isEmpty()) {
            pendingIncidents.add(outage);
            outage = null;
        }
    }

    @Nullable
    RecordIncident planChange() {
        return pendingIncidents.isEmpty() ? null : new RecordIncident(pendingIncidents.element());
    }

    void handleCommit(RecordIncident change) {
        pendingIncidents.remove(change.incident());
    }

    /** Returns whether the node was available and is not any more. Before the first call, it was unless its last incident is its loss. */
    private boolean updateAvailability(StatusResponse status, String nodeName, boolean isAvailable) {
        Boolean wasAvailable = availabilityByNode.put(nodeName, isAvailable);
        if (isAvailable || wasAvailable != null) {
            return !isAvailable && Boolean.TRUE.equals(wasAvailable);
        }
        return status.incidents().stream()
                .filter(incident -> incident.node().equals(nodeName))
                .reduce((earlier, later) -> later)
                .map(last -> last.cause() == Incident.Cause.LEADER_CHANGED)
                .orElse(true);
    }

    private void addIncident(String nodeName, Incident.Cause cause, String description) {
        pendingIncidents.add(new Incident(
                nodeName, cause, description, context.environment.getEpochMillis(), 0, Incident.UNFINISHED_GAP));
    }
}
