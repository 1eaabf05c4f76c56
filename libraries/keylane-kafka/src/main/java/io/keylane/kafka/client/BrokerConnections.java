package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.List;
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

/**
 * Connections to brokers, without metadata. It has no thread: I/O happens within {@link #pollConnections}.
 *
 * <p>Thread ownership: one thread at a time, except for {@link #wakeUp}.
 */
final class BrokerConnections implements AutoCloseable {

    private final List<BrokerCall> unsentCalls = new ArrayList<>();
    private final List<BrokerCall> pendingCalls = new ArrayList<>();
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final int requestTimeoutMillis;
    private final boolean throwsAuthenticationFailures;

    BrokerConnections(AbstractConfig config) {
        this(config, true);
    }

    /** Unless {@code throwsAuthenticationFailures}, such a failure only ends the calls to its broker. */
    BrokerConnections(AbstractConfig config, boolean throwsAuthenticationFailures) {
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
                new ManualMetadataUpdater(),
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
        unsentCalls.removeIf(call -> trySendCall(call, nowMillis));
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

    private boolean trySendCall(BrokerCall call, long nowMillis) {
        if (!client.ready(call.getNode(), nowMillis)) {
            return false;
        }
        client.send(
                client.newClientRequest(
                        call.getNode().idString(),
                        call.getRequest(),
                        nowMillis,
                        true,
                        requestTimeoutMillis,
                        call::completeCall),
                nowMillis);
        return true;
    }

    private boolean tryFailCall(BrokerCall call) {
        if (!client.connectionFailed(call.getNode())) {
            return false;
        }
        if (throwsAuthenticationFailures) {
            NetworkClientUtils.maybeThrowAuthFailure(client, call.getNode());
        }
        call.failCall(client.authenticationException(call.getNode()));
        return true;
    }
}
