package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.RecordIncident;
import io.keylane.coordinator.state.IncidentHistory;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredIncident;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Collects the incidents of one job that need no new attempt, until they are committed. */
final class IncidentRecorder {
    private final LeaderContext context;
    private final Queue<Change> pendingChanges = new ArrayDeque<>();
    private final Map<String, Boolean> availabilityByNode = new HashMap<>();

    /** The output's age at the previous sample. */
    private long previousAgeMillis;

    IncidentRecorder(LeaderContext context) {
        this.context = context;
    }

    void recordLeaderChange() {
        addIncident(context.environment.getEndpoint().name(), StoredIncident.Cause.LEADER_CHANGED, describeElection());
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
        // A new leader has yet to hear from the nodes.
        if (!context.clock.hasElapsed(0, context.timeouts.silence().multipliedBy(2))) {
            return;
        }
        IncidentHistory history = context.state.getIncidents(status.job());
        for (var node : status.storageNodes()) {
            if (node.shardCount() > 0 || node.describeFailure().isEmpty()) {
                updateAvailability(history, node.name(), StoredIncident.Cause.STORAGE_LOST, node.describeFailure());
            }
        }
        for (var node : status.coordinators()) {
            String failure =
                    node.isAlive() || node.isUnknown() ? "" : "coordinator '%s' is unreachable".formatted(node.name());
            updateAvailability(history, node.name(), StoredIncident.Cause.COORDINATOR_LOST, failure);
        }
    }

    /**
     * Records the start and the end of an outage. Checkpoints continue during it, so they do not end its gap.
     *
     * @param description what all workers cannot reach, or empty
     */
    void trackConnectorOutage(String jobName, String description, long outputAgeMillis) {
        boolean hasOutputResumed = outputAgeMillis <= previousAgeMillis;
        previousAgeMillis = outputAgeMillis;
        if (!pendingChanges.isEmpty()) {
            return;
        }
        long nowMillis = context.environment.getEpochMillis();
        StoredIncident last = context.state.getIncidents(jobName).outage();
        if (last == null) {
            if (!description.isEmpty()) {
                addIncident(new StoredIncident(
                        "",
                        StoredIncident.Cause.CONNECTOR_UNREACHABLE,
                        description,
                        nowMillis - outputAgeMillis,
                        0,
                        StoredIncident.UNFINISHED_GAP));
            }
        } else if (description.isEmpty() && hasOutputResumed) {
            addIncident(last.withOutputGap(Math.max(0, nowMillis - outputAgeMillis - last.epochMillis())));
        }
    }

    @Nullable
    Change planChange() {
        return pendingChanges.peek();
    }

    void handleCommit(Change change) {
        pendingChanges.remove(change);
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
            // A node that is down at a leader's first look is dated from the election.
            StoredIncident election = observed == null
                    ? history.findLastIncident(context.environment.getEndpoint().name())
                    : null;
            if (election != null && election.description().equals(describeElection())) {
                addIncident(new StoredIncident(
                        nodeName, cause, failure, election.epochMillis(), 0, election.outputGapMillis()));
            } else {
                addIncident(nodeName, cause, failure);
            }
        }
    }

    private String describeElection() {
        return "coordinator '%s' became the leader in term %d"
                .formatted(context.environment.getEndpoint().name(), context.term);
    }

    private void addIncident(String nodeName, StoredIncident.Cause cause, String description) {
        addIncident(new StoredIncident(
                nodeName, cause, description, context.environment.getEpochMillis(), 0, StoredIncident.UNFINISHED_GAP));
    }

    private void addIncident(StoredIncident incident) {
        pendingChanges.add(new RecordIncident(incident));
    }
}
