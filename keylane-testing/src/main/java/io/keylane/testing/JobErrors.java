package io.keylane.testing;

import io.keylane.engine.keyed.OperatorException;
import io.keylane.protocol.Failure;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries what goes wrong inside the simulated cluster to the test. */
final class JobErrors {
    private final long seed;
    private @Nullable Throwable lastException;
    private @Nullable AssertionError error;

    JobErrors(long seed) {
        this.seed = seed;
    }

    /** Calls the job's code. It keeps an exception, because the engine reports only its text. */
    <T> T callRecorded(Supplier<T> call) {
        try {
            return call.get();
        } catch (RuntimeException | Error exception) {
            lastException = exception instanceof OperatorException ? exception.getCause() : exception;
            throw exception;
        }
    }

    void runRecorded(Runnable action) {
        callRecorded(() -> {
            action.run();
            return action;
        });
    }

    void recordFailure(Failure failure) {
        String location = failure.operator().isEmpty() ? "" : " in '%s'".formatted(failure.operator());
        if (failure.offset() >= 0) {
            location += " at partition=%d, offset=%d".formatted(failure.partition(), failure.offset());
        }
        boolean isCause = lastException != null && failure.message().equals(lastException.toString());
        recordError("The job failed%s: %s".formatted(location, failure.message()), isCause ? lastException : null);
    }

    /** Only the first error counts. */
    void recordError(String message, @Nullable Throwable cause) {
        if (error == null) {
            error = new AssertionError("%s (seed=%d)".formatted(message, seed), cause);
        }
    }

    void throwIfFailed() {
        if (error != null) {
            throw error;
        }
    }
}
