package io.keylane.api.connector;

/** A source or destination does not answer now, but may later. A worker that is starting waits for it. */
public final class ConnectorUnavailableException extends ConnectorException {
    private static final long serialVersionUID = 1;

    public ConnectorUnavailableException(String message) {
        super(message);
    }

    public ConnectorUnavailableException(String message, Throwable cause) {
        super(message, cause);
    }
}
