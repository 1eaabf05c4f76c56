package io.keylane.protocol.channel;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The {@link Transport} of one process: one {@link Channel} per peer and traffic class, over a {@link Network}. A sender
 * encodes on its own thread; the main loop writes, reads and calls the handler.
 */
public final class ChannelTransport implements Transport {
    private final String nodeName;
    private final ChannelContext context;
    private final long maxBacklogBytes;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final AtomicBoolean isLimitCheckPending = new AtomicBoolean();
    private final AtomicBoolean isTicking = new AtomicBoolean();
    private volatile boolean isClosed;

    /** {@code maxBacklogBytes} limits the sum over all channels. */
    public ChannelTransport(String nodeName, EventLoop mainLoop, Network network, long maxBacklogBytes) {
        this.nodeName = nodeName;
        this.context = new ChannelContext(mainLoop, network);
        this.maxBacklogBytes = maxBacklogBytes;
    }

    @Override
    public void setHandler(MessageHandler handler) {
        context.handler = handler;
        context.loop.execute(() -> streamChannels().forEach(Channel::acknowledgeConnections));
    }

    @Override
    public void registerEndpoint(NodeEndpoint endpoint) {
        peers.compute(endpoint.name(), (name, existing) -> {
            Peer peer = existing == null ? createPeer(name) : existing;
            peer.setEndpoint(endpoint);
            return peer;
        });
    }

    @Override
    public void sendMessage(String peerName, Message message) {
        if (peerName.equals(nodeName)) {
            context.loop.execute(() -> deliverMessage(nodeName, message));
        } else if (!isClosed) {
            Payload payload = context.network.encodeMessage(message);
            context.counters.kinds().countMessage(message, payload.getLength());
            getPeer(peerName).getChannel(message.getTrafficClass()).submitPayload(payload);
            if (isOverLimit() && isLimitCheckPending.compareAndSet(false, true)) {
                context.loop.execute(this::enforceBacklogLimit);
            }
        }
    }

    @Override
    public long getBacklogBytes(String peerName, TrafficClass trafficClass) {
        return getPeer(peerName).getChannel(trafficClass).getQueue().getBacklogBytes();
    }

    @Override
    public boolean isConnected(String peerName, TrafficClass trafficClass) {
        return peerName.equals(nodeName)
                || getPeer(peerName).getChannel(trafficClass).requestConnection();
    }

    @Override
    public boolean isLoopbackOnly() {
        return context.network.isLoopbackOnly();
    }

    /**
     * Takes a connection that either side has opened, and returns the receiver of its events. Only the main loop calls it.
     *
     * @param incarnation differs between the processes of one node
     */
    public ConnectionListener addConnection(
            Connection connection, String peerName, long incarnation, TrafficClass trafficClass) {
        return getPeer(peerName).addConnection(connection, incarnation, trafficClass);
    }

    /** Passes a message that needs no channel to the handler. Only the main loop calls it. */
    public void deliverMessage(String senderName, Message message) {
        context.callHandler(handler -> handler.handleMessage(senderName, message));
    }

    /** Discards the backlog of one channel, as its session timeout does. Only the main loop calls it. */
    public void resetSession(String peerName, TrafficClass trafficClass) {
        getPeer(peerName).getChannel(trafficClass).resetSession();
    }

    public TransportCounters getCounters() {
        return context.counters;
    }

    /** Releases all queued messages. The main loop must have ended. */
    public void close() {
        isClosed = true;
        streamChannels().forEach(channel -> channel.getQueue().discardMessages());
    }

    private Peer getPeer(String peerName) {
        Peer peer = peers.get(peerName);
        return peer != null ? peer : peers.computeIfAbsent(peerName, this::createPeer);
    }

    private Peer createPeer(String peerName) {
        if (isTicking.compareAndSet(false, true)) {
            scheduleTick();
        }
        return new Peer(context, nodeName, peerName);
    }

    private Stream<Channel> streamChannels() {
        return peers.values().stream().flatMap(peer -> peer.getChannels().stream());
    }

    private boolean isOverLimit() {
        return context.counters.backlogBytes().get() > maxBacklogBytes;
    }

    /** Messages in flight are bounded by the windows, and one of any size must pass, so only unsent ones count. */
    private void enforceBacklogLimit() {
        isLimitCheckPending.set(false);
        ToLongFunction<Channel> getUnsentBytes = channel -> channel.getQueue().getUnsentBytes();
        if (streamChannels().mapToLong(getUnsentBytes).sum() > maxBacklogBytes) {
            streamChannels().max(Comparator.comparingLong(getUnsentBytes)).ifPresent(Channel::resetSession);
            context.loop.execute(this::enforceBacklogLimit);
        }
    }

    private void scheduleTick() {
        context.loop.schedule(TimeUnit.MILLISECONDS.toNanos(Channel.TICK_MILLIS), () -> {
            for (Peer peer : peers.values()) {
                peer.handleTick();
                peers.computeIfPresent(
                        peer.getName(), (name, current) -> current.markRemovedIfExpired() ? null : current);
            }
            scheduleTick();
        });
    }
}
