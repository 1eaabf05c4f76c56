package io.keylane.node;

import io.keylane.node.loop.SocketLoop;
import io.keylane.node.loop.ThreadLoop;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.node.transport.TcpTransport;
import io.keylane.node.transport.TransportSettings;
import io.keylane.protocol.message.MessageCodec;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.ProcessorMeter;
import io.keylane.protocol.runtime.Transport;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An {@link Environment} with real threads, clocks and sockets. */
abstract class NetworkEnvironment implements Environment, AutoCloseable {
    private final Consumer<Throwable> failureHandler;
    private final SocketLoop mainLoop;
    private final TcpTransport transport;
    private final List<ThreadLoop> loops = new CopyOnWriteArrayList<>();
    private final SecureRandom seedGenerator = new SecureRandom();

    NetworkEnvironment(
            String nodeName,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            Duration pollInterval,
            Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        mainLoop = new SocketLoop("main-loop", pollInterval, failureHandler);
        transport = new TcpTransport(nodeName, credentials, tls, mainLoop, TransportSettings.DEFAULTS);
        // Builds the serializers now, rather than on the main loop at the first connection.
        MessageCodec.loadTypes();
    }

    @Override
    public EventLoop getMainLoop() {
        return mainLoop;
    }

    @Override
    public EventLoop createLoop(String name) {
        loops.removeIf(ThreadLoop::isTerminated);
        ThreadLoop loop = ThreadLoop.start(name, failureHandler);
        loops.add(loop);
        return loop;
    }

    @Override
    public Transport getTransport() {
        return transport.getChannels();
    }

    TcpTransport getTcpTransport() {
        return transport;
    }

    @Override
    public RandomGenerator createRandom() {
        return new SplittableRandom(seedGenerator.nextLong());
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public ProcessorMeter createProcessorMeter() {
        return new SchedulerMeter();
    }

    @Override
    public void close() {
        loops.forEach(ThreadLoop::shutDown);
        transport.close();
    }
}
