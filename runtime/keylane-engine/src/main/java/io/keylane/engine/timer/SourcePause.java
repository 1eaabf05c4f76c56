package io.keylane.engine.timer;

import io.keylane.protocol.runtime.EventLoop;

/**
 * Interrupts the pause that event-time timers impose on sources with a backlog, so that timers that stay overdue leave the
 * sources a fifth of the time.
 *
 * <p>Thread ownership: the task's loop.
 */
final class SourcePause {
    private static final long MAX_PAUSE_NANOS = 400_000_000;
    private static final long INTERRUPTION_NANOS = 100_000_000;

    private final EventLoop loop;
    private final Runnable onInterruption;
    private boolean isPaused;
    private boolean isInterruptionScheduled;
    private long interruptionEndNanos;

    SourcePause(EventLoop loop, Runnable onInterruption) {
        this.loop = loop;
        this.onInterruption = onInterruption;
        interruptionEndNanos = loop.getNanos();
    }

    /** Returns whether the sources pause in this round. */
    boolean updatePause(boolean isRequested) {
        isPaused = isRequested && loop.getNanos() - interruptionEndNanos >= 0;
        if (isPaused && !isInterruptionScheduled) {
            isInterruptionScheduled = true;
            loop.schedule(MAX_PAUSE_NANOS, this::interruptPause);
        }
        return isPaused;
    }

    private void interruptPause() {
        isInterruptionScheduled = false;
        if (isPaused) {
            interruptionEndNanos = loop.getNanos() + INTERRUPTION_NANOS;
            onInterruption.run();
        }
    }
}
