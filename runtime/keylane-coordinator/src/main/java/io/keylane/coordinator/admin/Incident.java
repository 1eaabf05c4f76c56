package io.keylane.coordinator.admin;

/**
 * A fault to which the coordinators have reacted.
 *
 * @param node the faulty node, or the new leader; empty for an outage of a connector
 * @param description one line, without keys or values
 * @param epochMillis the leader's wall-clock time of the reaction
 * @param readmissionDelayMillis the time after {@code epochMillis} in which the worker gets no tasks
 * @param outputGapMillis from the last checkpoint that confirmed new output to the first one after the reaction; -1
 *     until then
 */
public record Incident(
        String node,
        Cause cause,
        String description,
        long epochMillis,
        long readmissionDelayMillis,
        long outputGapMillis) {
    public static final long UNFINISHED_GAP = -1;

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
}
