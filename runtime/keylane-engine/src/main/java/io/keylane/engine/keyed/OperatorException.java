package io.keylane.engine.keyed;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.function.UnattributedException;
import io.keylane.engine.flow.OverloadException;
import io.keylane.protocol.Failure;
import java.util.Objects;

/** User code or a connector failed on a record or timer.  */
public final class OperatorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String operator;
    private final transient RecordLocation location;

    public OperatorException(String operator, RecordLocation location, Throwable cause) {
        super(
                "operator=%s, source=%s, partition=%d, offset=%d"
                        .formatted(operator, location.source(), location.partition(), location.offset()),
                unwrapCause(cause));
        this.operator = operator;
        this.location = location;
    }

    /** Describes any exception that ends a task. */
    public static Failure describeFailure(Throwable exception) {
        if (exception instanceof OperatorException located) {
            return createFailure(Objects.requireNonNull(exception.getCause()), located.operator, located.location);
        }
        return createFailure(exception, "", RecordLocation.NONE);
    }

    private static Throwable unwrapCause(Throwable cause) {
        return cause instanceof UnattributedException ? unwrapCause(Objects.requireNonNull(cause.getCause())) : cause;
    }

    private static Failure createFailure(Throwable cause, String operator, RecordLocation location) {
        boolean isFatal = cause instanceof ConnectorException;
        return new Failure(
                isFatal,
                isFatal
                        ? RedactedException.describeConnectorFailure(cause)
                        : RedactedException.describeException(cause),
                operator,
                location.partition(),
                location.offset(),
                // A rollback cures it, and needs the order of the records.
                cause instanceof OverloadException ? "" : location.source());
    }
}
