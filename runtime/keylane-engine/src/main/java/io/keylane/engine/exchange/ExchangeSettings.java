package io.keylane.engine.exchange;

import java.time.Duration;

/**
 * The batching of the exchange. No result is visible before its checkpoint, so most frames wait for the barrier.
 *
 * @param flushBytes the size at which the chunks for one worker leave with the node's next batch
 * @param flushDelayNanos the longest time for which chunks and watermarks wait for a barrier
 * @param maxPushingLaneCount with more lanes, each pulls its remote records from storage; see journal/lane-sections.md
 */
public record ExchangeSettings(int flushBytes, long flushDelayNanos, int maxPushingLaneCount) {
    /** Up to this many lanes, frames cost few more messages than polls, and are 30 ms faster. */
    private static final int MAX_PUSHING_LANE_COUNT = 12;

    public static final ExchangeSettings DEFAULT =
            new ExchangeSettings(32 << 10, Duration.ofMillis(120).toNanos());

    public ExchangeSettings(int flushBytes, long flushDelayNanos) {
        this(flushBytes, flushDelayNanos, MAX_PUSHING_LANE_COUNT);
    }

    public ExchangeSettings withMaxPushingLaneCount(int laneCount) {
        return new ExchangeSettings(flushBytes, flushDelayNanos, laneCount);
    }
}
