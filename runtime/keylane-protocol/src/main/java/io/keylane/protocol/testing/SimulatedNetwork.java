package io.keylane.protocol.testing;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.channel.Network.ConnectResult;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.MessageCodec;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries the connections of simulated nodes. It starts with {@link NetworkConditions#RELIABLE}, unlimited bandwidth and
 * no partition.
 */
public final class SimulatedNetwork {
    public static final long UNLIMITED_RATE = Long.MAX_VALUE;
    private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

    /** Observes, replaces or drops each message before it enters its channel. A drop causes no session reset. */
    public interface Interceptor {
        /** Returns the message to send, or null to drop it. */
        @Nullable
        Message interceptMessage(String senderName, String receiverName, Message message);
    }

    private record Link(String senderName, String receiverName) {}

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final List<Interceptor> interceptors = new ArrayList<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Map<Link, Integer> maxPacketBytesByLink = new HashMap<>();
    private final Set<String> isolatedNames = new HashSet<>();
    private final Map<String, SimulatedUplink> uplinks = new HashMap<>();
    private final ByteWriter encodingBuffer = new ByteWriter();
    private NetworkConditions conditions = NetworkConditions.RELIABLE;
    private boolean requiresEndpoints;

    SimulatedNetwork(SimulatedCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** Limits what the machine of {@code name} sends to all others together, also after a restart. */
    public void setUplinkRate(String name, long bytesPerSecond) {
        getUplink(name).setRate(bytesPerSecond);
    }

    /** Returns the bytes that have left the machine of {@code name}, with headers, pings and replays. */
    public long getSentBytes(String name) {
        return getUplink(name).getSentBytes();
    }

    /** Lets a node open connections only to the endpoints that it has registered. */
    public void requireEndpoints() {
        requiresEndpoints = true;
    }

    /** Adds an interceptor, which runs after the earlier ones. */
    public void addInterceptor(Interceptor interceptor) {
        interceptors.add(interceptor);
    }

    public void removeInterceptor(Interceptor interceptor) {
        interceptors.remove(interceptor);
    }

    /** Blocks what {@code senderNames} send to {@code receiverNames}, including the packets in flight. */
    public void partitionOneWay(Collection<String> senderNames, Collection<String> receiverNames) {
        for (String senderName : senderNames) {
            receiverNames.forEach(receiverName -> blockedLinks.add(new Link(senderName, receiverName)));
        }
    }

    public void partition(Collection<String> firstNames, Collection<String> secondNames) {
        partitionOneWay(firstNames, secondNames);
        partitionOneWay(secondNames, firstNames);
    }

    /** Blocks all packets between {@code name} and other nodes. */
    public void isolateNode(String name) {
        isolatedNames.add(name);
    }

    /** Blocks the packets of {@code senderName} above {@code maxPacketBytes}, as a wrong MTU does. It counts as a partition. */
    public void blockLargePackets(String senderName, Collection<String> receiverNames, int maxPacketBytes) {
        receiverNames.forEach(
                receiverName -> maxPacketBytesByLink.put(new Link(senderName, receiverName), maxPacketBytes));
    }

    public void healPartitions() {
        maxPacketBytesByLink.clear();
        blockedLinks.clear();
        isolatedNames.clear();
    }

    /** Returns whether no partition blocks what {@code senderName} sends to {@code receiverName}. */
    public boolean isReachable(String senderName, String receiverName) {
        return senderName.equals(receiverName)
                || !(isolatedNames.contains(senderName)
                        || isolatedNames.contains(receiverName)
                        || blockedLinks.contains(new Link(senderName, receiverName)));
    }

    /** Delivers a message now, without interceptors and channels; for example one that a test held back. */
    public void deliverMessage(String senderName, String receiverName, Message message) {
        SimulatedNode receiver = cluster.findRunningNode(receiverName);
        if (receiver != null && isReachable(senderName, receiverName)) {
            receiver.getMainLoop().execute(() -> receiver.getChannels().deliverMessage(senderName, message));
        }
    }

    boolean passesPacket(String senderName, String receiverName, int packetBytes) {
        return isReachable(senderName, receiverName)
                && packetBytes
                        <= maxPacketBytesByLink.getOrDefault(new Link(senderName, receiverName), Integer.MAX_VALUE);
    }

    boolean requiresEndpoints() {
        return requiresEndpoints;
    }

    @Nullable
    Message interceptMessage(String senderName, String receiverName, Message original) {
        Message message = original;
        for (int index = 0; index < interceptors.size() && message != null; index++) {
            message = interceptors.get(index).interceptMessage(senderName, receiverName, message);
        }
        return message;
    }

    /** The server's kernel accepts a connection at once, but the handshake needs the main loops of both processes. */
    void openConnection(
            SimulatedNode client, String serverName, TrafficClass trafficClass, Consumer<ConnectResult> resultHandler) {
        EventLoop clientLoop = client.getMainLoop();
        cluster.schedule(drawDelayNanos(), () -> {
            SimulatedNode server = cluster.findRunningNode(serverName);
            boolean isOpen = isReachable(client.getName(), serverName) && isReachable(serverName, client.getName());
            if (isOpen && cluster.refusesConnections(serverName)) {
                clientLoop.schedule(drawDelayNanos(), () -> resultHandler.accept(ConnectResult.REFUSED));
            } else if (!isOpen || server == null || client.isCrashed()) {
                clientLoop.schedule(CONNECT_TIMEOUT_NANOS, () -> resultHandler.accept(ConnectResult.TIMED_OUT));
            } else {
                var clientEnd = new SimulatedConnection(cluster, client, server, trafficClass, null);
                clientEnd.startHandshake(HANDSHAKE_TIMEOUT_NANOS, resultHandler);
            }
        });
    }

    int measureMessage(Message message) {
        encodingBuffer.truncate(0);
        MessageCodec.writeMessage(message, encodingBuffer);
        return encodingBuffer.getSize();
    }

    SimulatedUplink getUplink(String name) {
        return uplinks.computeIfAbsent(name, unused -> new SimulatedUplink(cluster));
    }

    long drawDelayNanos() {
        return random.nextLong(conditions.minDelayNanos(), conditions.maxDelayNanos() + 1);
    }

    long drawStallNanos() {
        return drawFault(NetworkConditions::stallProbability) ? random.nextLong(conditions.maxStallNanos() + 1) : 0;
    }

    boolean drawFault(ToDoubleFunction<NetworkConditions> getProbability) {
        return random.nextDouble() < getProbability.applyAsDouble(conditions);
    }
}
