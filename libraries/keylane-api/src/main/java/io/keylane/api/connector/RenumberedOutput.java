package io.keylane.api.connector;

import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Passes a reader's partitions to {@code output} as those from {@code firstPartition} on. {@code onEnd} gets the reader's own numbers. */
record RenumberedOutput<T>(SourceOutput<T> output, int firstPartition, IntConsumer onEnd) implements SourceOutput<T> {
    @Override
    public void emitRecord(int partition, long offset, T record) {
        output.emitRecord(firstPartition + partition, offset, record);
    }

    @Override
    public void advanceOffset(int partition, long nextOffset) {
        output.advanceOffset(firstPartition + partition, nextOffset);
    }

    @Override
    public void reportRemovedRecords(int partition, long maxTimeMillis) {
        output.reportRemovedRecords(firstPartition + partition, maxTimeMillis);
    }

    @Override
    public void skipRecord(int partition, long offset) {
        output.skipRecord(firstPartition + partition, offset);
    }

    @Override
    public void rejectRecord(int partition, long offset, Object input, RuntimeException failure) {
        output.rejectRecord(firstPartition + partition, offset, input, failure);
    }

    @Override
    public boolean holdCheckpoint(BooleanSupplier isConfirmed) {
        return output.holdCheckpoint(isConfirmed);
    }

    @Override
    public boolean isFull() {
        return output.isFull();
    }

    @Override
    public boolean isPaused(int partition) {
        return output.isPaused(firstPartition + partition);
    }

    @Override
    public boolean isSkipped(int partition, long offset) {
        return output.isSkipped(firstPartition + partition, offset);
    }

    @Override
    public void advanceWatermark(int partition, long watermarkMillis) {
        output.advanceWatermark(firstPartition + partition, watermarkMillis);
    }

    @Override
    public boolean previewRecord(int partition, long offset, T record) {
        return output.previewRecord(firstPartition + partition, offset, record);
    }

    @Override
    public void endPreview(int partition) {
        output.endPreview(firstPartition + partition);
    }

    @Override
    public void endPartition(int partition) {
        output.endPartition(firstPartition + partition);
        onEnd.accept(partition);
    }

    @Override
    public void reportPartitionCount(int count) {
        output.reportPartitionCount(firstPartition + count);
    }
}
