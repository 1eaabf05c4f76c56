package io.keylane.protocol.channel;

import io.keylane.protocol.message.Message;
import java.util.function.Supplier;

/** Receives the events of one {@link Connection}, on the main loop and never within a write or flush. */
public interface ConnectionListener {
    /** Part of a packet has arrived, which shows that the peer is alive. */
    void handlePartialPacket();

    /** A packet without a payload has arrived, or the header of one with a payload. */
    void handleAcknowledgment(long acknowledgedNumber);

    /**
     * The payload of a packet has arrived. If {@code decoder} or the message handler throws, the message still counts as
     * received, so that it is not replayed.
     */
    void handlePayload(long sequenceNumber, int length, Supplier<Message> decoder);

    /** {@code isTimeout} means that there is no evidence that the peer's process has ended. */
    void handleClose(boolean isTimeout);
}
