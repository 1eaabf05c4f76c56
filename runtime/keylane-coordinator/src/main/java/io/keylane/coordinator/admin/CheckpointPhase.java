package io.keylane.coordinator.admin;

/** The consecutive parts of the time from a checkpoint's trigger until all its output is visible. */
public enum CheckpointPhase {
    /** Until each task has the barriers of all sources. Includes the delivery of the trigger and the acknowledgment. */
    BARRIER,
    /** Until each task has finished the records and timers of the epoch. */
    DRAIN,
    /** Until each segment of the epoch has a storage quorum. */
    STAGING,
    /** Until the leader has committed the checkpoint in Raft. */
    COMMIT,
    /** From a worker's receipt of the commit until its output is visible. */
    PUBLICATION
}
