package io.keylane.node;

import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.NodeEndpoint;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The environment of a node, which listens for other nodes. */
final class NodeEnvironment extends NetworkEnvironment {
    private final NodeEndpoint endpoint;

    NodeEnvironment(
            NodeEndpoint configuredEndpoint,
            InetAddress bindAddress,
            List<NodeEndpoint> coordinators,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            Duration pollInterval,
            Consumer<Throwable> failureHandler) {
        super(configuredEndpoint.name(), credentials, tls, pollInterval, failureHandler);
        getTcpTransport().setCoordinators(coordinators);
        try {
            int port = getTcpTransport().listen(new InetSocketAddress(bindAddress, configuredEndpoint.port()));
            endpoint = new NodeEndpoint(configuredEndpoint.name(), configuredEndpoint.host(), port);
        } catch (StartupException exception) {
            close();
            throw exception;
        }
    }

    @Override
    public NodeEndpoint getEndpoint() {
        return endpoint;
    }
}
