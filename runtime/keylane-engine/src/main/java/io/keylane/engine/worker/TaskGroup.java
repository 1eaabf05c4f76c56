package io.keylane.engine.worker;

import io.keylane.protocol.runtime.EventLoop;

/**
 * The tasks of one attempt that share a thread. One wake-up in either direction serves all of them.
 *
 * <p>Thread ownership: the main loop, except as noted.
 */
final class TaskGroup {
    private final Mailbox taskMailbox;
    private final Mailbox mainMailbox;
    private final EventLoop loop;

    TaskGroup(EventLoop mainLoop, EventLoop threadLoop) {
        mainMailbox = new Mailbox(threadLoop, mainLoop, () -> {});
        mainMailbox.start();
        // A barrier that a trigger causes then does not wait for the rounds that are queued on the thread.
        taskMailbox = new Mailbox(mainLoop, threadLoop, mainMailbox::wakeConsumer);
        loop = new MailboxFirstLoop(threadLoop, taskMailbox);
    }

    /** Returns the loop of the group's tasks. Any thread may call it. */
    EventLoop getLoop() {
        return loop;
    }

    /** Releases the actions for the tasks, which are queued until then. */
    void start() {
        taskMailbox.start();
    }

    boolean isStarted() {
        return taskMailbox.isStarted();
    }

    /** Runs {@code action} on the group's thread, in order. Unless {@code isUrgent}, it waits for the node's next batch. */
    void executeOnThread(Runnable action, boolean isUrgent) {
        taskMailbox.addAction(action, isUrgent);
    }

    /** Passes the queued actions to the thread now, so that they precede a shutdown of its loop. */
    void flushActions() {
        taskMailbox.wakeConsumer();
    }

    /** Runs {@code action} on the main loop, in order. Only the group's thread calls it. */
    void executeOnMainLoop(Runnable action) {
        mainMailbox.addAction(action, true);
    }
}
