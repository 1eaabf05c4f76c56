package io.keylane.api.function;

/** Wraps an exception for which the record may not be at fault. It fails the attempt, and never becomes a dead letter. */
public final class UnattributedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnattributedException(Throwable cause) {
        super(cause.getClass().getName(), cause);
    }
}
