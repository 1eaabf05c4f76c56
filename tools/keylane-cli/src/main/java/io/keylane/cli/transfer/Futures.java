package io.keylane.cli.transfer;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for other threads, and throws their exceptions as they are. */
final class Futures {
    private Futures() {}

    static <T> T getResult(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw exception.getCause() instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(exception.getCause());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The command was interrupted");
        }
    }
}
