package io.keylane.api.broadcast;

import io.keylane.api.function.InvalidRecordException;

/** The value of a broadcast state at the requested time is not known yet, or no longer. Unless it is caught, it acts like its superclass. */
public final class BroadcastReadException extends InvalidRecordException {
    private static final long serialVersionUID = 1;

    public BroadcastReadException(String message) {
        super(message);
    }
}
