package io.keylane.protocol.runtime;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Runs actions one at a time. Any thread may call it. An action that throws ends the process. */
public interface EventLoop extends Executor {
    /** Cancels a scheduled action if it has not started. */
    interface ScheduledAction {
        void cancel();
    }

    /** Returns the time of a monotonic clock with an arbitrary origin. */
    long getNanos();

    /** Runs {@code action} later, after the actions that the calling thread submitted before. */
    @Override
    void execute(Runnable action);

    /**
     * Runs {@code action} with the loop's next batch of network input, which is at most {@code node.poll-interval} away.
     */
    default void executeInBatch(Runnable action) {
        execute(action);
    }

    /** Returns a check of whether its caller runs on this loop's thread. Only the loop's own actions may create one. */
    default BooleanSupplier createOwnershipCheck() {
        Thread owner = Thread.currentThread();
        return () -> Thread.currentThread().equals(owner);
    }

    ScheduledAction schedule(long delayNanos, Runnable action);

    /** Stops after the actions that were submitted with {@link #execute}, without waiting. Later ones are dropped. */
    void shutDown();
}
