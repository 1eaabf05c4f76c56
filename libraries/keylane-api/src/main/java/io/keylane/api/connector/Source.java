package io.keylane.api.connector;

import java.util.List;
import java.util.Optional;

/**
 * A partitioned input that can be read again from any checkpointed offset. A {@link ConnectorException} stops the job;
 * any other exception restarts it from the last checkpoint.
 */
public interface Source<T> {
    /** The result of {@link #computeFingerprint} if the input no longer has the records that would identify the offset. */
    String EXPIRED_FINGERPRINT = "expired";

    /**
     * Returns each partition at the offset where a new job starts to read it. May block. It is called when a worker starts.
     * An offset that cannot be found now may be {@link PartitionOffset#UNKNOWN_OFFSET}: an existing job then starts, and a new one
     * waits for a later call.
     */
    List<PartitionOffset> discoverPartitions();

    /**
     * Like {@link #discoverPartitions}, but no offset has to be known. It is called periodically while the job runs. A partition that
     * first appears after the job has started is read from offset 0.
     */
    default List<PartitionOffset> listPartitions() {
        return discoverPartitions();
    }

    /**
     * Returns whether the partitions are one sequence. One reader then gets all of them, and each operator processes a key's records in
     * the order in which that reader emits them.
     */
    default boolean isSequential() {
        return false;
    }

    /**
     * Returns the planned additions of the input {@code identity} up to {@code partitionCount} partitions, ascending. It is called when a
     * worker starts, when it has discovered more partitions, and periodically once there is an addition. May block. Readers must obey {@link ReaderAlignment#getOffsetLimit}.
     */
    default List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
        return List.of();
    }

    /** Is called when a worker starts, after {@link #discoverBoundaries}. May block. */
    default KeyMovement discoverKeyMovement() {
        return KeyMovement.NEVER;
    }

    /** Precedes the readers of each attempt, unless the source's keys never move. It must not block, nor affect open readers. */
    default void setAlignment(ReaderAlignment alignment) {}

    /**
     * Starts to read {@code partitions}, without blocking.
     *
     * @param wakeUp to be called, from any thread, when records or an error become available after a poll returned 0
     */
    SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp);

    /**
     * Returns a sentence that names what this process cannot reach, or an empty string. Any thread calls it, several times a
     * second, so it must not block.
     */
    default String describeOutage() {
        return "";
    }

    /**
     * Reports the offsets that a completed checkpoint has for this worker's partitions, for information only. May block. It is
     * called about once a second, and an exception is only logged.
     */
    default void commitOffsets(String jobName, List<PartitionOffset> offsets) {}

    /**
     * Returns a text that identifies {@code offset} in a copy of the input that has other offsets, or nothing if the source has no such
     * copies. It is stored unencrypted in a portable savepoint. A copy returns the same text for the same position. May block; several
     * threads call it at once.
     */
    default Optional<String> computeFingerprint(PartitionOffset offset) {
        return Optional.empty();
    }

    /**
     * Returns the offset for a result of {@link #computeFingerprint} on the original of this input. May block; several threads call it at once.
     *
     * @throws ConnectorException if {@code partition} does not have exactly that position
     * @throws RepeatedRecordsException if it would repeat records after that position
     */
    default long findOffset(int partition, String fingerprint) {
        throw new ConnectorException("the source does not implement findOffset");
    }

    /**
     * Returns the offset of the last record before the position of {@code fingerprint}. Unlike {@link #findOffset}, it need not examine
     * the later records. Returns -1 if {@code partition} may have that record, but {@code fingerprint} does not identify its offset.
     *
     * @throws ExpiredRecordException if {@code partition} begins after that record
     * @throws ConnectorException if the search fails for another cause
     */
    default long findRecord(int partition, String fingerprint) {
        try {
            return findOffset(partition, fingerprint) - 1;
        } catch (RepeatedRecordsException exception) {
            return exception.getFoundOffset() - 1;
        }
    }
}
