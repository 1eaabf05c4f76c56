package io.keylane.protocol.channel;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.TrafficClass;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Another node. Thread ownership: any thread sets the endpoint and gets the channels; the main loop does the rest. */
final class Peer {
    /** Exceeds all session timeouts, so a running peer has stopped replaying before its channels are forgotten. */
    private static final int REMOVAL_TIMEOUT_MILLIS = 120_000;

    private final ChannelContext context;
    private final String name;
    private final boolean selectsConnection;
    private final Map<TrafficClass, Channel> channels = new EnumMap<>(TrafficClass.class);
    private volatile @Nullable NodeEndpoint endpoint;
    private @Nullable Long incarnation;
    private long unusedMillis;
    private boolean isRemoved;

    Peer(ChannelContext context, String localName, String name) {
        this.context = context;
        this.name = name;
        this.selectsConnection = name.compareTo(localName) < 0;
        for (TrafficClass trafficClass : TrafficClass.values()) {
            channels.put(trafficClass, new Channel(context, this, trafficClass));
        }
    }

    String getName() {
        return name;
    }

    /** Returns whether this node follows the peer's choice between two working connections of a channel. */
    boolean selectsConnection() {
        return selectsConnection;
    }

    Channel getChannel(TrafficClass trafficClass) {
        return Objects.requireNonNull(channels.get(trafficClass));
    }

    Collection<Channel> getChannels() {
        return channels.values();
    }

    @Nullable
    NodeEndpoint getEndpoint() {
        return endpoint;
    }

    void setEndpoint(NodeEndpoint newEndpoint) {
        endpoint = newEndpoint;
    }

    /** The end of a previous process is reported before any message of the process {@code newIncarnation}. */
    ConnectionListener addConnection(Connection connection, long newIncarnation, TrafficClass trafficClass) {
        boolean hadConnection = false;
        if (incarnation != null && incarnation != newIncarnation) {
            for (Channel channel : getChannels()) {
                hadConnection |= channel.handlePeerRestart();
            }
        }
        incarnation = newIncarnation;
        if (hadConnection) {
            reportDisconnect();
        }
        return getChannel(trafficClass).addConnection(connection);
    }

    void reportDisconnect() {
        context.callHandler(handler -> handler.handleDisconnect(name));
    }

    void handleTick() {
        unusedMillis += Channel.TICK_MILLIS;
        for (Channel channel : getChannels()) {
            channel.handleTick();
            unusedMillis = channel.isUnused() ? unusedMillis : 0;
        }
    }

    /** Returns whether the peer is to be forgotten. Each tool has a new name, so peers without an address expire. */
    boolean markRemovedIfExpired() {
        isRemoved = endpoint == null && unusedMillis > REMOVAL_TIMEOUT_MILLIS;
        return isRemoved;
    }

    boolean isRemoved() {
        return isRemoved;
    }
}
