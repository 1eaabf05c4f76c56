package io.keylane.protocol;

/** How an epoch of one lane commits. A <b>lane</b> is the partitions, key groups, tasks and output stream of one worker index. */
public enum EpochKind {
    /** Only a Raft entry commits it. It may depend on uncommitted epochs of other lanes, and may be pinned. */
    JOB_WIDE,
    /** It is committed once each of its segments has a quorum and its parent is committed. It is never pinned. */
    LANE,
    /** Commits like {@link #LANE}. It has no input of its own, and exactly the records of all lanes' earlier epochs, so it may be pinned. */
    CUT
}
