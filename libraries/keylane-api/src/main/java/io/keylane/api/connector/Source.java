package io.keylane.api.connector;

import java.util.List;

/**
 * A partitioned input that can be read again from any checkpointed offset. A {@link ConnectorException} stops the job;
 * any other exception restarts it from the last checkpoint.
 */
public interface Source<T> {
    /**
     * Returns each partition at the offset where a new job starts to read it. May block. It is also called
     * periodically while the job runs. A partition that first appears after the job has started is read from offset 0.
     */
    List<PartitionOffset> discoverPartitions();

    /**
     * Starts to read {@code partitions}, without blocking.
     *
     * @param wakeUp to be called, from any thread, when records or an error become available after a poll returned 0
     */
    SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp);
}
