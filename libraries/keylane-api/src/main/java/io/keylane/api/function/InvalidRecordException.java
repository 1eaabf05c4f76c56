package io.keylane.api.function;

import io.keylane.api.serialization.MalformedBytesException;
import java.util.function.Supplier;

/** Declares that the running record or timer can never be processed, so that it may become a {@link DeadLetter}. */
public class InvalidRecordException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public InvalidRecordException(String message) {
        super(message);
    }

    public InvalidRecordException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns whether {@code exception} itself has this class, or is a {@link MalformedBytesException} of the job's own code. */
    public static boolean isDeclaredBy(Throwable exception) {
        return exception instanceof InvalidRecordException
                || (exception instanceof MalformedBytesException malformed && !malformed.isFromFormat());
    }

    /**
     * Also accepts a built-in format's refusal of bytes that {@code record} contains. Any other bytes may be a service's response.
     *
     * @param record supplies the input of the step that has thrown {@code exception}
     */
    public static boolean isDeclaredBy(Throwable exception, Supplier<?> record) {
        byte[] input = exception instanceof MalformedBytesException malformed ? malformed.getInput() : null;
        return isDeclaredBy(exception) || (input != null && RecordContent.containsInput(record.get(), input));
    }

    /**
     * Turns a format's refusal of bytes in {@code otherForm} into a declaration, and returns any other {@code exception} itself.
     *
     * @param otherForm supplies bytes that stand for the step's input, but that the input does not contain
     */
    public static MalformedBytesException declareIfRefused(MalformedBytesException exception, Supplier<?> otherForm) {
        return exception.isFromFormat() && isDeclaredBy(exception, otherForm)
                ? new MalformedBytesException(String.valueOf(exception.getMessage()), exception)
                : exception;
    }
}
