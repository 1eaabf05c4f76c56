package io.keylane.node.loop;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * The only batching timer of a node. It fires at most once per interval, at once after an idle period, and only on
 * demand. It resumes the paused sockets, lets the loop read them, and then runs the deferred actions.
 *
 * <p>Thread ownership: the loop.
 */
final class BatchTimer {
    private final EventLoop loop;
    private final long intervalNanos;
    private final ArrayDeque<Runnable> socketResumptions = new ArrayDeque<>();
    private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
    private long nextBatchNanos;
    private boolean isScheduled;

    BatchTimer(EventLoop loop, long intervalNanos) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        nextBatchNanos = loop.getNanos();
    }

    void addSocketResumption(Runnable resumption) {
        socketResumptions.addLast(resumption);
        scheduleBatch();
    }

    void addAction(Runnable action) {
        actions.addLast(action);
        scheduleBatch();
    }

    private void scheduleBatch() {
        if (!isScheduled && !(actions.isEmpty() && socketResumptions.isEmpty())) {
            isScheduled = true;
            loop.schedule(Math.max(0, nextBatchNanos - loop.getNanos()), this::resumeSockets);
        }
    }

    private void resumeSockets() {
        nextBatchNanos = loop.getNanos() + intervalNanos;
        runQueuedActions(socketResumptions);
        // A socket loop polls its sockets before it runs a newly scheduled action.
        loop.schedule(0, this::finishBatch);
    }

    private void finishBatch() {
        runQueuedActions(actions);
        isScheduled = false;
        scheduleBatch();
    }

    private static void runQueuedActions(ArrayDeque<Runnable> queue) {
        for (int remainingCount = queue.size(); remainingCount > 0; remainingCount--) {
            queue.removeFirst().run();
        }
    }
}
