package io.keylane.api.connector;

/** Whether the records of one key can be in several partitions of a source. */
public enum KeyMovement {
    /** Added partitions move no key. */
    NEVER,
    /** Added partitions move keys, but none were added within the input of a new job. */
    ON_ADDITION,
    /** Added partitions move keys, and some may have been added within the input of a new job. */
    POSSIBLY_MOVED
}
