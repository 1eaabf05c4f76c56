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
}
