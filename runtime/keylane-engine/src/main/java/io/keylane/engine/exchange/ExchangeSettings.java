package io.keylane.engine.exchange;

import java.time.Duration;

/**
 * The batching of the exchange. No result is visible before its checkpoint, so most frames wait for the barrier.
 *
 * @param flushBytes the size at which the chunks for one worker leave with the node's next batch
 * @param flushDelayNanos the longest time for which chunks and watermarks wait for a barrier
 */
public record ExchangeSettings(int flushBytes, long flushDelayNanos) {
    public static final ExchangeSettings DEFAULT =
            new ExchangeSettings(32 << 10, Duration.ofMillis(120).toNanos());
}
