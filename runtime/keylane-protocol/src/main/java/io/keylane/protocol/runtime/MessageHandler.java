package io.keylane.protocol.runtime;

import io.keylane.protocol.message.Message;

/** Receives messages on the main loop. */
public interface MessageHandler {
    /** A {@link MalformedBytesException} from this method closes the connection of the message and nothing else. */
    void handleMessage(String senderName, Message message);

    /** A hint that a connection to the node was closed or refused, as when its process has ended. */
    default void handleDisconnect(String nodeName) {}
}
