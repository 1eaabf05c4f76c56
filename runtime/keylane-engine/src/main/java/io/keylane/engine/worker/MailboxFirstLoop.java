package io.keylane.engine.worker;

import io.keylane.protocol.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A task's loop on which each action runs only after those that are already in the mailbox. Otherwise a barrier would wait
 * for the rounds of all tasks of the thread, and a task that was busy would hedge reads whose answers have arrived.
 */
final class MailboxFirstLoop implements EventLoop {
    private final EventLoop loop;
    private final Mailbox mailbox;

    MailboxFirstLoop(EventLoop loop, Mailbox mailbox) {
        this.loop = loop;
        this.mailbox = mailbox;
    }

    @Override
    public long getNanos() {
        return loop.getNanos();
    }

    @Override
    public void execute(Runnable action) {
        loop.execute(() -> {
            mailbox.runPendingActions();
            action.run();
        });
    }

    @Override
    public ScheduledAction schedule(long delayNanos, Runnable action) {
        AtomicBoolean isCancelled = new AtomicBoolean();
        ScheduledAction scheduled = loop.schedule(delayNanos, () -> {
            mailbox.runPendingActions();
            if (!isCancelled.get()) {
                action.run();
            }
        });
        return () -> {
            isCancelled.set(true);
            scheduled.cancel();
        };
    }

    @Override
    public void shutDown() {
        loop.shutDown();
    }
}
