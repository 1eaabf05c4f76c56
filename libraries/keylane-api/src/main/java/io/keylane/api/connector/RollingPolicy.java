package io.keylane.api.connector;

import java.time.Duration;

/**
 * Lets a destination receive few large publications. A worker holds committed output until it has {@code targetBytes} of it, the oldest
 * has waited for {@code maxDelay}, the job stops or its input ends, or half of the worker's memory for output is in use.
 */
public record RollingPolicy(long targetBytes, Duration maxDelay) {
    /** A savepoint or export of a running job waits at most 60 s for the output of its checkpoint. */
    public static final Duration MAX_DELAY = Duration.ofSeconds(45);

    public RollingPolicy {
        if (targetBytes <= 0 || maxDelay.compareTo(Duration.ZERO) <= 0 || maxDelay.compareTo(MAX_DELAY) > 0) {
            throw new IllegalArgumentException(
                    "targetBytes=%d and maxDelay=%s must be positive, and maxDelay at most %s"
                            .formatted(targetBytes, maxDelay, MAX_DELAY));
        }
    }
}
