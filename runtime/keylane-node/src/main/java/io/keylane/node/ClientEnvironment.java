package io.keylane.node;

import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.NodeEndpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The environment of a tool. It has a random node name and no listener: nodes answer on the connections it opens. */
public final class ClientEnvironment extends NetworkEnvironment {
    private final NodeEndpoint endpoint;

    private ClientEnvironment(
            String name,
            ClusterCredentials credentials,
            @Nullable TlsContexts tls,
            Consumer<Throwable> failureHandler) {
        super(name, credentials, tls, Duration.ZERO, failureHandler);
        endpoint = new NodeEndpoint(name, "", 0);
    }

    /** Opens an environment in which an action that throws ends the process. */
    public static ClientEnvironment open(Path securityDirectory, boolean isTlsEnabled) {
        return open(securityDirectory, isTlsEnabled, FatalErrors::haltWithFailure);
    }

    /** Opens an environment in which an action that throws ends its loop and goes to {@code failureHandler}. */
    public static ClientEnvironment open(
            Path securityDirectory, boolean isTlsEnabled, Consumer<Throwable> failureHandler) {
        ClusterCredentials credentials = ClusterCredentials.load(securityDirectory);
        TlsContexts tls = isTlsEnabled ? credentials.loadTlsContexts() : null;
        return new ClientEnvironment(
                CertificateScope.TOOL_NAME_PREFIX + UUID.randomUUID(), credentials, tls, failureHandler);
    }

    @Override
    public NodeEndpoint getEndpoint() {
        return endpoint;
    }
}
