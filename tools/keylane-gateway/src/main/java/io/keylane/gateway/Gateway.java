package io.keylane.gateway;

import io.keylane.admin.ClusterAccess;
import io.keylane.api.JobGraph;
import io.keylane.node.ClientEnvironment;
import io.keylane.node.StartupException;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.message.LookupMessage;
import io.keylane.stateclient.lookup.LookupClient;
import io.keylane.stateclient.lookup.LookupException;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Serves lookups of one job's state over HTTP. It stores nothing, so any number can run. */
public final class Gateway implements AutoCloseable {
    private final ReaderTokens tokens;
    private final ClientEnvironment environment;
    private final LookupClient client;
    private final GatewayServer server;
    private final String url;

    /**
     * Starts to listen. It uses HTTPS whenever the cluster uses TLS. Failures are {@link StartupException}s.
     *
     * @param createsTokens whether to generate the readers' missing token files
     */
    public Gateway(Configuration configuration, String jobName, JobGraph graph, int port, boolean createsTokens) {
        ClusterAccess access = ClusterAccess.fromConfiguration(configuration);
        ClusterCredentials credentials = ClusterCredentials.load(access.securityDirectory());
        SslContext tls = access.isTlsEnabled() ? createServerContext(credentials.loadTlsContexts()) : null;
        var address = new InetSocketAddress(CommonSettings.resolveBindAddress(configuration), port);
        tokens =
                new ReaderTokens(access.securityDirectory(), configuration.get(GatewaySettings.READERS), createsTokens);
        environment = ClientEnvironment.open(access.securityDirectory(), access.isTlsEnabled());
        client = LookupClient.startClient(
                environment,
                access.coordinators(),
                jobName,
                configuration.get(GatewaySettings.TIMEOUT),
                configuration.get(GatewaySettings.MAX_STALENESS));
        var routes = new GatewayRoutes(client, graph, tokens, tls == null ? null : credentials.getMonitorToken());
        try {
            server = new GatewayServer(address, tls, GatewaySettings.getThreadCount(configuration), routes);
        } catch (StartupException exception) {
            environment.close();
            throw exception;
        }
        String host =
                configuration.get(CommonSettings.ADVERTISED_HOST).orElse(configuration.get(CommonSettings.BIND_HOST));
        url = (tls == null ? "http://" : "https://") + NetUtil.toSocketAddressString(host, server.getPort());
    }

    private static SslContext createServerContext(TlsContexts contexts) {
        if (!contexts.getScope().permitsMessage(new LookupMessage.Subscription("", null, 0))) {
            throw new StartupException("The certificate has roles=%s, expected reader"
                    .formatted(contexts.getScope().roles()));
        }
        return contexts.createOneWayServerContext();
    }

    public String getUrl() {
        return url;
    }

    /** Returns {@code reader.token}, or without it the token file of the first limited reader. */
    public Path getTokenFile() {
        return tokens.getFirstTokenFile();
    }

    /** Returns why the gateway does not know the job, or null if it does. */
    public @Nullable String findUnreadyReason() {
        try {
            client.getLatestView();
            return null;
        } catch (LookupException exception) {
            return exception.getMessage();
        }
    }

    @Override
    public void close() {
        server.close();
        environment.close();
    }
}
