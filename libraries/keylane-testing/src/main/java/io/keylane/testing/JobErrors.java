package io.keylane.testing;

import io.keylane.api.function.UnattributedException;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.Failure;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries what goes wrong inside the simulated cluster to the test. */
final class JobErrors {
    private static final int MAX_TIMERS_PER_WAIT = 200_000;

    private final long seed;
    private int timerCount;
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
            recordException(exception);
            throw exception;
        }
    }

    void recordException(Throwable exception) {
        lastException = exception instanceof OperatorException || exception instanceof UnattributedException
                ? exception.getCause()
                : exception;
    }

    void runRecorded(Runnable action) {
        callRecorded(() -> {
            action.run();
            return action;
        });
    }

    void recordFailure(Failure failure) {
        String location = failure.operator().isEmpty() ? "" : " in '%s'".formatted(failure.operator());
        if (failure.partition() >= 0) {
            location += " at partition=%d, offset=%d".formatted(failure.partition(), failure.offset());
        }
        // A test may show the exception's message, which the failure omits.
        Throwable cause =
                lastException != null && failure.message().equals(RedactedException.describeException(lastException))
                        ? lastException
                        : null;
        recordError("The job failed%s: %s".formatted(location, cause == null ? failure.message() : cause), cause);
    }

    void resetTimerCount() {
        timerCount = 0;
    }

    /** Turns a job that would never become idle into an error. */
    void countTimer(String operatorName) {
        if (++timerCount == MAX_TIMERS_PER_WAIT) {
            recordError(
                    ("The job has fired %d timers without becoming idle, the last in operator '%s'."
                                    + " A timer that always sets another never ends once the input has ended")
                            .formatted(MAX_TIMERS_PER_WAIT, operatorName),
                    null);
        }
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
