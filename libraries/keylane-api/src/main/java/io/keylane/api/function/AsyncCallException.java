package io.keylane.api.function;

import java.util.concurrent.TimeoutException;

/** An {@link AsyncCall} has no response. The cause is its failure, or a {@link TimeoutException}. */
public final class AsyncCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public AsyncCallException(String callName, Throwable cause) {
        super("Call '%s' failed: %s".formatted(callName, cause), cause);
    }

    public boolean isTimeout() {
        return getCause() instanceof TimeoutException;
    }
}
