package io.keylane.api.connector;

import org.jspecify.annotations.Nullable;

/**
 * Publishes one output stream. One thread at a time calls it, and methods may block. After an exception the engine only
 * closes it. A {@link ConnectorException} stops the job; any other exception restarts it.
 */
public interface StreamWriter extends AutoCloseable {
    /**
     * Returns the progress of the stream's last committed transaction, or null if there is none. It may wait until
     * the open transactions of the job's other streams have ended.
     */
    byte @Nullable [] readProgress();

    /** Publishes {@code records} in order and stores {@code progress}, as one atomic transaction. */
    void publishRecords(EncodedRecords records, byte[] progress);

    /** Releases resources without waiting. Any thread may call it, also to end a blocked call. */
    @Override
    void close();
}
