package io.keylane.protocol.runtime;

import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.TrafficClass;

/** Receives messages on the main loop. */
public interface MessageHandler {
    /** A {@link MalformedBytesException} from this method closes the connection of the message and nothing else. */
    void handleMessage(String senderName, Message message);

    /** A message of the node is lost, and is not sent again, because this process could not decode or accept it. */
    default void handleMalformedMessage(String nodeName, TrafficClass trafficClass) {}

    /** A hint that a connection to the node was closed or refused, as when its process has ended. */
    default void handleDisconnect(String nodeName) {}

    /**
     * The messages that were sent to the node in {@code trafficClass} until now, or its responses, may be lost: the node
     * has restarted or refused a connection, it was unreachable for the class's session timeout, or the backlog exceeded
     * the transport's limit. Some of those messages may still arrive, even at a new process, but before any later one.
     */
    default void handleSessionReset(String nodeName, TrafficClass trafficClass) {}
}
