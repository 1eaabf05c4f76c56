package io.keylane.node.transport;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another node. Thread ownership: any thread uses the endpoint and gets the links; the main loop does the rest. */
final class Peer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);

    private final String name;
    private final Consumer<String> disconnectHandler;
    private final Link smallLink;
    private final Link bulkLink;
    private volatile @Nullable NodeEndpoint endpoint;
    private long incarnation;

    Peer(
            String name,
            Connector connector,
            EventLoop loop,
            TransportSettings settings,
            Consumer<String> disconnectHandler) {
        this.name = name;
        this.disconnectHandler = disconnectHandler;
        smallLink = new Link(this, false, connector, loop, settings);
        bulkLink = new Link(this, true, connector, loop, settings);
    }

    Link getLink(boolean isBulk) {
        return isBulk ? bulkLink : smallLink;
    }

    @Nullable
    NodeEndpoint getEndpoint() {
        return endpoint;
    }

    void setEndpoint(NodeEndpoint newEndpoint) {
        endpoint = newEndpoint;
    }

    boolean isConnected() {
        return smallLink.getNewestConnection() != null || bulkLink.getNewestConnection() != null;
    }

    /** A connection from a new process replaces those of its predecessor, whose end is reported before any message. */
    void addConnection(Connection connection, Handshake.Result result) {
        if (isConnected() && result.peer().incarnation() != incarnation) {
            LOGGER.info("{} has restarted; closing its old connections", name);
            Connection.Closure closure = new Connection.Closure("The peer has restarted", false);
            smallLink.closeConnections(closure);
            bulkLink.closeConnections(closure);
            reportDisconnect(closure);
        }
        incarnation = result.peer().incarnation();
        getLink(result.isBulk()).addConnection(connection);
    }

    /** Returns whether {@code connection} was the last one of its traffic class. */
    boolean removeConnection(Connection connection, boolean isBulk, Connection.Closure closure) {
        boolean isLast = getLink(isBulk).removeConnection(connection);
        if (isLast) {
            LOGGER.info("Lost the {}connection to {}: {}", isBulk ? "bulk " : "", name, closure.reason());
            reportDisconnect(closure);
        }
        return isLast;
    }

    void reportDisconnect(Connection.Closure closure) {
        if (!closure.isTimeout()) {
            disconnectHandler.accept(name);
        }
    }
}
