package io.keylane.coordinator.leader;

/** Decides whether one process is alive. It starts with a full timeout. */
final class FailureDetector {
    private final LeaderContext context;
    private long lastHeardNanos;
    private long deadlineNanos;

    FailureDetector(LeaderContext context) {
        this.context = context;
        recordMessage();
    }

    void recordMessage() {
        lastHeardNanos = context.clock.getNanos();
        deadlineNanos = lastHeardNanos + context.timeouts.silence().toNanos();
    }

    void recordDisconnect() {
        deadlineNanos = Math.min(
                deadlineNanos,
                context.clock.getNanos() + context.timeouts.disconnect().toNanos());
    }

    boolean isAlive() {
        return context.clock.getNanos() < deadlineNanos;
    }

    /** Returns whether a disconnect hint has arrived since the last message. */
    boolean isSuspected() {
        return deadlineNanos < lastHeardNanos + context.timeouts.silence().toNanos();
    }

    long getLastHeardNanos() {
        return lastHeardNanos;
    }
}
