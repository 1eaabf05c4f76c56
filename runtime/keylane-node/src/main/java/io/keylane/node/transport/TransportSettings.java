package io.keylane.node.transport;

import java.time.Duration;

/**
 * The limits of a transport.
 *
 * @param maxBacklogBytes the most direct memory that the unsent messages of all channels may hold
 * @param connectTimeout shorter than TCP's first retransmission of a SYN, so that a healed partition is noticed sooner
 */
public record TransportSettings(long maxBacklogBytes, Duration connectTimeout, Duration handshakeTimeout) {
    public static final TransportSettings DEFAULTS = new TransportSettings(
            Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 2), Duration.ofMillis(500), Duration.ofSeconds(6));
}
