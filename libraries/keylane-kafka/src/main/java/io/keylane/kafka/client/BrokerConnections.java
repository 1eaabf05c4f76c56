package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections to brokers, without metadata. It has no thread: I/O happens within {@link #pollConnections}.
 *
 * <p>Thread ownership: one thread at a time, except for {@link #wakeUp}.
 */
final class BrokerConnections implements AutoCloseable {

    private final List<BrokerCall> unsentCalls = new ArrayList<>();
    private final List<BrokerCall> pendingCalls = new ArrayList<>();
    private final Map<String, BrokerConnection> connectionsById = new HashMap<>();
    private final ClusterIdentity identity;
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final int requestTimeoutMillis;
    private final boolean throwsAuthenticationFailures;

    BrokerConnections(AbstractConfig config, ClusterIdentity identity) {
        this(config, identity, true);
    }

    /** Unless {@code throwsAuthenticationFailures}, such a failure only ends the calls to its broker. */
    BrokerConnections(AbstractConfig config, ClusterIdentity identity, boolean throwsAuthenticationFailures) {
        this.identity = identity;
        this.throwsAuthenticationFailures = throwsAuthenticationFailures;
        String clientId = config.getString(CommonClientConfigs.CLIENT_ID_CONFIG);
        requestTimeoutMillis = config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG);
        client = ClientUtils.createNetworkClient(
                config,
                config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG),
                clientId,
                metrics,
                "keylane",
                new LogContext("[%s] ".formatted(clientId)),
                new ApiVersions(),
                Time.SYSTEM,
                BrokerClient.MAX_REQUESTS_PER_CONNECTION,
                requestTimeoutMillis,
                null,
                new IdentityUpdater(),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** Queues {@code request} until there is a connection to {@code node}. */
    BrokerCall startCall(Node node, AbstractRequest.Builder<?> request) {
        BrokerCall call = new BrokerCall(node, request);
        unsentCalls.add(call);
        pendingCalls.add(call);
        return call;
    }

    /** Performs I/O, and waits up to {@code timeoutMillis} for any. */
    void pollConnections(long timeoutMillis) {
        long nowMillis = Time.SYSTEM.milliseconds();
        unsentCalls.removeIf(call -> getConnection(call).trySendCall(call, nowMillis));
        long waitMillis = unsentCalls.removeIf(this::tryFailCall) ? 0 : timeoutMillis;
        for (BrokerCall call : unsentCalls) {
            waitMillis = Math.min(waitMillis, client.pollDelayMs(call.getNode(), nowMillis));
        }
        client.poll(waitMillis, nowMillis);
        unsentCalls.removeIf(this::tryFailCall);
        pendingCalls.removeIf(BrokerCall::isDone);
    }

    /** Ends all calls to the nodes that match {@code filter} without a response. Returns whether there were any. */
    boolean abandonCalls(Predicate<Node> filter) {
        for (BrokerCall call : pendingCalls) {
            if (filter.test(call.getNode())) {
                client.disconnect(call.getNode().idString());
                call.completeCall(null);
            }
        }
        unsentCalls.removeIf(BrokerCall::isDone);
        return pendingCalls.removeIf(BrokerCall::isDone);
    }

    /** Makes the current or the next poll return at once. */
    void wakeUp() {
        client.wakeup();
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private BrokerConnection getConnection(BrokerCall call) {
        return connectionsById.computeIfAbsent(
                call.getNode().idString(),
                unused -> new BrokerConnection(client, identity, requestTimeoutMillis, call.getNode()));
    }

    private boolean tryFailCall(BrokerCall call) {
        if (!client.connectionFailed(call.getNode())) {
            return false;
        }
        if (throwsAuthenticationFailures) {
            NetworkClientUtils.maybeThrowAuthFailure(client, call.getNode());
        }
        call.failCall(getConnection(call).findRefusal());
        return true;
    }

    /** Makes brokers check the cluster id and the node id of each new socket (KIP-1242). */
    private final class IdentityUpdater extends ManualMetadataUpdater {
        @Override
        public @Nullable String clusterId() {
            return identity.findClusterId();
        }

        /** After a mismatch, {@link NetworkClient} disconnects these nodes. */
        @Override
        public List<Node> fetchNodes() {
            return connectionsById.values().stream()
                    .filter(connection -> connection.isHandshakeRejected(Time.SYSTEM.milliseconds()))
                    .map(BrokerConnection::getNode)
                    .toList();
        }

        @Override
        public boolean isBootstrapped() {
            return true;
        }
    }
}
