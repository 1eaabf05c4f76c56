package io.keylane.api;

import java.util.List;

/** A stream processing job. Workers find implementations with {@link java.util.ServiceLoader}. */
public interface Job {
    /** Returns the name that selects this job and identifies its state in a cluster. */
    String getName();

    /**
     * Adds the job's sources, operators and sinks to {@code graph}, without I/O except to match a topic pattern.
     *
     * <p>Each task builds its own graph, so a function created here is used by one thread only. Equal
     * {@code arguments} must give equal graphs.
     *
     * @throws IllegalArgumentException if {@code arguments} are invalid; the user sees the constant text of the message
     */
    void defineGraph(JobGraph graph, List<String> arguments);

    /**
     * Returns the values that must be equal on all workers that run together, because results depend on them. A worker
     * with other values is refused. The default is all {@code arguments}. Override it to leave out what may differ
     * between hosts, and credentials: the coordinators store a hash of these values.
     */
    default List<String> selectSharedArguments(List<String> arguments) {
        return arguments;
    }
}
