package io.keylane.api.connector;

/** {@link Source#findRecord} has found that the input begins after the record, so it has no earlier one either. */
public final class ExpiredRecordException extends ConnectorException {
    private static final long serialVersionUID = 1;

    public ExpiredRecordException(String message) {
        super(message);
    }
}
