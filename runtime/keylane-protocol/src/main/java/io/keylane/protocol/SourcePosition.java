package io.keylane.protocol;

import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.function.Timer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The next offset and the watermark of one source partition. The first watermark is {@link Long#MIN_VALUE}.
 *
 * @param generation identifies the records before {@code offset} for the source; 0 if unknown
 * @param finalWatermark the last watermark before the partition {@link #hasEnded ended}; null if there is none or it is unknown
 * @param isRemoved whether the job's last attempt lacked the source
 * @param deferredWatermarks the highest ones above {@code watermark}; empty if the checkpoint has no logged record
 */
public record SourcePosition(
        String source,
        int partition,
        String identity,
        long offset,
        long watermark,
        int generation,
        @Nullable Long finalWatermark,
        boolean isRemoved,
        List<DeferredWatermark> deferredWatermarks) {
    /** JSON omits {@code deferredWatermarks}. */
    public SourcePosition {
        deferredWatermarks = Objects.requireNonNullElse(deferredWatermarks, List.of());
    }

    public SourcePosition(
            String source,
            int partition,
            String identity,
            long offset,
            long watermark,
            int generation,
            @Nullable Long finalWatermark,
            boolean isRemoved) {
        this(source, partition, identity, offset, watermark, generation, finalWatermark, isRemoved, List.of());
    }

    public SourcePosition(
            String source,
            int partition,
            String identity,
            long offset,
            long watermark,
            int generation,
            @Nullable Long finalWatermark) {
        this(source, partition, identity, offset, watermark, generation, finalWatermark, false);
    }

    public SourcePosition(String source, int partition, String identity, long offset, long watermark, int generation) {
        this(source, partition, identity, offset, watermark, generation, null);
    }

    public SourcePosition(String source, int partition, String identity, long offset, long watermark) {
        this(source, partition, identity, offset, watermark, 0);
    }

    /** Is true only in a worker's registration. */
    public boolean isOffsetUnknown() {
        return offset == PartitionOffset.UNKNOWN_OFFSET || offset == PartitionOffset.UNDECLARED_END_OFFSET;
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
                finalWatermark == null ? null : Long.valueOf(Math.min(finalWatermark, maxWatermark)),
                isRemoved);
    }

    /** Returns this position after its logged records have been applied, except {@code skippedRecords}. */
    public SourcePosition applyDeferredWatermarks(List<SkippedRecord> skippedRecords) {
        if (deferredWatermarks.isEmpty()) {
            return this;
        }
        long newWatermark = deferredWatermarks.stream()
                .filter(deferred -> !deferred.isSkipped(this, skippedRecords))
                .mapToLong(DeferredWatermark::watermark)
                .reduce(watermark, Math::max);
        return new SourcePosition(
                source, partition, identity, offset, newWatermark, generation, finalWatermark, isRemoved);
    }

    public SourcePosition withIdentity(String newIdentity) {
        return new SourcePosition(
                source,
                partition,
                newIdentity,
                offset,
                watermark,
                generation,
                finalWatermark,
                isRemoved,
                deferredWatermarks);
    }

    public SourcePosition withRemoval(boolean isNowRemoved) {
        return new SourcePosition(
                source,
                partition,
                identity,
                offset,
                watermark,
                generation,
                finalWatermark,
                isNowRemoved,
                deferredWatermarks);
    }

    /** Returns this ended position as one that is read further. Its generation may be that of records beyond the end, and is dropped. */
    public SourcePosition reopenPartition() {
        return new SourcePosition(
                source, partition, identity, offset, Objects.requireNonNullElse(finalWatermark, Long.MIN_VALUE));
    }

    /** An empty {@code foundIdentity} stands for input that is no longer available. An ended partition may have become part of a history. */
    public boolean matchesIdentity(String foundIdentity) {
        return identity.equals(foundIdentity)
                || (hasEnded()
                        && (foundIdentity.isEmpty() || foundIdentity.equals(HybridSource.nestIdentity(identity))));
    }

    /** Returns the watermark that the partition's records have caused, also after its end. */
    public long getLastWatermark() {
        return hasEnded() ? Objects.requireNonNullElse(finalWatermark, Long.MIN_VALUE) : watermark;
    }

    /** Returns whether the partition is bounded and has no record from {@code offset} on. */
    public boolean hasEnded() {
        return watermark == Timer.END_OF_INPUT_MILLIS;
    }
}
