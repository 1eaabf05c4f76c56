package io.keylane.engine.task;

import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** Runs actions on a loop, in order, after random delays. */
final class OrderedChannel {
    private final EventLoop loop;
    private final RandomGenerator random;
    private final long delayBoundNanos;
    private final Queue<Runnable> actions = new ArrayDeque<>();

    OrderedChannel(EventLoop loop, RandomGenerator random, long delayBoundNanos) {
        this.loop = loop;
        this.random = random;
        this.delayBoundNanos = delayBoundNanos;
    }

    void send(Runnable action) {
        actions.add(action);
        loop.schedule(TaskTiming.drawDelayNanos(random, delayBoundNanos), () -> actions.remove()
                .run());
    }
}
