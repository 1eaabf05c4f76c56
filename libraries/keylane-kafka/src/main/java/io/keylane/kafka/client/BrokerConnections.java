package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections to brokers, without metadata. It has no thread: I/O happens within {@link #pollConnections}.
 *
 * <p>Thread ownership: one thread at a time, except for {@link #wakeUp}.
 */
final class BrokerConnections implements AutoCloseable {

    /** Applies unless the user has set {@code socket.connection.setup.timeout.ms}, which also covers TLS and SASL. */
    private static final long TCP_CONNECT_TIMEOUT_MILLIS = 2000;

    private final List<BrokerCall> unsentCalls = new ArrayList<>();
    private final List<BrokerCall> pendingCalls = new ArrayList<>();
    private final Map<String, BrokerConnection> connectionsById = new HashMap<>();
    private final ClusterContext context;
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final Selector selector;
    private final int requestTimeoutMillis;
    private final long connectTimeoutMillis;
    private final long maxIdleMillis;
    private final boolean throwsAuthenticationFailures;
    private long lastPollMillis;
    private int handledRebootstrapCount;

    BrokerConnections(ClientConfig config, ClusterContext context) {
        this(config, context, true);
    }

    /** Unless {@code throwsAuthenticationFailures}, such a failure only ends the calls to its broker. */
    BrokerConnections(ClientConfig clientConfig, ClusterContext context, boolean throwsAuthenticationFailures) {
        AbstractConfig config = clientConfig.values;
        this.context = context;
        this.throwsAuthenticationFailures = throwsAuthenticationFailures;
        String clientId = config.getString(CommonClientConfigs.CLIENT_ID_CONFIG);
        requestTimeoutMillis = config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG);
        connectTimeoutMillis =
                config.originals().containsKey(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG)
                        ? Long.MAX_VALUE
                        : TCP_CONNECT_TIMEOUT_MILLIS;
        maxIdleMillis = config.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG);
        var logContext = new LogContext("[%s] ".formatted(clientId));
        selector = new Selector(
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                Time.SYSTEM,
                "keylane",
                new RenewingChannelBuilder(clientConfig, context, logContext),
                logContext);
        client = new NetworkClient(
                selector,
                new ContextUpdater(),
                clientId,
                BrokerClient.MAX_REQUESTS_PER_CONNECTION,
                config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG),
                config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG),
                config.getInt(CommonClientConfigs.SEND_BUFFER_CONFIG),
                config.getInt(CommonClientConfigs.RECEIVE_BUFFER_CONFIG),
                requestTimeoutMillis,
                config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
                config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
                Time.SYSTEM,
                /* discoverBrokerVersions= */ true,
                new ApiVersions(),
                logContext,
                MetadataRecoveryStrategy.forName(
                        config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
                BootstrapConfiguration.DISABLED,
                config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
    }

    /** Queues {@code call} until there is a connection to its node, and returns it. */
    BrokerCall startCall(BrokerCall call) {
        unsentCalls.add(call);
        pendingCalls.add(call);
        return call;
    }

    /** Performs I/O, and waits up to {@code timeoutMillis} for any. */
    void pollConnections(long timeoutMillis) {
        long nowMillis = Time.SYSTEM.milliseconds();
        boolean hasEndedCall = closeExpiredSockets(nowMillis);
        unsentCalls.removeIf(call -> getConnection(call).trySendCall(call, nowMillis));
        long waitMillis = unsentCalls.removeIf(this::tryFailCall) || hasEndedCall ? 0 : timeoutMillis;
        for (BrokerCall call : unsentCalls) {
            waitMillis = Math.min(waitMillis, client.pollDelayMs(call.getNode(), nowMillis));
        }
        client.poll(waitMillis, nowMillis);
        // A response may have arrived at any time since the previous poll.
        pendingCalls.forEach(call -> getConnection(call).markActive(lastPollMillis));
        lastPollMillis = Time.SYSTEM.milliseconds();
        for (BrokerConnection connection : connectionsById.values()) {
            connection.enforceRequestTimeout(nowMillis);
            connection.enforceConnectTimeout(selector, nowMillis, connectTimeoutMillis);
        }
        unsentCalls.removeIf(this::tryFailCall);
        pendingCalls.removeIf(BrokerCall::isDone);
    }

    /** Ends all calls to the nodes that match {@code filter} without a response. Returns whether there were any. */
    boolean abandonCalls(Predicate<Node> filter) {
        for (BrokerCall call : pendingCalls) {
            if (filter.test(call.getNode())) {
                disconnectNodes(node -> node.idString().equals(call.getNode().idString()));
                call.completeCall(null);
            }
        }
        unsentCalls.removeIf(BrokerCall::isDone);
        return pendingCalls.removeIf(BrokerCall::isDone);
    }

    /** Closes the sockets whose nodes match {@code filter}. Their calls end in the next poll. */
    void disconnectNodes(Predicate<Node> filter) {
        for (BrokerConnection connection : connectionsById.values()) {
            if (filter.test(connection.getNode())) {
                client.disconnect(connection.getNode().idString());
            }
        }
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

    /**
     * Returns whether a call has ended. Unsent calls get new sockets without a back-off. Kafka's selector would close an idle socket
     * only after the next send, because nothing polls an unused client.
     */
    private boolean closeExpiredSockets(long nowMillis) {
        int rebootstrapCount = context.rebootstrapCount.get();
        for (var iterator = connectionsById.values().iterator(); iterator.hasNext(); ) {
            BrokerConnection connection = iterator.next();
            if (rebootstrapCount != handledRebootstrapCount
                    || (maxIdleMillis >= 0 && connection.getIdleMillis(nowMillis) > maxIdleMillis)) {
                String id = connection.getNode().idString();
                iterator.remove();
                client.close(id);
                pendingCalls.stream()
                        .filter(call -> call.getNode().idString().equals(id) && !unsentCalls.contains(call))
                        .forEach(call -> call.completeCall(null));
            }
        }
        handledRebootstrapCount = rebootstrapCount;
        return pendingCalls.removeIf(BrokerCall::isDone);
    }

    private BrokerConnection getConnection(BrokerCall call) {
        return connectionsById.computeIfAbsent(
                call.getNode().idString(),
                unused -> new BrokerConnection(client, context, requestTimeoutMillis, call.getNode()));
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

    /** Makes brokers check the cluster id and the node id of each new socket (KIP-1242), and counts authentication failures. */
    private final class ContextUpdater extends ManualMetadataUpdater {
        @Override
        public void handleServerDisconnect(long nowMillis, String nodeId, Optional<AuthenticationException> failure) {
            if (failure.isPresent()) {
                context.authenticationFailureCount.incrementAndGet();
            }
        }

        @Override
        public @Nullable String clusterId() {
            return context.findClusterId();
        }

        /** After a mismatch, {@link NetworkClient} disconnects these nodes. */
        @Override
        public List<Node> fetchNodes() {
            return connectionsById.values().stream()
                    .filter(connection -> connection.isHandshakeRejected(Time.SYSTEM.milliseconds()))
                    .map(BrokerConnection::getNode)
                    .toList();
        }
    }
}
