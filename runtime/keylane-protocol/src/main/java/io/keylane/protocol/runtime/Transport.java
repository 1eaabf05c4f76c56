package io.keylane.protocol.runtime;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;

/**
 * Sends messages between named nodes. Messages of one {@link TrafficClass} to one node arrive once and in order, across
 * broken connections, unless {@link MessageHandler#handleSessionReset} reports otherwise. A sender therefore never
 * repeats a message on a timer. Any thread may call it, and no method blocks.
 */
public interface Transport {
    /** Sets the receiver of all messages. Until then, peers consider this node unreachable. */
    void setHandler(MessageHandler handler);

    /**
     * Records the address of a node. Without it, a node can be answered only in the traffic classes in which it has
     * connected to this one.
     */
    void registerEndpoint(NodeEndpoint endpoint);

    /**
     * Queues {@code message}. Nobody may modify the message or its arrays afterwards, neither the sender nor the
     * receiver. A sender of many bytes paces itself by {@link #getBacklogBytes}: if the backlog of all nodes and classes
     * exceeds the transport's limit, the session with the largest one is reset.
     */
    void sendMessage(String nodeName, Message message);

    /** Returns the size of the queued and unacknowledged messages. An acknowledgment may take 300 ms below 1 MiB. */
    long getBacklogBytes(String nodeName, TrafficClass trafficClass);

    /**
     * Returns whether the node has a connection on which it was heard within the last second. If not, the transport
     * tries to connect, so that a later call may return true even if no message is sent.
     */
    boolean isConnected(String nodeName, TrafficClass trafficClass);

    /** Returns whether all connections are unencrypted and within this machine. */
    default boolean isLoopbackOnly() {
        return false;
    }
}
