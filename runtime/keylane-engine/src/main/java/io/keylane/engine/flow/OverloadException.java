package io.keylane.engine.flow;

/** Ends an attempt whose admitted records cannot fit into one checkpoint; see {@link ReplayMarks}. */
public final class OverloadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OverloadException(String cause) {
        super(cause + "; the next attempt admits these records more slowly");
    }
}
