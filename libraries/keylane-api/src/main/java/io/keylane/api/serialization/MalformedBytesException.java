package io.keylane.api.serialization;

import org.jspecify.annotations.Nullable;

/** Bytes do not have the format that their reader expects. As input, they may become a dead letter. */
public final class MalformedBytesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isFromFormat;
    private transient byte @Nullable [] input;

    public MalformedBytesException(String message) {
        super(message);
        isFromFormat = false;
    }

    public MalformedBytesException(String message, Throwable cause) {
        this(message, cause, false);
    }

    private MalformedBytesException(String message, @Nullable Throwable cause, boolean isFromFormat) {
        super(message, cause);
        this.isFromFormat = isFromFormat;
    }

    /** For a built-in format, which cannot know whether its bytes are the record's. It then calls {@link #attachInput}. */
    public static MalformedBytesException createForFormat(String message) {
        return createForFormat(message, null);
    }

    public static MalformedBytesException createForFormat(String message, @Nullable Throwable cause) {
        return new MalformedBytesException(message, cause, true);
    }

    /** Records the array that a built-in format has refused, unless a nested format has done so. Returns this exception. */
    public MalformedBytesException attachInput(byte[] array) {
        if (input == null) {
            input = array;
        }
        return this;
    }

    public byte @Nullable [] getInput() {
        return input;
    }

    /** Returns whether a built-in format threw this exception, and not the job's code. */
    public boolean isFromFormat() {
        return isFromFormat;
    }
}
