package io.keylane.api.connector;

import io.keylane.api.serialization.ByteWriter;

/** Encodes records for a {@link Destination}. The engine stores the bytes with the checkpoint and then publishes them. */
public interface Sink<T> {
    Destination getDestination();

    /**
     * Checks that the destination accepts this sink's records, and reads its limits. May block. It is called before
     * the first {@link #encodeRecord} of this instance.
     *
     * @throws ConnectorException if the destination is unreachable, missing or unsafe
     */
    void open();

    /**
     * Writes all that the destination needs to publish {@code record}, even if the job no longer has this sink.
     *
     * @throws IllegalArgumentException if the destination would refuse the record
     */
    void encodeRecord(T record, ByteWriter writer);
}
