package io.keylane.kafka.client;

import org.jspecify.annotations.Nullable;

/** Receives the records of some partitions on the consumer's thread. No method blocks. */
public interface FetchTarget {
    /** Reports a lower bound of the topic's partition count. */
    void observePartitionCount(int partitionCount);

    /** Limits the next fetch of {@code partition}. {@link BatchConsumer#wakeUp} must follow a change from 0. */
    int getFreeBytes(int partition);

    /** Returns the offset from which Kafka may lose records of {@code partition} without a failure. */
    long getRequiredEndOffset(int partition);

    /** Returns the spool that is read where Kafka no longer has an offset, or null. */
    @Nullable
    RecordSpool findSpool();

    /** No checkpoint may cover {@code records} before their release. */
    void addRecords(FetchedRecords records);

    /** See {@link GrowthMonitor}. */
    void releaseRecords(FetchedRecords records, int partitionCount);

    /** Reports the high watermark, which includes open transactions, also while the target is full. */
    void setEndOffset(int partition, long endOffset);

    /** The target has received all records, committed or not, that the current leader had at a recent request. */
    void confirmCaughtUp(int partition);

    /** Follows one or more releases. */
    void flushRecords();

    /** One of the target's partitions cannot be read. None of them is fetched again. */
    void reportFailure(RuntimeException exception);
}
