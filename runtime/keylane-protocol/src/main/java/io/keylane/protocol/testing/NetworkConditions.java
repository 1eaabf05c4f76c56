package io.keylane.protocol.testing;

/**
 * The faults that apply to each packet with a message. Packets of one connection stay in order.
 *
 * @param breakProbability the connection breaks instead of delivering the packet, so the channel reconnects and replays
 * @param resetProbability the connection breaks and the sender's session is reset, so its backlog is lost
 * @param stallProbability the packet and those behind it wait for up to {@code maxStallNanos}, as after packet loss,
 *     so that other connections overtake them
 */
public record NetworkConditions(
        long minDelayNanos,
        long maxDelayNanos,
        double breakProbability,
        double resetProbability,
        double stallProbability,
        long maxStallNanos) {
    public static final NetworkConditions RELIABLE = new NetworkConditions(50_000, 500_000, 0, 0, 0, 0);

    /** Only faults that the transport conceals. */
    public static final NetworkConditions RECONNECTING =
            new NetworkConditions(50_000, 2_000_000, 0.05, 0, 0.1, 50_000_000);

    public static final NetworkConditions UNRELIABLE =
            new NetworkConditions(50_000, 2_000_000, 0.05, 0.05, 0.1, 50_000_000);
}
