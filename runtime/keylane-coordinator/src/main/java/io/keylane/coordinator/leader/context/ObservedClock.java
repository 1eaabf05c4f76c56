package io.keylane.coordinator.leader.context;

import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;

/**
 * A clock that runs only while the leader does. It is read at least once per tick, and a longer gap counts as two
 * ticks, so a leader that was paused or starved does not attribute its own silence to other nodes. It starts at 0.
 */
public final class ObservedClock {
    private final EventLoop loop;
    private final long maxStepNanos;
    private long lastLoopNanos;
    private long observedNanos;

    ObservedClock(EventLoop loop, Duration tick) {
        this.loop = loop;
        this.maxStepNanos = 2 * tick.toNanos();
        this.lastLoopNanos = loop.getNanos();
    }

    public long getNanos() {
        long loopNanos = loop.getNanos();
        observedNanos += Math.min(loopNanos - lastLoopNanos, maxStepNanos);
        lastLoopNanos = loopNanos;
        return observedNanos;
    }

    public boolean hasElapsed(long startNanos, Duration duration) {
        return getNanos() - startNanos >= duration.toNanos();
    }
}
