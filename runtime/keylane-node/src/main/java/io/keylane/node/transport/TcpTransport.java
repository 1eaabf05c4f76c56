package io.keylane.node.transport;

import io.keylane.node.loop.SocketLoop;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link Transport}. A sender encodes on its own thread; the main loop writes, reads, decodes and calls
 * the handler. Two nodes normally share one connection per traffic class.
 */
public final class TcpTransport implements Transport, MeterBinder, AutoCloseable {
    private final String nodeName;
    private final SocketLoop loop;
    private final TransportSettings settings;
    private final Connector connector;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final LongAdder sentMessageCount = new LongAdder();
    private final LongAdder sentByteCount = new LongAdder();
    private final LongAdder droppedMessageCount = new LongAdder();
    private final LongAdder receivedMessageCount = new LongAdder();
    private volatile MessageHandler handler = (senderName, message) -> {};
    private volatile NetworkFaults faults = NetworkFaults.NONE;

    /** Takes ownership of {@code loop}. Without {@code tls}, it connects to loopback addresses only. */
    public TcpTransport(
            String nodeName,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            SocketLoop loop,
            TransportSettings settings) {
        this.nodeName = nodeName;
        this.loop = loop;
        this.settings = settings;
        connector = new Connector(nodeName, credentials, tls, loop, settings, new ConnectionListener());
    }

    /** Accepts connections on {@code address}, and returns the bound port. */
    public int listen(InetSocketAddress address) {
        return connector.listen(address);
    }

    @Override
    public void setHandler(MessageHandler newHandler) {
        handler = newHandler;
    }

    public void setFaults(NetworkFaults newFaults) {
        faults = newFaults;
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
            loop.execute(() -> handler.handleMessage(nodeName, message));
            return;
        }
        Peer peer = peers.get(peerName);
        boolean isReachable = !loop.isShutDown() && !faults.dropTo().contains(peerName);
        int length =
                peer != null && isReachable ? peer.getLink(message.isBulk()).offerMessage(message) : 0;
        (length == 0 ? droppedMessageCount : sentMessageCount).increment();
        sentByteCount.add(length);
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Map.of(
                        "keylane.transport.sent.messages", sentMessageCount,
                        "keylane.transport.sent.bytes", sentByteCount,
                        "keylane.transport.dropped.messages", droppedMessageCount,
                        "keylane.transport.received.messages", receivedMessageCount)
                .forEach((name, counter) -> registry.more().counter(name, List.of(), counter));
    }

    @Override
    public void close() {
        loop.close();
        connector.close();
        for (Peer peer : peers.values()) {
            peer.getLink(false).discardFrames();
            peer.getLink(true).discardFrames();
        }
    }

    private Peer createPeer(String name) {
        return new Peer(name, connector, loop, settings, this::reportDisconnect);
    }

    private void reportDisconnect(String peerName) {
        if (!faults.dropFrom().contains(peerName)) {
            handler.handleDisconnect(peerName);
        }
    }

    private final class ConnectionListener implements Connection.Listener {
        @Override
        public void handleEstablished(Connection connection, Handshake.Result result) {
            peers.computeIfAbsent(result.peer().nodeName(), TcpTransport.this::createPeer)
                    .addConnection(connection, result);
        }

        @Override
        public void handleMessage(String senderName, Message message) {
            if (!faults.dropFrom().contains(senderName)) {
                receivedMessageCount.increment();
                handler.handleMessage(senderName, message);
            }
        }

        @Override
        public void handleClosed(Connection connection, Handshake.@Nullable Result result, Connection.Closure closure) {
            String peerName = Objects.requireNonNull(result).peer().nodeName();
            Peer peer = peers.get(peerName);
            if (peer != null && peer.removeConnection(connection, result.isBulk(), closure) && !peer.isConnected()) {
                // Each tool has a new name, so peers without an address must not accumulate.
                peers.computeIfPresent(peerName, (name, current) -> current.getEndpoint() == null ? null : current);
            }
        }
    }
}
