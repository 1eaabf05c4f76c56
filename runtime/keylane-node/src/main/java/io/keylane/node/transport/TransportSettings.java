package io.keylane.node.transport;

import java.time.Duration;

/**
 * The limits of a transport.
 *
 * @param sendBufferBytes a peer's buffer for small messages admits another one while it holds less than this
 * @param bulkSendBufferBytes the same for bulk messages
 * @param maxSilentPingIntervals the number of consecutive ping intervals without input, or without a completed
 *     handshake, after which a connection is closed. A pause of this process counts as one interval.
 */
public record TransportSettings(
        long sendBufferBytes,
        long bulkSendBufferBytes,
        Duration connectTimeout,
        Duration minReconnectDelay,
        Duration maxReconnectDelay,
        Duration pingInterval,
        int maxSilentPingIntervals) {
    public static final TransportSettings DEFAULTS = new TransportSettings(
            16 << 20,
            64 << 20,
            Duration.ofSeconds(1),
            Duration.ofMillis(5),
            Duration.ofMillis(100),
            Duration.ofMillis(500),
            12);
}
