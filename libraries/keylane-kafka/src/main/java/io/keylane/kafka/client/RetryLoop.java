package io.keylane.kafka.client;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The deadline and the back-off of one blocking operation. Its methods throw {@link TimeoutException} after the deadline. */
final class RetryLoop {
    private final BrokerClient client;
    private final String operation;
    private final long timeoutMillis;
    private final long startNanos = System.nanoTime();
    private String lastFailure = "no response";
    private int failureCount;

    /** {@code operation} completes the sentence "Cannot ...". */
    RetryLoop(BrokerClient client, String operation, long timeoutMillis) {
        this.client = client;
        this.operation = operation;
        this.timeoutMillis = timeoutMillis;
    }

    BrokerCall awaitCall(BrokerCall call) {
        while (!call.isDone()) {
            client.pollConnections(Math.min(BrokerClient.MAX_POLL_MILLIS, getRemainingMillis()));
        }
        if (!call.hasResponse()) {
            client.requestMetadata();
        }
        return call;
    }

    /** Throws the exception of {@code error} unless it is retriable. Requests metadata if that may be its cause. */
    void recordError(Errors error, @Nullable String message) {
        if (!(error.exception() instanceof RetriableException)) {
            throw error.exception(message);
        }
        lastFailure = error.name();
        if (error.exception() instanceof InvalidMetadataException) {
            client.requestMetadata();
        }
    }

    /** Waits, longer after each call. */
    void waitBeforeRetry() {
        client.pollForDuration(Math.min(client.computeBackoffMillis(++failureCount), getRemainingMillis()));
    }

    private long getRemainingMillis() {
        long remainingMillis = timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        if (remainingMillis <= 0) {
            throw new TimeoutException("Cannot %s within %d ms: %s".formatted(operation, timeoutMillis, lastFailure));
        }
        return remainingMillis;
    }
}
