package io.keylane.kafka.publish;

/**
 * A batch that was sent to its leader.
 *
 * @param endCount the number of the record after {@code batch}
 */
record SentBatch(PartitionOutput output, PartitionBuffer.Batch batch, long endCount) {}
