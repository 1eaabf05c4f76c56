package io.keylane.engine.keyed;

import java.util.ArrayDeque;

/**
 * Counts the unfinished invocations by the position of the timer cursor at which they were queued. A later position runs
 * while earlier ones drain.
 *
 * <p>Thread ownership: the task's loop.
 */
final class WatermarkEpochs {
    /** The invocations of one position, and the due timers that they have set. */
    static final class WatermarkEpoch {
        private final long watermark;
        int unfinishedCount;

        private WatermarkEpoch(long watermark) {
            this.watermark = watermark;
        }
    }

    private final ArrayDeque<WatermarkEpoch> epochs = new ArrayDeque<>();

    /** {@code watermark} never decreases. */
    WatermarkEpoch getEpoch(long watermark) {
        WatermarkEpoch last = epochs.peekLast();
        if (last == null || last.watermark != watermark) {
            last = new WatermarkEpoch(watermark);
            epochs.addLast(last);
        }
        return last;
    }

    /** Returns the lowest watermark with unfinished invocations, or {@link Long#MAX_VALUE}. */
    long findOldestWatermark() {
        while (!epochs.isEmpty() && epochs.getFirst().unfinishedCount == 0) {
            epochs.removeFirst();
        }
        return epochs.isEmpty() ? Long.MAX_VALUE : epochs.getFirst().watermark;
    }
}
