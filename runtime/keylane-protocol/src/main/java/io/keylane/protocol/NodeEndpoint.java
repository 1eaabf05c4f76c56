package io.keylane.protocol;

/** The name of a node and the address at which other nodes reach it. */
public record NodeEndpoint(String name, String host, int port) {
    /** Resolves no name, so other aliases of the loopback address give false. */
    public boolean hasLoopbackHost() {
        return host.startsWith("127.") || host.equals("localhost") || host.equals("::1");
    }
}
