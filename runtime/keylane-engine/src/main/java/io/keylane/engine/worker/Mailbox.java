package io.keylane.engine.worker;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes actions from one loop to another in order, with few wake-ups. Urgent actions share one wake-up with all that
 * the producer's queued work adds. Other actions wait for the producer's {@link EventLoop#executeInBatch next batch}.
 *
 * <p>Thread ownership: the producer's loop, except for {@link #runPendingActions}.
 */
final class Mailbox {
    private final EventLoop producerLoop;
    private final EventLoop consumerLoop;
    private final Runnable onDrained;
    private final Object lock = new Object();
    private List<Runnable> pendingActions = new ArrayList<>();
    private List<Runnable> runningActions = new ArrayList<>();
    private volatile boolean hasPendingActions;
    private boolean isUrgentWakeUpScheduled;
    private boolean isBatchWakeUpScheduled;
    private volatile boolean isConsumerBatchScheduled;
    private boolean isStarted;

    /** {@code onDrained} runs on {@code consumerLoop} after each run of actions. */
    Mailbox(EventLoop producerLoop, EventLoop consumerLoop, Runnable onDrained) {
        this.producerLoop = producerLoop;
        this.consumerLoop = consumerLoop;
        this.onDrained = onDrained;
    }

    /** Releases the actions that were added so far, and later ones. */
    void start() {
        isStarted = true;
        wakeConsumer();
    }

    boolean isStarted() {
        return isStarted;
    }

    void addAction(Runnable action, boolean isUrgent) {
        queueAction(action);
        scheduleWakeUp(isUrgent);
    }

    /** Adds an action that runs with the consumer's next batch at the latest, and so needs no wake-up of its own. */
    void addActionToConsumerBatch(Runnable action) {
        queueAction(action);
        if (!isConsumerBatchScheduled) {
            isConsumerBatchScheduled = true;
            consumerLoop.executeInBatch(() -> {
                isConsumerBatchScheduled = false;
                runPendingActions();
            });
        }
    }

    /** Adds an action that runs only when the consumer next calls {@link #runPendingActions}, or is woken. */
    void queueAction(Runnable action) {
        synchronized (lock) {
            pendingActions.add(action);
            hasPendingActions = true;
        }
    }

    void scheduleWakeUp(boolean isUrgent) {
        if (isUrgentWakeUpScheduled) {
            return;
        }
        if (isUrgent) {
            isUrgentWakeUpScheduled = true;
            producerLoop.execute(() -> {
                isUrgentWakeUpScheduled = false;
                wakeConsumer();
            });
        } else if (!isBatchWakeUpScheduled) {
            isBatchWakeUpScheduled = true;
            producerLoop.executeInBatch(() -> {
                isBatchWakeUpScheduled = false;
                wakeConsumer();
            });
        }
    }

    /** Passes on the added actions now if one of them is urgent. */
    void wakeConsumerIfUrgent() {
        if (isUrgentWakeUpScheduled) {
            wakeConsumer();
        }
    }

    /** Passes on the added actions now. */
    void wakeConsumer() {
        if (isStarted && hasPendingActions) {
            consumerLoop.execute(this::runPendingActions);
        }
    }

    /** Must be called on the consumer's loop, outside the actions of this mailbox. */
    void runPendingActions() {
        if (!hasPendingActions) {
            return;
        }
        List<Runnable> actions;
        synchronized (lock) {
            hasPendingActions = false;
            actions = pendingActions;
            pendingActions = runningActions;
        }
        actions.forEach(Runnable::run);
        actions.clear();
        runningActions = actions;
        onDrained.run();
    }
}
