package io.keylane.api.connector;

/** {@link Source#findOffset} has found the position, but the input repeats records after it. */
public final class RepeatedRecordsException extends ConnectorException {
    private static final long serialVersionUID = 1;

    private final long foundOffset;

    public RepeatedRecordsException(String message, long foundOffset) {
        super(message);
        this.foundOffset = foundOffset;
    }

    public long getFoundOffset() {
        return foundOffset;
    }
}
