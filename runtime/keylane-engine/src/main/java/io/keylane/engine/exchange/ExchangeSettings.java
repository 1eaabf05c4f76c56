package io.keylane.engine.exchange;

import java.time.Duration;

/**
 * The budgets and delays of the exchange.
 *
 * @param windowBytes the most unfinished bytes of one worker at one task, whatever window the task announces
 * @param maxFrameBytes the size at which a frame is sent without delay
 * @param flushDelayNanos how long chunks and credits wait to be combined into one frame
 * @param watermarkIntervalNanos the shortest time between two watermarks within an epoch
 */
public record ExchangeSettings(long windowBytes, int maxFrameBytes, long flushDelayNanos, long watermarkIntervalNanos) {
    public static final ExchangeSettings DEFAULT = new ExchangeSettings(
            4 << 20,
            1 << 20,
            Duration.ofMillis(4).toNanos(),
            Duration.ofMillis(20).toNanos());

    private static final int MAX_UNSCALED_WORKER_COUNT = 8;

    /**
     * Returns the settings for {@code workerCount} workers. Above 8, the window shrinks and the delays grow in
     * proportion, so that a task's buffered input and a worker's message rate stay constant.
     */
    ExchangeSettings scaleToWorkerCount(int workerCount) {
        double factor = Math.max(1, (double) workerCount / MAX_UNSCALED_WORKER_COUNT);
        return new ExchangeSettings(
                (long) (windowBytes / factor), maxFrameBytes, (long) (flushDelayNanos * factor), (long)
                        (watermarkIntervalNanos * factor));
    }
}
