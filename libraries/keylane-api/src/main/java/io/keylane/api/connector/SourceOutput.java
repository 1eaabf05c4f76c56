package io.keylane.api.connector;

import java.util.function.BooleanSupplier;

/** Receives the records of a source. */
public interface SourceOutput<T> {
    /** Processes {@code record}. The partition's next offset becomes {@code offset + 1}. */
    void emitRecord(int partition, long offset, T record);

    /** Moves the partition's next offset over offsets without a record, such as transaction markers. */
    void advanceOffset(int partition, long nextOffset);

    /**
     * Reports, before any record that follows them, that the log has removed unread records, as compaction does. Only the reader of a
     * broadcast state needs to.
     *
     * @param maxTimeMillis a time at or after the append of the last of them
     */
    default void reportRemovedRecords(int partition, long maxTimeMillis) {}

    /**
     * Names the copy of the log that the following records and removals come from, because each copy is compacted by itself. Only the
     * reader of a broadcast state needs to.
     */
    default void reportReplica(int partition, long replicaId) {}

    /** Moves the partition's next offset over a record that the job does not receive, and counts that record. */
    default void skipRecord(int partition, long offset) {
        advanceOffset(partition, offset + 1);
    }

    /**
     * Reports a record that cannot be decoded. If the job has dead letters, or a command has skipped the record, the
     * partition's next offset moves over it. Otherwise this method throws, and {@code failure} fails the job.
     *
     * @param input the undecoded record, for the dead letter
     */
    default void rejectRecord(int partition, long offset, Object input, RuntimeException failure) {
        throw failure;
    }

    /**
     * Returns whether the records of this poll have produced so much that the reader should end it. The task checks its
     * memory only between polls, and a record may become many, or much larger.
     */
    default boolean isFull() {
        return false;
    }

    /**
     * Returns whether {@code partition} is too far ahead of the job's watermark. A reader that can read its partitions in any order should
     * omit it from this poll. The task polls again when that changes.
     */
    default boolean isPaused(int partition) {
        return false;
    }

    /**
     * Keeps each checkpoint that covers later records from completing until {@code isConfirmed} holds, so that the reader can emit
     * records before it knows that they are valid. The task asks at the end of its epoch, and then after each wake-up and every 100 ms.
     * An exception of {@code isConfirmed} fails the task, which discards the records' effects.
     *
     * @return false if this output cannot hold a checkpoint, so that the reader must withhold the records instead
     */
    default boolean holdCheckpoint(BooleanSupplier isConfirmed) {
        return false;
    }

    /** Returns whether a command has skipped the record. A source need not ask, except to avoid decoding it. */
    default boolean isSkipped(int partition, long offset) {
        return false;
    }

    /**
     * Raises the partition's watermark without a record, for a source that knows that no earlier event time follows.
     * A lower value than the current one has no effect.
     */
    void advanceWatermark(int partition, long watermarkMillis);

    /**
     * Passes the next record of a partition that the reader emits later, so that the watermark can advance to its event time meanwhile.
     * The record is not processed, and the offset does not move.
     *
     * @return whether the record has no event time or is skipped, so that the reader should pass the following one too
     */
    default boolean previewRecord(int partition, long offset, T record) {
        return false;
    }

    /** Declares that {@link #previewRecord} has returned true for all remaining records of the partition, if it has any. */
    default void endPreview(int partition) {}

    /**
     * Declares that the partition has no further record. It no longer holds back the watermark, and once a checkpoint
     * covers this call, no reader is opened for it again. The job finishes after all its partitions have ended.
     */
    void endPartition(int partition);

    /**
     * Reports that the whole source has {@code count} partitions. If the job does not read all of them yet, later records
     * do not advance the watermark until it does, so that the first records of the new partitions are not late.
     */
    default void reportPartitionCount(int count) {}
}
