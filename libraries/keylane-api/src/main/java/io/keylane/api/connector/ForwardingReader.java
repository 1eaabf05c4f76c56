package io.keylane.api.connector;

import java.util.function.LongSupplier;

/** Forwards all calls but the poll. */
public abstract class ForwardingReader<T> implements SourceReader<T> {
    private final SourceReader<?> reader;

    protected ForwardingReader(SourceReader<?> reader) {
        this.reader = reader;
    }

    @Override
    public long getEndOffset(int partition) {
        return reader.getEndOffset(partition);
    }

    @Override
    public long getResponseCount(int partition) {
        return reader.getResponseCount(partition);
    }

    @Override
    public LongSupplier requestEndOffset(int partition) {
        return reader.requestEndOffset(partition);
    }

    @Override
    public LongSupplier requestEndOffsetAfterAppends(int partition) {
        return reader.requestEndOffsetAfterAppends(partition);
    }

    @Override
    public boolean hasUnreadInput(int partition) {
        return reader.hasUnreadInput(partition);
    }

    @Override
    public int getGeneration(int partition) {
        return reader.getGeneration(partition);
    }

    @Override
    public void close() {
        reader.close();
    }
}
