package io.keylane.engine.source;

import io.keylane.api.function.Timer;
import io.keylane.protocol.SourcePosition;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The offset and the watermark of one partition that a task reads. Thread ownership: the task's loop. */
final class SourcePartition {
    final SourcePosition start;
    long offset;
    IntSupplier generation;
    boolean hasEnded;

    /** The end of the partition does not change it. */
    long watermark = Long.MIN_VALUE;

    /** Whether the source has partitions that this attempt does not read, and whose records must not be late. */
    boolean isWatermarkHeld;

    /** Null without an idle timeout. */
    IdlePartitions.@Nullable Activity activity;

    SourcePartition(SourcePosition start) {
        this.start = start;
        offset = start.offset();
        generation = start::generation;
        hasEnded = start.hasEnded();
        raiseWatermark(start.watermark());
    }

    void raiseWatermark(long newWatermark) {
        if (!isWatermarkHeld && !hasEnded) {
            watermark = Math.max(watermark, Math.min(newWatermark, WatermarkEncoding.MAX_MAGNITUDE));
        }
    }

    /** Returns the watermark that a checkpoint stores. */
    long getStoredWatermark() {
        return hasEnded ? Timer.END_OF_INPUT_MILLIS : watermark;
    }

    long encodeWatermark() {
        if (hasEnded) {
            return WatermarkEncoding.encodeEnded(watermark);
        }
        boolean isIdle = activity != null && !isWatermarkHeld && activity.isIdle();
        return isIdle ? WatermarkEncoding.encodeIdle(watermark) : watermark;
    }
}
