package io.keylane.kafka.client;

import java.util.ArrayDeque;

/** Keeps the connections of closed clients for later ones, such as those of the next attempt. Thread-safe. */
public final class ClientPool {
    private static final int MAX_IDLE_CLIENT_COUNT = 6;

    private final ClientConfig config;
    private final ClusterMonitor monitor;
    private final ArrayDeque<BrokerConnections> idleConnections = new ArrayDeque<>();

    public ClientPool(ClientConfig config, ClusterMonitor monitor) {
        this.config = config;
        this.monitor = monitor;
    }

    /** Performs no network I/O. */
    public synchronized BrokerClient openClient() {
        BrokerConnections connections =
                idleConnections.isEmpty() ? new BrokerConnections(config, monitor.getContext()) : idleConnections.pop();
        return new BrokerClient(config.values, monitor, connections, () -> releaseConnections(connections));
    }

    private synchronized void releaseConnections(BrokerConnections connections) {
        if (idleConnections.size() < MAX_IDLE_CLIENT_COUNT) {
            connections.abandonCalls(node -> true);
            idleConnections.push(connections);
        } else {
            connections.close();
        }
    }
}
