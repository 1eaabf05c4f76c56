package io.keylane.api.connector;

/**
 * A transactional system that receives the output of a job. The output is divided into numbered streams, each with at
 * most one live writer. Instances for the same system are equal. All methods may block.
 */
public interface Destination {
    /**
     * Becomes the only writer of a stream. When this method returns, each transaction of an earlier writer has either
     * committed or can never commit.
     *
     * @param jobInstanceId differs between jobs, and between two creations of a job with the same name
     */
    StreamWriter openStream(String jobInstanceId, int streamIndex);

    /**
     * Declares that a restored or imported job continues the output that is already here. Only a destination that would
     * refuse such output in {@link #openStream} needs this. It may be called repeatedly before the job starts.
     */
    default void acceptExistingOutput(String jobInstanceId) {}
}
