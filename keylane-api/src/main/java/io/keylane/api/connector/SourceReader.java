package io.keylane.api.connector;

/** Reads some partitions of a source, with a bounded buffer. One task thread calls it, and no method blocks. */
public interface SourceReader<T> extends AutoCloseable {
    /** Passes at most {@code maxRecordCount} records to {@code output} in offset order, and returns their number. */
    int pollRecords(SourceOutput<T> output, int maxRecordCount);

    @Override
    void close();
}
