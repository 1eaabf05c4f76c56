package io.keylane.testing;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.Transport;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A simulated node whose wall clock the test sets, independently of the virtual time of timeouts and checkpoints. */
record ManualClockEnvironment(Environment node, LongSupplier clock) implements Environment {
    @Override
    public NodeEndpoint getEndpoint() {
        return node.getEndpoint();
    }

    @Override
    public EventLoop getMainLoop() {
        return node.getMainLoop();
    }

    @Override
    public EventLoop createLoop(String name) {
        return node.createLoop(name);
    }

    @Override
    public Transport getTransport() {
        return node.getTransport();
    }

    @Override
    public RandomGenerator createRandom() {
        return node.createRandom();
    }

    @Override
    public long getEpochMillis() {
        return clock.getAsLong();
    }
}
