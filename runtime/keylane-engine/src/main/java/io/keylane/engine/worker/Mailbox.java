package io.keylane.engine.worker;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes actions to a task's loop in order, with few wake-ups. The first action after an idle period wakes the loop. From
 * then on the loop collects actions once per interval, until it finds none. Urgent actions always wake it.
 *
 * <p>Thread ownership: the main loop adds actions, and the task's loop runs them.
 */
final class Mailbox {
    private final EventLoop loop;
    private final long intervalNanos;
    private final Object lock = new Object();
    private List<Runnable> pendingActions = new ArrayList<>();
    private List<Runnable> runningActions = new ArrayList<>();

    /** Whether a poll will run without a further wake-up. The first one is that of {@link #start}. */
    private boolean isPolling = true;

    private boolean isStarted;

    Mailbox(EventLoop loop, long intervalNanos) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
    }

    /** Releases the actions that were added so far, and later ones. */
    void start() {
        isStarted = true;
        loop.execute(this::pollActions);
    }

    boolean isStarted() {
        return isStarted;
    }

    void addAction(Runnable action, boolean isUrgent) {
        boolean wasPolling;
        synchronized (lock) {
            pendingActions.add(action);
            wasPolling = isPolling;
            isPolling = true;
        }
        if (!wasPolling) {
            loop.execute(this::pollActions);
        } else if (isUrgent && isStarted) {
            loop.execute(this::runPendingActions);
        }
    }

    /** Must be called on the task's loop, outside the actions of this mailbox. */
    void runPendingActions() {
        runActions(false);
    }

    private void pollActions() {
        if (runActions(true)) {
            loop.schedule(intervalNanos, this::pollActions);
        }
    }

    /** Returns whether there was an action. If not, a poll ends the polling. */
    private boolean runActions(boolean isPoll) {
        List<Runnable> actions;
        synchronized (lock) {
            if (pendingActions.isEmpty()) {
                isPolling &= !isPoll;
                return false;
            }
            actions = pendingActions;
            pendingActions = runningActions;
        }
        actions.forEach(Runnable::run);
        actions.clear();
        runningActions = actions;
        return true;
    }
}
