package io.keylane.engine.worker;

import io.keylane.engine.replay.ParentFloorTransport;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.Transport;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.ReplicaReader;
import java.util.function.Consumer;

/**
 * The tasks of one attempt that share a thread. One wake-up in either direction serves all of them.
 *
 * <p>Thread ownership: the main loop, except as noted.
 */
final class TaskGroup {
    private final Mailbox taskMailbox;
    private final Mailbox mainMailbox;
    private final EventLoop loop;
    private final ReplicaReader reader;

    TaskGroup(
            WorkerContext context,
            ControlMessage.Assignment assignment,
            Transport transport,
            int threadIndex,
            int clientIndex,
            int taskCount) {
        EventLoop mainLoop = context.environment().getMainLoop();
        EventLoop threadLoop = context.taskLoops().get(threadIndex);
        mainMailbox = new Mailbox(threadLoop, mainLoop, () -> {});
        mainMailbox.start();
        // A barrier that a trigger causes then does not wait for the rounds that are queued on the thread.
        taskMailbox = new Mailbox(mainLoop, threadLoop, mainMailbox::wakeConsumerIfUrgent);
        loop = new MailboxFirstLoop(threadLoop, taskMailbox);
        var client = new StorageMessage.Client(assignment.jobId(), assignment.attempt(), clientIndex);
        reader = new ReplicaReader(
                new ClientContext(
                        loop,
                        ParentFloorTransport.wrapTransport(transport, assignment),
                        client,
                        context.settings().client()),
                Math.max(1, taskCount),
                assignment.parent(),
                assignment.placement());
    }

    /** Only the group's thread may use the result. */
    ReplicaReader getReader() {
        return reader;
    }

    void passResponse(StorageMessage response) {
        long arrivalNanos = loop.getNanos();
        taskMailbox.queueAction(() -> reader.handleQueuedResponse(response, arrivalNanos));
        if (reader.isUrgent(response)) {
            taskMailbox.scheduleWakeUp(false);
        }
    }

    void callReader(Consumer<ReplicaReader> call) {
        executeOnThread(() -> call.accept(reader), false);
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

    /** Runs {@code action} on the main loop, in order. Unless {@code isUrgent}, it waits for the node's next batch. Only the group's thread calls it. */
    void executeOnMainLoop(Runnable action, boolean isUrgent) {
        if (isUrgent) {
            mainMailbox.addAction(action, true);
        } else {
            mainMailbox.addActionToConsumerBatch(action);
        }
    }
}
