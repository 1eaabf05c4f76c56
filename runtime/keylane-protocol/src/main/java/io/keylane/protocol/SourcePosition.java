package io.keylane.protocol;

import io.keylane.api.function.Timer;

/**
 * The next offset and the watermark of one source partition. The first watermark is {@link Long#MIN_VALUE}.
 *
 * @param generation identifies the records before {@code offset} for the source; 0 if unknown
 */
public record SourcePosition(
        String source, int partition, String identity, long offset, long watermark, int generation) {
    public SourcePosition(String source, int partition, String identity, long offset, long watermark) {
        this(source, partition, identity, offset, watermark, 0);
    }

    public SourcePosition withWatermark(long newWatermark) {
        return new SourcePosition(source, partition, identity, offset, newWatermark, generation);
    }

    public SourcePosition withIdentity(String newIdentity) {
        return new SourcePosition(source, partition, newIdentity, offset, watermark, generation);
    }

    /** Returns whether the partition is bounded and has no record from {@code offset} on. */
    public boolean hasEnded() {
        return watermark == Timer.END_OF_INPUT_MILLIS;
    }
}
