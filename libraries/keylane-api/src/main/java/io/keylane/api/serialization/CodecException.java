package io.keylane.api.serialization;

import java.util.Objects;

/**
 * Adds a location to an exception of the job's own code that a format or source has called, such as a constructor or a
 * decoder. Only that exception determines whether the record becomes a dead letter.
 */
public final class CodecException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public CodecException(String message, Exception cause) {
        super(message, unwrapException(cause));
    }

    /** Returns the cause of a {@code CodecException}, and any other {@code exception} itself. */
    public static Exception unwrapException(Exception exception) {
        return exception instanceof CodecException
                ? (Exception) Objects.requireNonNull(exception.getCause())
                : exception;
    }
}
