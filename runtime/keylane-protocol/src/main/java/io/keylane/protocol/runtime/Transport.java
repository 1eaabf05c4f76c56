package io.keylane.protocol.runtime;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;

/**
 * Sends messages between named nodes. A message may be lost, delayed, duplicated or reordered, but never altered.
 * Any thread may call it, and no method blocks.
 */
public interface Transport {
    /** Sets the receiver of all messages. Messages that arrive earlier are dropped. */
    void setHandler(MessageHandler handler);

    /** Records the address of a node. A node that has connected to this one can be answered without it. */
    void registerEndpoint(NodeEndpoint endpoint);

    /**
     * Sends {@code message}, or drops it if the node is unreachable or its bounded send buffer is full. Nobody may
     * modify the message or its arrays afterwards, neither the sender nor the receiver.
     */
    void sendMessage(String nodeName, Message message);
}
