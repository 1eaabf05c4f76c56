package io.keylane.engine.timer;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Measures each watermark from its arrival at a task until all earlier records and its timers have finished.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class WatermarkLatency {
    /** While more watermarks than this wait, further ones are not measured. */
    private static final int MAX_WAITING_COUNT = 4096;

    private record Arrival(long watermark, long startNanos) {}

    private final TimerExecutor executor;
    private final LongConsumer recorder;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

    /** {@code recorder} receives nanoseconds. */
    public WatermarkLatency(TimerExecutor executor, LongConsumer recorder) {
        this.executor = executor;
        this.recorder = recorder;
    }

    /** Must be called at the watermark's position in the input, with the time of its arrival. */
    public void addWatermark(long watermark, long startNanos) {
        if (arrivals.size() < MAX_WAITING_COUNT) {
            arrivals.addLast(new Arrival(watermark, startNanos));
        }
    }

    public void recordProgress(long effectiveWatermark, long nowNanos) {
        long passedWatermark = Math.min(effectiveWatermark, executor.findOldestWatermark());
        while (!arrivals.isEmpty() && arrivals.getFirst().watermark() <= passedWatermark) {
            recorder.accept(nowNanos - arrivals.removeFirst().startNanos());
        }
    }
}
