package io.keylane.api.connector;

import io.keylane.api.serialization.ByteReader;
import java.util.function.Consumer;

/** The records of one transaction, as {@link Sink#encodeRecord} wrote them. */
@FunctionalInterface
public interface EncodedRecords {
    /** Calls {@code consumer} for each record, with a reader over exactly its bytes that is valid during the call. */
    void forEachRecord(Consumer<ByteReader> consumer);

    /**
     * Returns the attempt of the job that produced the records. Within an attempt, one stream has all records of a key, and they
     * follow those of all lower attempts.
     */
    default int getAttempt() {
        return 0;
    }
}
