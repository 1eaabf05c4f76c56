package io.keylane.coordinator.admin;

/** The condition of a job, as the leading coordinator sees it. */
public enum JobState {
    /** The job waits for workers or storage nodes, or its attempt has not completed a checkpoint yet. */
    STARTING,
    /** The attempt has completed a checkpoint, and checkpoints complete within their timeout. */
    RUNNING,
    /** The attempt has completed a checkpoint, but the oldest open one has timed out. */
    STALLED,
    /** The attempt has failed, has lost a worker or is handing over, and a new one follows. */
    RESTARTING,
    /** Sources are paused for the last checkpoint. */
    STOPPING,
    /** The last checkpoint is published. A new worker process resumes the job. */
    STOPPED,
    /** All input has ended, all timers have fired and all output is visible. Empty checkpoints continue. */
    FINISHED,
    /** A restart cannot help. A new worker process retries the job. */
    FAILED
}
