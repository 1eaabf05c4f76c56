package io.keylane.api.function;

/** The clock of a timer. */
public enum TimeDomain {
    /** The watermark. */
    EVENT_TIME,
    /** The wall clock of the worker that owns the key. */
    PROCESSING_TIME
}
