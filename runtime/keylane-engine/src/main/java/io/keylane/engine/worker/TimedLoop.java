package io.keylane.engine.worker;

import io.keylane.protocol.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicLong;

/** A task slot's loop, which sums the time that its actions take. */
final class TimedLoop implements EventLoop {
    private final EventLoop loop;
    private final AtomicLong busyNanos = new AtomicLong();

    TimedLoop(EventLoop loop) {
        this.loop = loop;
    }

    long getBusyNanos() {
        return busyNanos.get();
    }

    @Override
    public long getNanos() {
        return loop.getNanos();
    }

    @Override
    public void execute(Runnable action) {
        loop.execute(() -> runTimed(action));
    }

    @Override
    public ScheduledAction schedule(long delayNanos, Runnable action) {
        return loop.schedule(delayNanos, () -> runTimed(action));
    }

    @Override
    public void shutDown() {
        loop.shutDown();
    }

    private void runTimed(Runnable action) {
        long startNanos = loop.getNanos();
        action.run();
        busyNanos.lazySet(busyNanos.get() + loop.getNanos() - startNanos);
    }
}
