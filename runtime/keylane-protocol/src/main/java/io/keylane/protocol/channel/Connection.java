package io.keylane.protocol.channel;

import org.jspecify.annotations.Nullable;

/**
 * An authenticated, ordered stream of packets in both directions. It loses packets only by ending. Thread ownership:
 * the main loop.
 */
public interface Connection {
    /**
     * Appends a packet, which leaves at the next {@link #flush}.
     *
     * @param sequenceNumber identifies {@code payload}; 0 if that is null
     * @param acknowledgedNumber the highest sequence number that was received from the peer
     */
    void writePacket(long sequenceNumber, long acknowledgedNumber, @Nullable Payload payload);

    void flush();

    /** Ends the connection. Its {@link ConnectionListener} ignores later calls. */
    void close(String reason);
}
