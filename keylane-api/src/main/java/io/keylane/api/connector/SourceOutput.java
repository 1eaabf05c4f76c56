package io.keylane.api.connector;

/** Receives the records of a source. */
public interface SourceOutput<T> {
    /** Processes {@code record}. The partition's next offset becomes {@code offset + 1}. */
    void emitRecord(int partition, long offset, T record);

    /** Moves the partition's next offset over offsets without a record, such as transaction markers. */
    void advanceOffset(int partition, long nextOffset);
}
