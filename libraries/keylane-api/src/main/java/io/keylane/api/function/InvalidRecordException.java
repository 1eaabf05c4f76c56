package io.keylane.api.function;

import io.keylane.api.serialization.MalformedBytesException;

/** Declares that the running record or timer can never be processed, so that it may become a {@link DeadLetter}. */
public class InvalidRecordException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public InvalidRecordException(String message) {
        super(message);
    }

    public InvalidRecordException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns whether {@code exception} itself has this class or is a {@link MalformedBytesException}. */
    public static boolean isDeclaredBy(Throwable exception) {
        return exception instanceof InvalidRecordException || exception instanceof MalformedBytesException;
    }

    /**
     * Like {@link #isDeclaredBy}, for job code that a format has called. That format has already parsed the record's bytes, so the error
     * of a nested one may describe others, such as a service's response.
     */
    public static boolean isDeclaredByCallback(Throwable exception) {
        return exception instanceof MalformedBytesException malformed
                ? !malformed.isFromFormat()
                : isDeclaredBy(exception);
    }
}
