package io.keylane.store.lsm.core;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Defers the reuse of memory and extents until every read that could have seen them has ended. A batch of reads costs
 * one entry and one exit, instead of a reference count for each memtable and run. Thread-safe.
 */
public final class ReadEpochs {
    /** The reads that started between two calls of {@link #runAfterCurrentReads}, and the action of the second. */
    public static final class Epoch {
        private int readerCount;
        private Runnable action = () -> {};
    }

    private final Deque<Epoch> closedEpochs = new ArrayDeque<>();
    private Epoch currentEpoch = new Epoch();

    public synchronized Epoch beginRead() {
        currentEpoch.readerCount++;
        return currentEpoch;
    }

    public void endRead(Epoch epoch) {
        synchronized (this) {
            if (--epoch.readerCount > 0 || closedEpochs.isEmpty()) {
                return;
            }
        }
        runDueActions();
    }

    /** The resource that {@code action} frees must already be unreachable for new reads. */
    public void runAfterCurrentReads(Runnable action) {
        synchronized (this) {
            currentEpoch.action = action;
            closedEpochs.add(currentEpoch);
            currentEpoch = new Epoch();
        }
        runDueActions();
    }

    private void runDueActions() {
        for (Epoch epoch = pollFinishedEpoch(); epoch != null; epoch = pollFinishedEpoch()) {
            epoch.action.run();
        }
    }

    private synchronized @Nullable Epoch pollFinishedEpoch() {
        return !closedEpochs.isEmpty() && closedEpochs.getFirst().readerCount == 0 ? closedEpochs.poll() : null;
    }
}
