package io.keylane.stateclient;

import io.keylane.protocol.runtime.EventLoop;

/**
 * Decides whether a read response is worth waking its thread for. Otherwise it waits in the mailbox until the thread runs
 * anyway, at the latest when the oldest read times out. A batch's responses and records are then handled together, while
 * they are in the processor's cache (journal/task-threads.md).
 *
 * <p>Thread ownership: the client's loop, except for {@link #isUrgent}.
 */
final class ResponseUrgency {
    private final EventLoop loop;

    private int waitingTaskCount;
    private int urgentBatchCount;
    private volatile boolean isUrgent;

    ResponseUrgency(EventLoop loop) {
        this.loop = loop;
    }

    /** The caller has already queued its response, so that a concurrent {@link #updateUrgency} cannot miss it. */
    boolean isUrgent() {
        return isUrgent;
    }

    void addWaitingTasks(int count) {
        waitingTaskCount += count;
    }

    /** {@code count} is 1 at the start of {@code batch}, and -1 at its end. */
    void countBatch(SentBatch batch, int count) {
        urgentBatchCount += batch.isUrgent ? count : 0;
    }

    void updateUrgency(RequestTable<?> table) {
        boolean wasUrgent = isUrgent;
        if (wasUrgent != (urgentBatchCount > 0 || (waitingTaskCount > 0 && table.mayDrainBeforeTimeout()))) {
            isUrgent = !wasUrgent;
            if (!wasUrgent) {
                // Any action makes the loop run its mailbox first.
                loop.execute(() -> {});
            }
        }
    }
}
