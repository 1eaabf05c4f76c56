package io.keylane.protocol;

/** A source record that the job does not process, because a command named it at {@code epochMillis}. */
public record SkippedRecord(String source, int partition, long offset, long epochMillis) {
    public boolean isInPartition(SourcePosition position) {
        return source.equals(position.source()) && partition == position.partition();
    }

    public boolean isCoveredBy(SourcePosition position) {
        return isInPartition(position) && (position.hasEnded() || offset < position.offset());
    }

    public String describeLocation() {
        return "source='%s', partition=%d, offset=%d".formatted(source, partition, offset);
    }
}
