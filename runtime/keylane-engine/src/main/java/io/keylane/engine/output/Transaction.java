package io.keylane.engine.output;

import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.serialization.ByteReader;
import java.util.List;
import java.util.function.Consumer;

/** Consecutive records of a stream, and the stream's progress after them. It is immutable. */
record Transaction(List<Slice> slices, StreamProgress progress) implements EncodedRecords {
    /** A range of an outbox that holds whole records, also those of other destinations. */
    record Slice(byte[] outbox, int offset, int length) {}

    long getByteCount() {
        return slices.stream().mapToLong(Slice::length).sum();
    }

    @Override
    public int getAttempt() {
        return progress.attempt();
    }

    @Override
    public void forEachRecord(Consumer<ByteReader> consumer) {
        for (Slice slice : slices) {
            ByteReader sliceReader = new ByteReader(slice.outbox(), slice.offset(), slice.length());
            ByteReader recordReader = new ByteReader(slice.outbox());
            while (sliceReader.getRemainingBytes() > 0) {
                int length = sliceReader.readVarInt();
                recordReader.reset(slice.outbox(), sliceReader.skipBytes(length), length);
                if (progress.tag().matchRecord(recordReader)) {
                    consumer.accept(recordReader);
                }
            }
        }
    }
}
