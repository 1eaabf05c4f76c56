package io.keylane.stateclient.lookup;

/** Why a lookup has no result. The message contains no key or value. */
public final class LookupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The same lookup may succeed later. */
        UNAVAILABLE,
        /** The caller should lower its rate. */
        OVERLOADED,
        /** The job has been deleted, restored or replaced, so its earlier checkpoints mean nothing. */
        JOB_REPLACED,
        TOO_LARGE
    }

    private final Reason reason;

    public LookupException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
