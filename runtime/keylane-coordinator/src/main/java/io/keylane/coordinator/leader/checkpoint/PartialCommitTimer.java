package io.keylane.coordinator.leader.checkpoint;

import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of partial checkpoints. Each costs a Raft entry and a directive to each node, so an acknowledgment first waits
 * briefly for those of the other workers.
 */
public final class PartialCommitTimer {
    private static final Duration DELAY = Duration.ofMillis(10);

    private final EventLoop loop;
    private final Runnable onDue;
    private EventLoop.@Nullable ScheduledAction action;
    private boolean isDue;

    public PartialCommitTimer(EventLoop loop, Runnable onDue) {
        this.loop = loop;
        this.onDue = onDue;
    }

    public void startUnlessRunning() {
        if (action == null) {
            action = loop.schedule(DELAY.toNanos(), () -> {
                action = null;
                isDue = true;
                onDue.run();
                isDue = false;
            });
        }
    }

    /** Returns true only within {@code onDue}. */
    public boolean isDue() {
        return isDue;
    }

    public void cancel() {
        if (action != null) {
            action.cancel();
            action = null;
        }
    }
}
