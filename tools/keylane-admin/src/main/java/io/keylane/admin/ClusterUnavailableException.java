package io.keylane.admin;

/** The cluster cannot serve a request now, but a later one may succeed. The user sees only the message. */
public final class ClusterUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterUnavailableException(String message) {
        super(message);
    }
}
