package io.keylane.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A source record that the job does not process, because a command named it at {@code epochMillis}.
 *
 * @param offset {@link #UNKNOWN_OFFSET} if a restore on a mirror could not locate the record, which the job had passed
 * @param endOffset null unless {@code offset} is unknown; the record precedes it
 */
public record SkippedRecord(
        String source,
        int partition,
        long offset,
        long epochMillis,
        @Nullable Long endOffset) {
    public static final long UNKNOWN_OFFSET = -1;

    public SkippedRecord(String source, int partition, long offset, long epochMillis) {
        this(source, partition, offset, epochMillis, null);
    }

    public boolean isInPartition(SourcePosition position) {
        return source.equals(position.source()) && partition == position.partition();
    }

    public boolean isCoveredBy(SourcePosition position) {
        return isInPartition(position) && (position.hasEnded() || offset < position.offset());
    }

    public String describeLocation() {
        return "source='%s', partition=%d, %s"
                .formatted(source, partition, endOffset == null ? "offset=" + offset : "before offset=" + endOffset);
    }
}
