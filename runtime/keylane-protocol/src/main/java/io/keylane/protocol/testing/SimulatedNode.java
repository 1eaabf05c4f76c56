package io.keylane.protocol.testing;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.channel.ChannelTransport;
import io.keylane.protocol.channel.Network;
import io.keylane.protocol.channel.Payload;
import io.keylane.protocol.channel.TransportCounters;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** One process of a node, from its start to its crash. */
public final class SimulatedNode implements Environment {
    /** Unwinds the action during which a test has crashed the node. */
    public static final class ProcessExit extends Error {
        private static final long serialVersionUID = 1;
    }

    public static final long START_EPOCH_MILLIS = 1_700_000_000_000L;
    private static final long MAX_BACKLOG_BYTES = 256 << 20;

    private final SimulatedCluster cluster;
    private final String name;
    private final SplittableRandom random;
    private final long clockOriginNanos;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final EventLoop mainLoop;
    private final Transport transport = new NodeTransport();
    private final ChannelTransport channels;
    private final long incarnation;
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private ToLongFunction<String> loopDelayNanos = loopName -> 0;
    private boolean isPaused;
    private boolean isCrashed;
    private boolean refusesConnections;

    SimulatedNode(SimulatedCluster cluster, String name, SplittableRandom random) {
        this.cluster = cluster;
        this.name = name;
        this.random = random;
        this.clockOriginNanos = random.nextLong(-1L << 60, 1L << 60);
        this.mainLoop = createLoop("main");
        this.incarnation = clockOriginNanos;
        this.channels = new ChannelTransport(name, mainLoop, new NodeNetwork(), MAX_BACKLOG_BYTES);
    }

    /** Returns the endpoint that a node of this name has in every simulation. */
    public static NodeEndpoint createEndpoint(String name) {
        return new NodeEndpoint(name, name + ".invalid", 7000);
    }

    @Override
    public NodeEndpoint getEndpoint() {
        return createEndpoint(name);
    }

    @Override
    public EventLoop getMainLoop() {
        return mainLoop;
    }

    @Override
    public EventLoop createLoop(String loopName) {
        SimulatedLoop loop = new SimulatedLoop(cluster, this, loopName);
        loops.add(loop);
        return loop;
    }

    @Override
    public Transport getTransport() {
        return transport;
    }

    @Override
    public RandomGenerator createRandom() {
        return random.split();
    }

    @Override
    public long getEpochMillis() {
        return START_EPOCH_MILLIS + cluster.getNanos() / 1_000_000;
    }

    /** Adds a delay before each action, by the name of its loop. It stands for slow threads and blocking calls. */
    public void setLoopDelay(ToLongFunction<String> loopDelayNanos) {
        this.loopDelayNanos = loopDelayNanos;
    }

    /** Counts the selected loops, apart from the calling one, whose actions still take time. */
    public int countOtherBusyLoops(Predicate<String> isSelectedName) {
        int count = 0;
        for (SimulatedLoop loop : loops) {
            count += loop.getBusyNanos() > 0 && !cluster.isRunning(loop) && isSelectedName.test(loop.getName()) ? 1 : 0;
        }
        return count;
    }

    /** Freezes or wakes all loops. The clock advances meanwhile, and messages and due actions queue up. */
    public void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        loops.forEach(SimulatedLoop::scheduleWakeUp);
    }

    /** Ends the process, as SIGKILL does: its peers, and nodes that send to it later, get disconnect hints. */
    public void crash() {
        isCrashed = true;
        refusesConnections = true;
        List.copyOf(connections).forEach(connection -> connection.close("The process has ended"));
    }

    /** Ends the process, as a power loss does: no peer is told. */
    public void crashSilently() {
        isCrashed = true;
    }

    public boolean isPaused() {
        return isPaused;
    }

    public boolean isCrashed() {
        return isCrashed;
    }

    public TransportCounters getTransportCounters() {
        return channels.getCounters();
    }

    String getName() {
        return name;
    }

    long getNanos() {
        return clockOriginNanos + cluster.getNanos();
    }

    long drawLoopDelayNanos(String loopName) {
        return loopDelayNanos.applyAsLong(loopName);
    }

    boolean refusesConnections() {
        return refusesConnections;
    }

    long getIncarnation() {
        return incarnation;
    }

    ChannelTransport getChannels() {
        return channels;
    }

    /** Returns the mutable set of the open connections. */
    Set<SimulatedConnection> getConnections() {
        return connections;
    }

    void runAction(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error exception) {
            if (!(exception instanceof ProcessExit && isCrashed)) {
                throw exception;
            }
        }
    }

    private final class NodeNetwork implements Network {
        @Override
        public Payload encodeMessage(Message message) {
            return new SimulatedConnection.MessagePayload(
                    message, cluster.getNetwork().measureMessage(message));
        }

        @Override
        public void openConnection(
                NodeEndpoint endpoint, TrafficClass trafficClass, Consumer<Network.ConnectResult> resultHandler) {
            cluster.getNetwork().openConnection(SimulatedNode.this, endpoint.name(), trafficClass, resultHandler);
        }
    }

    /** Adds the network's interceptors and implicit endpoints to {@code channels}. */
    private final class NodeTransport implements Transport {
        @Override
        public void setHandler(MessageHandler handler) {
            channels.setHandler(handler);
        }

        @Override
        public void registerEndpoint(NodeEndpoint endpoint) {
            channels.registerEndpoint(endpoint);
        }

        @Override
        public void sendMessage(String nodeName, Message original) {
            Message message = isCrashed ? null : cluster.getNetwork().interceptMessage(name, nodeName, original);
            if (message != null) {
                registerImplicitEndpoint(nodeName);
                channels.sendMessage(nodeName, message);
            }
        }

        @Override
        public long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
            return channels.getBacklogBytes(nodeName, trafficClass);
        }

        @Override
        public boolean isConnected(String nodeName, TrafficClass trafficClass) {
            registerImplicitEndpoint(nodeName);
            return channels.isConnected(nodeName, trafficClass);
        }

        private void registerImplicitEndpoint(String nodeName) {
            if (!cluster.getNetwork().requiresEndpoints()) {
                channels.registerEndpoint(createEndpoint(nodeName));
            }
        }
    }
}
