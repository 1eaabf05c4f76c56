package io.keylane.api.connector;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one output stream. One thread at a time calls it and methods may block, unless stated. After an exception
 * the engine only closes it. A {@link ConnectorException} stops the job; any other exception restarts it, or replaces this writer.
 */
public interface StreamWriter extends AutoCloseable {
    /** Ends the message of an error that reports lost or unverifiable output. */
    String LOST_OUTPUT_REMEDY = "Restore an earlier savepoint with --replace --repeat-output to publish it again, or"
            + " export and import the state with --replace to continue without it.";

    /**
     * May precede {@link #readProgress}. {@code isReplayable} tells whether the job still stores all records after a progress, and has
     * counted none of them as published. Only a writer that cannot tell whether those became visible calls it, before it stores
     * anything, and may then return that progress.
     */
    default void setReplayCheck(Predicate<byte[]> isReplayable) {}

    /**
     * Returns the stored progress, or null if there is none. The engine publishes all records after it. It may wait until
     * the open transactions of the job's other streams have ended.
     */
    byte @Nullable [] readProgress();

    /** Declares that the progress that was read is that of a job with other targets, and that this stream has no output yet. */
    default void discardProgress() {}

    /** Stores {@code progress} after all records that earlier writers were given, and before the first record of this writer's own. */
    default void startAttempt(byte[] progress) {
        publishRecords(consumer -> {}, progress);
    }

    /**
     * Publishes {@code records} in order, and returns once they are visible. It stores {@code progress} atomically with
     * them, unless the writer {@linkplain #defersProgress defers} that and there is a record. Such a writer may return from an {@linkplain
     * #announcePublication announced} call once the destination has accepted the records, and then repeats those that it loses.
     */
    void publishRecords(EncodedRecords records, byte[] progress);

    /**
     * Announces one more call of {@link #publishRecords}. Any thread may call it, and it does not block. The call before that one may
     * then return early, so that a slow partition does not delay the next records of the others.
     */
    default void announcePublication() {}

    /** Returns how many of the last publications have returned early, before their records were accepted. Does not block. */
    default int getPendingPublicationCount() {
        return 0;
    }

    /**
     * Returns whether records after the stored progress may be visible. The stream's next writer is then given those records
     * again, and must drop them. Does not block.
     */
    default boolean defersProgress() {
        return false;
    }

    /**
     * Stores the deferred progress of all publications that have returned and are not pending, once their records are durable. A second thread calls it, while
     * publishing continues.
     *
     * @param isFinal whether to end the deferral; a later publication may begin it again, which the writer stores first
     */
    default void storeProgress(boolean isFinal) {}

    /** Follows the last publication of a stream that no worker continues. Afterwards the writer defers no progress. */
    default void finishStream() {
        if (defersProgress()) {
            storeProgress(true);
        }
    }

    /** Returns how many bytes of records the next publication should have at most. One record may exceed it. Does not block. */
    default long getMaxPublicationBytes() {
        return Long.MAX_VALUE;
    }

    /** Releases resources without waiting. Any thread may call it, also to end a blocked call. */
    @Override
    void close();
}
