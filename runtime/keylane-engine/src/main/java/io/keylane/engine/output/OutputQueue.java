package io.keylane.engine.output;

import io.keylane.api.serialization.ByteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The unpublished records of one stream in order of epoch, task and record, from which it cuts transactions. Records are
 * parsed only if a transaction starts or ends within an epoch.
 */
final class OutputQueue {
    private static final class EpochOutput {
        final long epoch;
        final ArrayDeque<Transaction.Slice> slices = new ArrayDeque<>();
        long remainingBytes;
        long removedRecordCount;

        EpochOutput(long epoch) {
            this.epoch = epoch;
        }

        /** Removes records until either limit is reached, and returns them. The last one may exceed the byte limit. */
        List<Transaction.Slice> removeRecords(long maxRecordCount, long maxBytes) {
            List<Transaction.Slice> removedSlices = new ArrayList<>();
            long recordCount = 0;
            long byteCount = 0;
            while (!slices.isEmpty() && recordCount < maxRecordCount && byteCount < maxBytes) {
                Transaction.Slice slice = slices.removeFirst();
                ByteReader reader = new ByteReader(slice.outbox(), slice.offset(), slice.length());
                int length = 0;
                while (length < slice.length() && recordCount < maxRecordCount && byteCount + length < maxBytes) {
                    reader.skipBytes(reader.readVarInt());
                    length = reader.getPosition() - slice.offset();
                    recordCount++;
                }
                byteCount += length;
                removedSlices.add(new Transaction.Slice(slice.outbox(), slice.offset(), length));
                if (length < slice.length()) {
                    slices.addFirst(
                            new Transaction.Slice(slice.outbox(), reader.getPosition(), reader.getRemainingBytes()));
                }
            }
            remainingBytes -= byteCount;
            removedRecordCount += recordCount;
            return removedSlices;
        }
    }

    private final StreamProgress start;
    private final LongSupplier maxTransactionBytes;

    /** Only epochs with remaining records. */
    private final ArrayDeque<EpochOutput> epochs = new ArrayDeque<>();

    /** The records of the first epoch that precede {@code start} are dropped when they are added. */
    OutputQueue(StreamProgress start, LongSupplier maxTransactionBytes) {
        this.start = start;
        this.maxTransactionBytes = maxTransactionBytes;
    }

    /** Adds the outboxes of an epoch in task order. Epochs are added in ascending order. */
    void addEpoch(long epoch, List<byte[]> outboxes) {
        EpochOutput output = new EpochOutput(epoch);
        for (byte[] outbox : outboxes) {
            if (outbox.length > 0) {
                output.slices.addLast(new Transaction.Slice(outbox, 0, outbox.length));
                output.remainingBytes += outbox.length;
            }
        }
        if (epoch == start.epoch()) {
            output.removeRecords(start.recordIndex(), Long.MAX_VALUE);
        }
        if (output.remainingBytes > 0) {
            epochs.addLast(output);
        }
    }

    /** Returns the first epoch with a remaining record, or {@link Long#MAX_VALUE}. */
    long getFirstEpoch() {
        return epochs.isEmpty() ? Long.MAX_VALUE : epochs.getFirst().epoch;
    }

    /** Removes the next transaction from the epochs up to {@code throughEpoch}; null if they have no record. */
    @Nullable
    Transaction removeTransaction(long throughEpoch) {
        List<Transaction.Slice> slices = new ArrayList<>();
        long remainingBytes = maxTransactionBytes.getAsLong();
        StreamProgress progress = null;
        while (getFirstEpoch() <= throughEpoch && epochs.getFirst().remainingBytes <= remainingBytes) {
            EpochOutput output = epochs.removeFirst();
            slices.addAll(output.slices);
            remainingBytes -= output.remainingBytes;
            progress = start.withPosition(output.epoch + 1, 0);
        }
        if (progress != null) {
            return new Transaction(slices, progress);
        }
        return getFirstEpoch() <= throughEpoch ? splitFirstEpoch() : null;
    }

    private Transaction splitFirstEpoch() {
        EpochOutput output = epochs.getFirst();
        List<Transaction.Slice> slices = output.removeRecords(Long.MAX_VALUE, maxTransactionBytes.getAsLong());
        if (output.remainingBytes > 0) {
            return new Transaction(slices, start.withPosition(output.epoch, output.removedRecordCount));
        }
        epochs.removeFirst();
        return new Transaction(slices, start.withPosition(output.epoch + 1, 0));
    }
}
