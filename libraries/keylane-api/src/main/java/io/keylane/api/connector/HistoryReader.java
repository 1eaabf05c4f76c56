package io.keylane.api.connector;

/** Reads a history, although the caller has also opened the live partitions from {@code firstLivePartition} on. Those never become idle. */
final class HistoryReader<T> extends ForwardingReader<T> {
    private final SourceReader<T> reader;
    private final int firstLivePartition;

    HistoryReader(SourceReader<T> reader, int firstLivePartition) {
        super(reader);
        this.reader = reader;
        this.firstLivePartition = firstLivePartition;
    }

    @Override
    public int pollRecords(SourceOutput<T> output, int maxRecordCount) {
        return reader.pollRecords(output, maxRecordCount);
    }

    @Override
    public boolean hasUnreadInput(int partition) {
        return partition >= firstLivePartition || reader.hasUnreadInput(partition);
    }
}
