package io.keylane.engine.keyed;

import io.keylane.api.connector.ConnectorException;
import io.keylane.protocol.Failure;
import java.util.Objects;

/** User code or a connector failed on a record or timer. {@code partition} and {@code offset} are -1 for a timer. */
public final class OperatorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String operator;
    private final int partition;
    private final long offset;

    public OperatorException(String operator, int partition, long offset, Throwable cause) {
        super("operator=%s, partition=%d, offset=%d".formatted(operator, partition, offset), cause);
        this.operator = operator;
        this.partition = partition;
        this.offset = offset;
    }

    /** Describes any exception that ends a task. */
    public static Failure describeFailure(Throwable exception) {
        if (exception instanceof OperatorException located) {
            return createFailure(
                    Objects.requireNonNull(exception.getCause()), located.operator, located.partition, located.offset);
        }
        return createFailure(exception, "", -1, -1);
    }

    private static Failure createFailure(Throwable cause, String operator, int partition, long offset) {
        boolean isFatal = cause instanceof ConnectorException;
        return new Failure(
                isFatal,
                isFatal ? String.valueOf(cause.getMessage()) : RedactedException.describeException(cause),
                operator,
                partition,
                offset);
    }
}
