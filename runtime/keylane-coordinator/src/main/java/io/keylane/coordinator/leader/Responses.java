package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.coordinator.state.StoredIncident;

/** Converts stored records to those of the admin API, so that each can change without the other. */
final class Responses {
    private Responses() {}

    static CheckpointSummary describeCheckpoint(StoredCheckpoint checkpoint) {
        return describeCheckpoint(checkpoint, checkpoint.attempt());
    }

    /** Lists a continuation's checkpoint under the continued attempt, because a move neither restarts the job nor waits for its output. */
    static CheckpointSummary describeHistoryEntry(StoredCheckpoint checkpoint) {
        return describeCheckpoint(
                checkpoint, checkpoint.continuedAttempt() == 0 ? checkpoint.attempt() : checkpoint.continuedAttempt());
    }

    private static CheckpointSummary describeCheckpoint(StoredCheckpoint checkpoint, int attempt) {
        return new CheckpointSummary(
                checkpoint.identifier(),
                attempt,
                checkpoint.epoch() + checkpoint.epochOffset(),
                switch (checkpoint.outcome()) {
                    case COMPLETED -> CheckpointSummary.Outcome.COMPLETED;
                    case DECLINED -> CheckpointSummary.Outcome.DECLINED;
                    case REPLAYED -> CheckpointSummary.Outcome.REPLAYED;
                },
                checkpoint.durationMillis(),
                checkpoint.triggerEpochMillis(),
                checkpoint.completionEpochMillis(),
                checkpoint.sourceOffsets().stream()
                        .map(offset -> new CheckpointSummary.SourceOffset(
                                offset.source(), offset.partition(), offset.offset()))
                        .toList(),
                checkpoint.declineReason(),
                checkpoint.isUnaligned(),
                checkpoint.isCommittedByLanes());
    }

    static Incident describeIncident(StoredIncident incident) {
        return new Incident(
                incident.node(),
                switch (incident.cause()) {
                    case WORKER_LOST -> Incident.Cause.WORKER_LOST;
                    case WORKER_SLOW -> Incident.Cause.WORKER_SLOW;
                    case LEADER_UNREACHABLE -> Incident.Cause.LEADER_UNREACHABLE;
                    case PEER_UNREACHABLE -> Incident.Cause.PEER_UNREACHABLE;
                    case STORAGE_UNREACHABLE -> Incident.Cause.STORAGE_UNREACHABLE;
                    case CONNECTOR_UNREACHABLE -> Incident.Cause.CONNECTOR_UNREACHABLE;
                    case LEADER_CHANGED -> Incident.Cause.LEADER_CHANGED;
                    case STORAGE_LOST -> Incident.Cause.STORAGE_LOST;
                    case COORDINATOR_LOST -> Incident.Cause.COORDINATOR_LOST;
                    case WORKER_LEFT -> Incident.Cause.WORKER_LEFT;
                },
                incident.description(),
                incident.epochMillis(),
                incident.readmissionDelayMillis(),
                incident.outputGapMillis());
    }
}
