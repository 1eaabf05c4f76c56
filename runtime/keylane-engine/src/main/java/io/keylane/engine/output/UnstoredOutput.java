package io.keylane.engine.output;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;

/** The outboxes that a {@link StreamReopening} may have to publish again. Thread ownership: the main loop. */
final class UnstoredOutput {
    private record EpochOutboxes(long epoch, List<byte[]> outboxes, long byteCount) {}

    /** Only epochs with records. */
    private final ArrayDeque<EpochOutboxes> epochs = new ArrayDeque<>();

    private long byteCount;
    private long lastProposedEpoch;
    private long lastDiscardedEpoch;

    UnstoredOutput(long parentEpoch) {
        lastProposedEpoch = parentEpoch;
        lastDiscardedEpoch = parentEpoch;
    }

    void addEpoch(long epoch, List<byte[]> outboxes, long epochBytes) {
        raiseProposedEpoch(epoch);
        if (epochBytes > 0) {
            epochs.addLast(new EpochOutboxes(epoch, outboxes, epochBytes));
            byteCount += epochBytes;
        }
    }

    void discardThrough(long epoch) {
        while (!epochs.isEmpty() && epochs.getFirst().epoch <= epoch) {
            EpochOutboxes discarded = epochs.removeFirst();
            byteCount -= discarded.byteCount;
            lastDiscardedEpoch = discarded.epoch;
        }
    }

    long getByteCount() {
        return byteCount;
    }

    void raiseProposedEpoch(long epoch) {
        lastProposedEpoch = Math.max(lastProposedEpoch, epoch);
    }

    /** Returns the last epoch that can commit without a further message of this worker. */
    long getLastProposedEpoch() {
        return lastProposedEpoch;
    }

    /** Returns the last epoch whose records are missing. */
    long getLastDiscardedEpoch() {
        return lastDiscardedEpoch;
    }

    /** Returns a queue of the records after {@code start}, whose epoch must exceed {@link #getLastDiscardedEpoch}. */
    OutputQueue createQueue(StreamProgress start, LongSupplier maxTransactionBytes) {
        var queue = new OutputQueue(start, maxTransactionBytes);
        epochs.stream()
                .filter(output -> output.epoch >= start.epoch())
                .forEach(output -> queue.addEpoch(output.epoch, output.outboxes));
        return queue;
    }
}
