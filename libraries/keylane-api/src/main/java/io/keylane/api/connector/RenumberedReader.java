package io.keylane.api.connector;

import java.util.function.LongSupplier;

/** Presents the partitions of {@code reader} as those from {@code firstPartition} on. */
record RenumberedReader<T>(SourceReader<T> reader, int firstPartition) implements SourceReader<T> {
    @Override
    public int pollRecords(SourceOutput<T> output, int maxRecordCount) {
        return reader.pollRecords(new RenumberedOutput<>(output, firstPartition, partition -> {}), maxRecordCount);
    }

    @Override
    public long getEndOffset(int partition) {
        return reader.getEndOffset(partition - firstPartition);
    }

    @Override
    public LongSupplier requestEndOffset(int partition) {
        return reader.requestEndOffset(partition - firstPartition);
    }

    @Override
    public long getResponseCount(int partition) {
        return reader.getResponseCount(partition - firstPartition);
    }

    @Override
    public boolean hasUnreadInput(int partition) {
        return reader.hasUnreadInput(partition - firstPartition);
    }

    @Override
    public int getGeneration(int partition) {
        return reader.getGeneration(partition - firstPartition);
    }

    @Override
    public void close() {
        reader.close();
    }
}
