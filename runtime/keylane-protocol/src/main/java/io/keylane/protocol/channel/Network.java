package io.keylane.protocol.channel;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;
import java.util.function.Consumer;

/** The sockets of one process, or their simulation. */
public interface Network {
    enum ConnectResult {
        /** The connection was passed to {@link ChannelTransport#addConnection}. */
        CONNECTED,
        /** The peer's machine answered, but its process has ended or does not accept this one. */
        REFUSED,
        TIMED_OUT
    }

    /** Runs on the sender's thread. */
    Payload encodeMessage(Message message);

    /** Runs on the main loop, and calls {@code resultHandler} once, in a later action of that loop. */
    void openConnection(NodeEndpoint endpoint, TrafficClass trafficClass, Consumer<ConnectResult> resultHandler);

    /** See {@code Transport.isLoopbackOnly}. */
    default boolean isLoopbackOnly() {
        return false;
    }
}
