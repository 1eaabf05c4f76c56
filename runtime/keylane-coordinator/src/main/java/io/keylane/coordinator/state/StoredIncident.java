package io.keylane.coordinator.state;

/**
 * A fault to which the coordinators have reacted. {@link io.keylane.coordinator.admin.Incident} describes the components.
 */
public record StoredIncident(
        String node,
        Cause cause,
        String description,
        long epochMillis,
        long readmissionDelayMillis,
        long outputGapMillis) {
    public static final long UNFINISHED_GAP = -1;

    /** The ordinals are stored. */
    public enum Cause {
        WORKER_LOST,
        WORKER_SLOW,
        LEADER_UNREACHABLE,
        PEER_UNREACHABLE,
        STORAGE_UNREACHABLE,
        CONNECTOR_UNREACHABLE,
        LEADER_CHANGED,
        STORAGE_LOST,
        COORDINATOR_LOST,
        /** A worker that would otherwise count as lost has left on request. */
        WORKER_LEFT
    }

    public StoredIncident withOutputGap(long gapMillis) {
        return new StoredIncident(node, cause, description, epochMillis, readmissionDelayMillis, gapMillis);
    }
}
