package io.keylane.storage.read;

import io.keylane.protocol.runtime.EventLoop;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs store reads on as few loops as possible. One reader drains the queue while the data is cached. Readers that are
 * still busy at the next tick are blocked on the disk or saturated, so their number doubles.
 *
 * <p>Thread ownership: the main loop. The readers share only the two queues and their active flags with it.
 */
final class ReaderPool {
    interface Task {
        /** Runs on a reader, and may block. */
        void readStore();

        /** Runs afterwards on the main loop. */
        void sendResults();
    }

    private record Reader(EventLoop loop, AtomicBoolean isActive) {}

    private final StorageContext context;
    private final Runnable completionHandler;
    private final List<Reader> readers = new ArrayList<>();
    private final Queue<Task> queuedTasks = new ConcurrentLinkedQueue<>();
    private final Queue<Task> finishedTasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isNotificationPending = new AtomicBoolean();
    private volatile boolean isNotifying;
    private int openTaskCount;

    /** {@code completionHandler} runs on the main loop when tasks have finished after {@link #startFirstReader}. */
    ReaderPool(StorageContext context, Runnable completionHandler) {
        this.context = context;
        this.completionHandler = completionHandler;
    }

    void addTask(Task task) {
        openTaskCount++;
        queuedTasks.add(task);
    }

    boolean hasOpenTasks() {
        return openTaskCount > 0;
    }

    /** Reads now and reports finished tasks at once, which costs two thread wake-ups per call. */
    void startFirstReader() {
        isNotifying = true;
        if (countActiveReaders() == 0) {
            startReaders(1);
        }
    }

    /** Called on each tick. Unless {@code notifies}, finished tasks wait for the next {@link #sendResults}. */
    void widenPool(boolean notifies) {
        isNotifying = notifies;
        startReaders(Math.max(1, countActiveReaders()));
    }

    void sendResults() {
        for (Task task = finishedTasks.poll(); task != null; task = finishedTasks.poll()) {
            openTaskCount--;
            task.sendResults();
        }
    }

    private int countActiveReaders() {
        int activeCount = 0;
        for (Reader reader : readers) {
            activeCount += reader.isActive.get() ? 1 : 0;
        }
        return activeCount;
    }

    private void startReaders(int count) {
        int maxReaderCount = context.getSettings().reads().maxReaderCount();
        int startedCount = 0;
        for (int index = 0; index < maxReaderCount && startedCount < count && !queuedTasks.isEmpty(); index++) {
            if (index == readers.size()) {
                readers.add(new Reader(context.createLoop("storage-read-" + index), new AtomicBoolean()));
            }
            Reader reader = readers.get(index);
            if (reader.isActive.compareAndSet(false, true)) {
                startedCount++;
                context.runTask(reader.loop, () -> drainQueue(reader));
            }
        }
    }

    private void drainQueue(Reader reader) {
        do {
            for (Task task = queuedTasks.poll(); task != null; task = queuedTasks.poll()) {
                task.readStore();
                finishedTasks.add(task);
                if (isNotifying && isNotificationPending.compareAndSet(false, true)) {
                    context.runOnMainLoop(this::handleNotification);
                }
            }
            reader.isActive.set(false);
            // The main loop may have added a task while this reader still looked active.
        } while (!queuedTasks.isEmpty() && reader.isActive.compareAndSet(false, true));
    }

    private void handleNotification() {
        isNotificationPending.set(false);
        completionHandler.run();
    }
}
