package io.keylane.kafka.client;

/** Receives the records of some partitions on the consumer's thread. No method blocks. */
public interface FetchTarget {
    /** While this holds, the target gets no records. {@link BatchConsumer#wakeUp} must follow its end. */
    boolean isFull();

    /** {@code partitionCount} is that of the whole topic as of the last records of partition 0, or 0 if unknown. */
    void addRecords(FetchedRecords records, int partitionCount);

    /** Reports the last stable offset, also while the target is full. */
    void setEndOffset(int partition, long endOffset);

    /** The current leader has no record, committed or not, beyond those that the target has received. */
    void confirmCaughtUp(int partition);

    /** Follows the records of a response, once per partition of its request. */
    void flushRecords();

    /** One of the target's partitions cannot be read. None of them is fetched again. */
    void reportFailure(RuntimeException exception);
}
