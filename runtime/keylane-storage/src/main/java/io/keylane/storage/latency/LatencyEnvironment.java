package io.keylane.storage.latency;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.ProcessorMeter;
import io.keylane.protocol.runtime.Transport;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The environment of a storage node whose responses are delayed, for tests and benchmarks. */
public final class LatencyEnvironment implements Environment {
    public static final Duration DEFAULT_TICK = Duration.ofMillis(2);

    private final Environment delegate;
    private final LatencyTransport transport;

    public LatencyEnvironment(Environment delegate, StorageSettings settings, LatencyProfile profile) {
        this(delegate, settings, profile, DEFAULT_TICK);
    }

    /** Delays are rounded up to {@code tick}. Delayed responses get the same budget as the reads that wait in the node. */
    public LatencyEnvironment(Environment delegate, StorageSettings settings, LatencyProfile profile, Duration tick) {
        this.delegate = delegate;
        this.transport = new LatencyTransport(delegate, profile, tick.toNanos(), settings.reads());
    }

    /** Affects later responses only. Any thread may call it. */
    public void setProfile(LatencyProfile profile) {
        transport.setProfile(profile);
    }

    @Override
    public Transport getTransport() {
        return transport;
    }

    @Override
    public NodeEndpoint getEndpoint() {
        return delegate.getEndpoint();
    }

    @Override
    public EventLoop getMainLoop() {
        return delegate.getMainLoop();
    }

    @Override
    public EventLoop createLoop(String name) {
        return delegate.createLoop(name);
    }

    @Override
    public RandomGenerator createRandom() {
        return delegate.createRandom();
    }

    @Override
    public long getEpochMillis() {
        return delegate.getEpochMillis();
    }

    @Override
    public ProcessorMeter createProcessorMeter() {
        return delegate.createProcessorMeter();
    }
}
