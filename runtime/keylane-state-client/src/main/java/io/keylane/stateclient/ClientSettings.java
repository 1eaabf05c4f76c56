package io.keylane.stateclient;

import java.time.Duration;

/**
 * The limits and timeouts of one storage client.
 *
 * @param maxReadsInFlight further reads wait in the client
 * @param isHedgingEnabled whether a slow request is repeated on another replica before {@code retryTimeoutNanos}
 * @param minHedgeDelayNanos the lower bound of the adaptive hedge delay
 * @param retryTimeoutNanos the shortest time after which an unanswered request counts as lost
 * @param maxRetryDelayNanos the upper bound of the back-off between retries
 * @param probeIntervalNanos the time between two requests to a node that is avoided
 * @param maxRequestBytes the uncompressed size at which a stage request is split; one segment may exceed it
 * @param maxSegmentPartBytes a larger segment is sent in parts of this size; one entry may exceed it
 */
public record ClientSettings(
        int maxReadsInFlight,
        boolean isHedgingEnabled,
        long minHedgeDelayNanos,
        long retryTimeoutNanos,
        long maxRetryDelayNanos,
        long probeIntervalNanos,
        int maxRequestBytes,
        int maxSegmentPartBytes) {
    public static final int MAX_READS_IN_FLIGHT = 1 << 22;

    public static final ClientSettings DEFAULT = new ClientSettings(
            32_768,
            true,
            Duration.ofMillis(8).toNanos(),
            Duration.ofMillis(150).toNanos(),
            Duration.ofMillis(500).toNanos(),
            Duration.ofMillis(100).toNanos(),
            4 << 20);

    public ClientSettings {
        if (maxReadsInFlight < 1 || maxReadsInFlight > MAX_READS_IN_FLIGHT) {
            throw new IllegalArgumentException(
                    "maxReadsInFlight=%d must be between 1 and %d".formatted(maxReadsInFlight, MAX_READS_IN_FLIGHT));
        }
    }

    public ClientSettings(
            int maxReadsInFlight,
            boolean isHedgingEnabled,
            long minHedgeDelayNanos,
            long retryTimeoutNanos,
            long maxRetryDelayNanos,
            long probeIntervalNanos,
            int maxRequestBytes) {
        this(
                maxReadsInFlight,
                isHedgingEnabled,
                minHedgeDelayNanos,
                retryTimeoutNanos,
                maxRetryDelayNanos,
                probeIntervalNanos,
                maxRequestBytes,
                8 << 20);
    }

    public ClientSettings withSegmentPartBytes(int newMaxSegmentPartBytes) {
        return new ClientSettings(
                maxReadsInFlight,
                isHedgingEnabled,
                minHedgeDelayNanos,
                retryTimeoutNanos,
                maxRetryDelayNanos,
                probeIntervalNanos,
                maxRequestBytes,
                newMaxSegmentPartBytes);
    }

    /** Returns a copy with another in-flight limit and hedging switch. */
    public ClientSettings withReads(int newMaxReadsInFlight, boolean newIsHedgingEnabled) {
        return new ClientSettings(
                newMaxReadsInFlight,
                newIsHedgingEnabled,
                minHedgeDelayNanos,
                retryTimeoutNanos,
                maxRetryDelayNanos,
                probeIntervalNanos,
                maxRequestBytes,
                maxSegmentPartBytes);
    }
}
