package io.keylane.node;

import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process at once, with exit code 1. Shutdown hooks do not run: they would wait for the failed loop, and could
 * persist state that violates an invariant. Recovery is that of a crash.
 */
final class FatalErrors {
    private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

    private FatalErrors() {}

    static void haltWithFailure(Throwable failure) {
        haltWithFailure(failure, UnaryOperator.identity());
    }

    static void haltWithFailure(Throwable failure, UnaryOperator<Throwable> redactor) {
        // Logging can itself fail, after an OutOfMemoryError.
        try {
            if (failure instanceof StartupException) {
                haltWithMessage(String.valueOf(failure.getMessage()));
            }
            LOGGER.error("Unexpected failure; the process exits", redactor.apply(failure));
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    static void haltWithMessage(String message) {
        // The logger locks System.err for each line, so no other thread can log after this one.
        synchronized (System.err) {
            try {
                LOGGER.error(message);
            } finally {
                Runtime.getRuntime().halt(1);
            }
        }
    }
}
