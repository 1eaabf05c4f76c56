package io.keylane.api;

import java.util.List;

/** A stream processing job. Workers find implementations with {@link java.util.ServiceLoader}. */
public interface Job {
    /** Returns the name that selects this job and identifies its state in a cluster. */
    String getName();

    /**
     * Adds the job's sources, operators and sinks to {@code graph}, without I/O.
     *
     * <p>Each task builds its own graph, so a function created here is used by one thread only. Equal
     * {@code arguments} must give equal graphs.
     *
     * @throws IllegalArgumentException if {@code arguments} are invalid; the message is shown to the user
     */
    void defineGraph(JobGraph graph, List<String> arguments);
}
