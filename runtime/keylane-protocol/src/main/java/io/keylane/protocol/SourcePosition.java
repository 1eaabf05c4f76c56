package io.keylane.protocol;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.function.Timer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next offset and the watermark of one source partition. The first watermark is {@link Long#MIN_VALUE}.
 *
 * @param generation identifies the records before {@code offset} for the source; 0 if unknown
 * @param finalWatermark the last watermark before the partition {@link #hasEnded ended}; null if there is none or it is unknown
 */
public record SourcePosition(
        String source,
        int partition,
        String identity,
        long offset,
        long watermark,
        int generation,
        @Nullable Long finalWatermark) {
    public SourcePosition(String source, int partition, String identity, long offset, long watermark, int generation) {
        this(source, partition, identity, offset, watermark, generation, null);
    }

    public SourcePosition(String source, int partition, String identity, long offset, long watermark) {
        this(source, partition, identity, offset, watermark, 0);
    }

    /** Is true only in a worker's registration. */
    public boolean isOffsetUnknown() {
        return offset == PartitionOffset.UNKNOWN_OFFSET;
    }

    public static int countPartitions(List<SourcePosition> positions, String source) {
        return (int) positions.stream()
                .filter(position -> position.source.equals(source))
                .count();
    }

    /** Returns this position without a watermark above {@code maxWatermark}. An ended partition stays ended. */
    public SourcePosition lowerWatermark(long maxWatermark) {
        return new SourcePosition(
                source,
                partition,
                identity,
                offset,
                hasEnded() ? watermark : Math.min(watermark, maxWatermark),
                generation,
                finalWatermark == null ? null : Long.valueOf(Math.min(finalWatermark, maxWatermark)));
    }

    public SourcePosition withIdentity(String newIdentity) {
        return new SourcePosition(source, partition, newIdentity, offset, watermark, generation, finalWatermark);
    }

    /** Returns whether the partition is bounded and has no record from {@code offset} on. */
    /** An empty {@code foundIdentity} stands for input that is no longer available. */
    public boolean matchesIdentity(String foundIdentity) {
        return identity.equals(foundIdentity) || (foundIdentity.isEmpty() && hasEnded());
    }

    public boolean hasEnded() {
        return watermark == Timer.END_OF_INPUT_MILLIS;
    }
}
