package io.keylane.storage.log;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.List;
import java.util.function.UnaryOperator;

/** The location and summary of one record. The log loop sets the offset and length before the entry is durable. */
public final class LogEntry {
    private final long sequenceNumber;
    private final String fileName;
    private final CheckpointId checkpoint;
    private final EpochKind kind;
    private final int[] shards;
    private final int partIndex;
    private final boolean hasMoreParts;
    private long offset;
    private int length;

    LogEntry(long sequenceNumber, String fileName, LogRecord record) {
        this(sequenceNumber, fileName, record, UnaryOperator.identity());
    }

    /** {@code shareShards} returns an array that equals its argument. */
    LogEntry(long sequenceNumber, String fileName, LogRecord record, UnaryOperator<int[]> shareShards) {
        this.sequenceNumber = sequenceNumber;
        this.fileName = fileName;
        List<Segment> segments = List.of();
        CheckpointId batchCheckpoint = CheckpointId.INITIAL;
        EpochKind batchKind = EpochKind.JOB_WIDE;
        if (record instanceof LogRecord.Segments segmentsRecord) {
            segments = segmentsRecord.batch().segments();
            batchCheckpoint = segmentsRecord.batch().checkpoint();
            batchKind = segmentsRecord.batch().kind();
        }
        checkpoint = batchCheckpoint;
        kind = batchKind;
        shards = shareShards.apply(segments.stream().mapToInt(Segment::shard).toArray());
        partIndex = segments.isEmpty() ? 0 : segments.get(0).partIndex();
        hasMoreParts = !segments.isEmpty() && segments.get(0).hasMoreParts();
    }

    /** Returns 0 unless the record has a later part of a segment. */
    public int getPartIndex() {
        return partIndex;
    }

    public boolean hasMoreParts() {
        return hasMoreParts;
    }

    /** Returns a number that grows in log order, until the log is opened again. */
    public long getSequenceNumber() {
        return sequenceNumber;
    }

    /** Returns the checkpoint of the record's segments, or {@link CheckpointId#INITIAL} for other records. */
    public CheckpointId getCheckpoint() {
        return checkpoint;
    }

    public EpochKind getKind() {
        return kind;
    }

    /** Returns the shard of each segment. The caller must not modify the array. */
    public int[] getShards() {
        return shards;
    }

    public String getFileName() {
        return fileName;
    }

    long getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    void setLocation(long newOffset, int newLength) {
        offset = newOffset;
        length = newLength;
    }
}
