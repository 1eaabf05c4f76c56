package io.keylane.node.admin;

import java.io.IOException;

/** A node answered an admin request with an error. The message is the node's. */
public final class AdminException extends IOException {
    private static final long serialVersionUID = 1;

    private final int statusCode;

    public AdminException(int statusCode, String message) {
        super(message);
        this.statusCode = statusCode;
    }

    /** Returns the HTTP status; 503 means that the node is starting or is not the leader, so a retry can succeed. */
    public int getStatusCode() {
        return statusCode;
    }
}
