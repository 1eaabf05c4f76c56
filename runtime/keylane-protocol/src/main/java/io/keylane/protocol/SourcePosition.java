package io.keylane.protocol;

import io.keylane.api.function.Timer;

/** The next offset and the watermark of one source partition. The first watermark is {@link Long#MIN_VALUE}. */
public record SourcePosition(String source, int partition, String identity, long offset, long watermark) {
    public SourcePosition withWatermark(long newWatermark) {
        return new SourcePosition(source, partition, identity, offset, newWatermark);
    }

    /** Returns whether the partition is bounded and has no record from {@code offset} on. */
    public boolean hasEnded() {
        return watermark == Timer.END_OF_INPUT_MILLIS;
    }
}
