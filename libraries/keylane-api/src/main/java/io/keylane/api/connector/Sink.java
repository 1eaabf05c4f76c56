package io.keylane.api.connector;

import io.keylane.api.serialization.ByteWriter;
import java.util.Map;

/** Encodes records for a {@link Destination}. The engine stores the bytes with the checkpoint and then publishes them. */
public interface Sink<T> {
    Destination getDestination();

    /**
     * Checks that the destination accepts this sink's records, and reads its limits. May block. It is called before
     * the first {@link #encodeRecord} of this instance.
     *
     * @throws ConnectorUnavailableException if the destination is unreachable
     * @throws ConnectorException if it is missing or unsafe
     */
    void open();

    /**
     * Writes all that the destination needs to publish {@code record}, even if the job no longer has this sink.
     *
     * @throws IllegalArgumentException if the destination would refuse the record
     */
    void encodeRecord(T record, ByteWriter writer);

    /**
     * Reads the destination's limits again, and returns the partition count of each target, such as a topic, whose partition
     * {@link #encodeRecord} selects. May block. It is called periodically on an open instance, and a higher count starts a new attempt.
     */
    default Map<String, Integer> discoverPartitionCounts() {
        return Map.of();
    }

    /** Sets the counts that all tasks of an attempt use, before the attempt's first {@link #encodeRecord}. */
    default void setPartitionCounts(Map<String, Integer> countsByTarget) {}
}
