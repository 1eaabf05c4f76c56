package io.keylane.api.connector;

/**
 * The next offset to read in one partition.
 *
 * @param identity changes if the input is replaced by another with the same name; for Kafka, the topic id
 */
public record PartitionOffset(int partition, String identity, long offset) {}
