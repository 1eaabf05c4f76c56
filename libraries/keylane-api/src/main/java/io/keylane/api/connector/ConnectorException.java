package io.keylane.api.connector;

/** A source or destination cannot continue until an operator acts. The job stops and shows the message. */
public sealed class ConnectorException extends RuntimeException
        permits ConnectorUnavailableException, ExpiredRecordException, RepeatedRecordsException {
    private static final long serialVersionUID = 1;

    public ConnectorException(String message) {
        super(message);
    }

    public ConnectorException(String message, Throwable cause) {
        super(message, cause);
    }
}
