package io.keylane.engine.task;

import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.QueuedWork;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Measures each watermark from its arrival at a task until all earlier records and its timers have finished.
 *
 * <p>Thread ownership: the task's loop.
 */
final class WatermarkLatency {
    /** While more watermarks than this wait, further ones are not measured. */
    private static final int MAX_WAITING_COUNT = 4096;

    private record Arrival(long watermark, long startNanos) {}

    /** A watermark that the cursor has passed, and the work that was queued since the one before it. */
    private record Passage(long startNanos, QueuedWork work) {}

    private final KeyedExecutor executor;
    private final LongConsumer recorder;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    private final ArrayDeque<Passage> passages = new ArrayDeque<>();

    /** {@code recorder} receives nanoseconds. */
    WatermarkLatency(KeyedExecutor executor, LongConsumer recorder) {
        this.executor = executor;
        this.recorder = recorder;
    }

    /** Must be called at the watermark's position in the input, with the time of its arrival. */
    void addWatermark(long watermark, long startNanos) {
        if (arrivals.size() + passages.size() < MAX_WAITING_COUNT) {
            arrivals.addLast(new Arrival(watermark, startNanos));
        }
    }

    void recordProgress(long effectiveWatermark, long nowNanos) {
        while (!arrivals.isEmpty() && arrivals.getFirst().watermark() <= effectiveWatermark) {
            passages.addLast(new Passage(arrivals.removeFirst().startNanos(), executor.takeQueuedWork()));
        }
        while (!passages.isEmpty() && passages.getFirst().work().isFinished()) {
            recorder.accept(nowNanos - passages.removeFirst().startNanos());
        }
    }
}
