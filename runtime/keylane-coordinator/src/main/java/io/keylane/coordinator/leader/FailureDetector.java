package io.keylane.coordinator.leader;

/** Decides whether one process is alive. It starts with a full timeout. */
final class FailureDetector {
    private final LeaderContext context;
    private long lastMessageNanos;
    private long deadlineNanos;
    private boolean isSuspected;

    FailureDetector(LeaderContext context) {
        this.context = context;
        recordMessage();
    }

    void recordMessage() {
        recordMessage(context.timeouts.silence().toNanos());
    }

    void recordMessage(long timeoutNanos) {
        lastMessageNanos = context.clock.getNanos();
        deadlineNanos = lastMessageNanos + timeoutNanos;
        isSuspected = false;
    }

    void recordDisconnect() {
        isSuspected = true;
        deadlineNanos = Math.min(
                deadlineNanos,
                context.clock.getNanos() + context.timeouts.disconnect().toNanos());
    }

    boolean isAlive() {
        return context.clock.getNanos() < deadlineNanos;
    }

    /** Returns whether a disconnect hint has arrived since the last message. */
    boolean isSuspected() {
        return isSuspected;
    }

    /** Returns whether the process has reported within a third of the timeout, so that it is probably running now. */
    boolean isResponsive() {
        return !isSuspected
                && context.clock.getNanos() - lastMessageNanos
                        < context.timeouts.silence().toNanos() / 3;
    }

    long getLastMessageNanos() {
        return lastMessageNanos;
    }
}
