package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.context.LeaderContext;
import java.time.Duration;

/** Decides whether one process is alive. It starts with a full timeout. */
public final class FailureDetector {
    /** A live peer reconnects within this time, after which a further hint is a refused connection. */
    private static final Duration RECONNECT_TIME = Duration.ofMillis(30);

    private final LeaderContext context;
    private long lastMessageNanos;
    private long deadlineNanos;
    private boolean isSuspected;
    private long suspicionNanos;

    public FailureDetector(LeaderContext context) {
        this.context = context;
        recordMessage();
    }

    public void recordMessage() {
        recordMessage(context.timeouts.silence().toNanos());
    }

    void recordMessage(long timeoutNanos) {
        lastMessageNanos = context.clock.getNanos();
        deadlineNanos = lastMessageNanos + timeoutNanos;
        isSuspected = false;
    }

    /** Returns whether the hint has made the process dead. */
    boolean recordDisconnect() {
        boolean wasAlive = isAlive();
        long nowNanos = context.clock.getNanos();
        if (!isSuspected) {
            isSuspected = true;
            suspicionNanos = nowNanos;
        }
        long timeoutNanos = context.clock.hasElapsed(suspicionNanos, RECONNECT_TIME)
                ? 0
                : context.timeouts.disconnect().toNanos();
        deadlineNanos = Math.min(deadlineNanos, nowNanos + timeoutNanos);
        return wasAlive && !isAlive();
    }

    public boolean isAlive() {
        return context.clock.getNanos() < deadlineNanos;
    }

    /** Returns whether a disconnect hint has arrived since the last message. */
    public boolean isSuspected() {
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
