package io.keylane.engine.task;

/** How far the sources of one task are behind their input. */
public enum SourceState {
    NO_SOURCE,
    /** A source has not run empty since the task started, or for 500 ms. */
    BACKLOG,
    CAUGHT_UP
}
