package io.keylane.stateclient;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batches with open reads, by sequence number. No number is reused, so a late response cannot complete a later read. */
final class SentBatches {
    /** The low bits of a sequence number are its index. A number whose index is in use is skipped. */
    private @Nullable SentBatch[] batches = new SentBatch[16];

    private int batchCount;
    private long nextNumber;
    private long firstUnflushedNumber;

    /** All batches below this number have ended or timed out. */
    private long firstTimelyNumber;

    void addBatch(SentBatch batch) {
        if (2 * ++batchCount > batches.length) {
            List<SentBatch> openBatches = listBatches();
            batches = new SentBatch[2 * batches.length];
            openBatches.forEach(open -> batches[getIndex(open.sequenceNumber)] = open);
        }
        while (batches[getIndex(nextNumber)] != null) {
            nextNumber++;
        }
        batch.sequenceNumber = nextNumber++;
        batches[getIndex(batch.sequenceNumber)] = batch;
    }

    @Nullable
    SentBatch findBatch(long sequenceNumber) {
        SentBatch batch = batches[getIndex(sequenceNumber)];
        return batch != null && batch.sequenceNumber == sequenceNumber ? batch : null;
    }

    void removeBatch(SentBatch batch) {
        batches[getIndex(batch.sequenceNumber)] = null;
        batchCount--;
    }

    /** Restarts the latency of the batches that were added since the last call. */
    void markFlushed(long nowNanos) {
        for (; firstUnflushedNumber < nextNumber; firstUnflushedNumber++) {
            SentBatch batch = findBatch(firstUnflushedNumber);
            if (batch != null) {
                batch.startNanos = nowNanos;
            }
        }
    }

    /** Returns the oldest batch that {@link #markTimedOut} has not received. */
    @Nullable
    SentBatch findFirstTimelyBatch() {
        while (firstTimelyNumber < nextNumber && findBatch(firstTimelyNumber) == null) {
            firstTimelyNumber++;
        }
        return findBatch(firstTimelyNumber);
    }

    void markTimedOut(SentBatch firstTimelyBatch) {
        firstTimelyNumber = firstTimelyBatch.sequenceNumber + 1;
    }

    /** Returns the batches in the order of their start. */
    List<SentBatch> listBatches() {
        List<SentBatch> openBatches = new ArrayList<>(batchCount);
        for (SentBatch batch : batches) {
            if (batch != null) {
                openBatches.add(batch);
            }
        }
        openBatches.sort(Comparator.comparingLong(batch -> batch.sequenceNumber));
        return openBatches;
    }

    private int getIndex(long sequenceNumber) {
        return (int) sequenceNumber & (batches.length - 1);
    }
}
