package io.keylane.node.transport;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The path to one peer for one traffic class. It connects when it has a message and no connection.
 *
 * <p>Thread ownership: any thread calls {@link #offerMessage}; the main loop calls the rest.
 *
 * <p>Invariant: {@code isConnecting} holds from the start of a connection attempt until it succeeds or its back-off
 * ends. A failed attempt discards the queued frames, so a peer that returns gets no backlog of stale messages.
 */
final class Link {
    private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);

    private final Peer peer;
    private final boolean isBulk;
    private final Connector connector;
    private final EventLoop loop;
    private final TransportSettings settings;
    private final SendBuffer buffer;
    private final AtomicBoolean isFlushPending = new AtomicBoolean();
    private final Runnable flushAction = this::flushBuffer;
    /** Oldest first. There are two if both nodes connected at once, or the peer replaced one that is half-open. */
    private final Deque<Connection> connections = new ArrayDeque<>();

    private boolean isConnecting;
    private long reconnectDelayNanos;
    private String lastFailureReason = "";

    Link(Peer peer, boolean isBulk, Connector connector, EventLoop loop, TransportSettings settings) {
        this.peer = peer;
        this.isBulk = isBulk;
        this.connector = connector;
        this.loop = loop;
        this.settings = settings;
        buffer = new SendBuffer(isBulk ? settings.bulkSendBufferBytes() : settings.sendBufferBytes());
        reconnectDelayNanos = settings.minReconnectDelay().toNanos();
    }

    /** Returns the frame's length, or 0 if the message was dropped. All messages until the flush share one write. */
    int offerMessage(Message message) {
        int length = buffer.offerMessage(message);
        if (!isFlushPending.get() && isFlushPending.compareAndSet(false, true)) {
            loop.execute(flushAction);
        }
        return length;
    }

    void addConnection(Connection connection) {
        connections.addLast(connection);
        reconnectDelayNanos = settings.minReconnectDelay().toNanos();
        lastFailureReason = "";
        flushBuffer();
    }

    /** Returns whether {@code connection} was this link's only connection. */
    boolean removeConnection(Connection connection) {
        return connections.remove(connection) && connections.isEmpty();
    }

    @Nullable
    Connection getNewestConnection() {
        return connections.peekLast();
    }

    void closeConnections(Connection.Closure closure) {
        for (Connection connection = connections.poll(); connection != null; connection = connections.poll()) {
            connection.close(closure);
        }
    }

    void discardFrames() {
        buffer.discardFrames();
    }

    private void flushBuffer() {
        isFlushPending.set(false);
        if (buffer.isEmpty()) {
            return;
        }
        NodeEndpoint endpoint = peer.getEndpoint();
        Connection connection = getNewestConnection();
        if (connection == null && endpoint == null) {
            // Without an address, the other traffic class is the only way to answer.
            connection = peer.getLink(!isBulk).getNewestConnection();
        }
        if (connection != null) {
            buffer.drainTo(connection);
        } else if (endpoint == null) {
            buffer.discardFrames();
        } else if (!isConnecting) {
            isConnecting = true;
            connector.connect(endpoint, isBulk, this::endAttempt, closure -> handleFailure(endpoint, closure));
        }
    }

    private void endAttempt() {
        isConnecting = false;
        flushBuffer();
    }

    private void handleFailure(NodeEndpoint endpoint, Connection.Closure closure) {
        loop.schedule(reconnectDelayNanos, this::endAttempt);
        reconnectDelayNanos =
                Math.min(2 * reconnectDelayNanos, settings.maxReconnectDelay().toNanos());
        if (!connections.isEmpty()) {
            return;
        }
        buffer.discardFrames();
        if (!closure.reason().equals(lastFailureReason)) {
            lastFailureReason = closure.reason();
            LOGGER.info(
                    "Cannot connect to {} at {}:{}: {}",
                    endpoint.name(),
                    endpoint.host(),
                    endpoint.port(),
                    closure.reason());
        }
        peer.reportDisconnect(closure);
    }
}
