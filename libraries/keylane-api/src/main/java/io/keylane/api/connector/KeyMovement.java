package io.keylane.api.connector;

/** Whether the records of one key can be in several partitions of a source. */
public enum KeyMovement {
    /** Added partitions move no key. */
    NEVER,
    /** Added partitions move keys, but each addition within the input of a new job has a boundary. */
    ON_ADDITION,
    /** Added partitions move keys, and an addition within the input of a new job may lack a boundary. */
    POSSIBLY_MOVED
}
