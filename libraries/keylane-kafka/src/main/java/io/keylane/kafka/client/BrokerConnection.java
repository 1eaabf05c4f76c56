package io.keylane.kafka.client;

import java.util.List;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.InconsistentClusterIdException;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The successive sockets of one connection id.
 *
 * <p>Invariant: a socket carries no call until its broker has reported the id of the {@link ClusterContext}. Kafka's own check
 * (KIP-1242) also covers the node id, but brokers before 4.4 lack it.
 */
final class BrokerConnection {
    private static final Logger LOGGER = LoggerFactory.getLogger(BrokerConnection.class);

    private final NetworkClient client;
    private final ClusterContext context;
    private final int requestTimeoutMillis;
    private Node node;
    private @Nullable BrokerCall identityCall;
    private boolean isVerified;
    private @Nullable InconsistentClusterIdException mismatch;

    /** A lower bound of the time when the socket last had traffic, or a call that waited for it. */
    private long activeMillis = Time.SYSTEM.milliseconds();

    private long connectMillis = Long.MAX_VALUE;

    /** When the broker could begin the oldest request in flight. */
    private long serviceStartMillis;

    BrokerConnection(NetworkClient client, ClusterContext context, int requestTimeoutMillis, Node node) {
        this.client = client;
        this.context = context;
        this.requestTimeoutMillis = requestTimeoutMillis;
        this.node = node;
    }

    Node getNode() {
        return node;
    }

    /** Advances the setup of the socket, and returns whether {@code call} was sent. */
    boolean trySendCall(BrokerCall call, long nowMillis) {
        markActive(nowMillis);
        if (client.connectionFailed(node)) {
            node = call.getNode();
            identityCall = null;
            isVerified = false;
            connectMillis = Long.MAX_VALUE;
        }
        boolean isReady = client.ready(node, nowMillis);
        if (connectMillis == Long.MAX_VALUE) {
            // That call may have blocked in a DNS lookup.
            connectMillis = Time.SYSTEM.milliseconds();
        }
        if (!isReady || !verifyCluster(nowMillis)) {
            return false;
        }
        sendCall(call, nowMillis);
        return true;
    }

    void markActive(long millis) {
        activeMillis = Math.max(activeMillis, millis);
    }

    long getIdleMillis(long nowMillis) {
        return nowMillis - activeMillis;
    }

    /** A broker serves a socket's requests one after another, so {@code request.timeout.ms} starts at the previous response. */
    void enforceRequestTimeout(long nowMillis) {
        if (isVerified
                && nowMillis - serviceStartMillis > requestTimeoutMillis
                && client.hasInFlightRequests(node.idString())) {
            client.disconnect(node.idString());
        }
    }

    /** Limits only the TCP handshake, so that a host's next address is tried soon. */
    void enforceConnectTimeout(Selector selector, long nowMillis, long timeoutMillis) {
        KafkaChannel channel = selector.channel(node.idString());
        if (!isVerified && channel != null && !channel.isConnected() && nowMillis - connectMillis > timeoutMillis) {
            client.disconnect(node.idString());
        }
    }

    /** Returns why the last socket that reached a broker was unusable: failed authentication, or another cluster. */
    @Nullable
    KafkaException findRefusal() {
        KafkaException failure = client.authenticationException(node);
        return failure == null ? mismatch : failure;
    }

    /** Returns whether the broker has answered {@code ApiVersions} with an error, which leaves the socket open but never ready. */
    boolean isHandshakeRejected(long nowMillis) {
        return identityCall == null
                && client.connectionDelay(node, nowMillis) == Long.MAX_VALUE
                && !client.hasInFlightRequests(node.idString())
                && !client.isReady(node, nowMillis);
    }

    private boolean verifyCluster(long nowMillis) {
        if (identityCall == null) {
            identityCall = new BrokerCall(node, new MetadataRequest.Builder(List.of(), false));
            sendCall(identityCall, nowMillis);
        } else if (!isVerified && identityCall.isDone()) {
            MetadataResponse response = identityCall.getResponse(MetadataResponse.class);
            isVerified = response != null && BrokerProbe.isUsable(response) && acceptCluster(response);
            if (!isVerified) {
                client.disconnect(node.idString());
            }
        }
        return isVerified;
    }

    private boolean acceptCluster(MetadataResponse response) {
        if (!context.isForeign(response)) {
            mismatch = null;
            return true;
        }
        String message = "the broker at %s has clusterId=%s, but this process began with clusterId=%s"
                .formatted(
                        Utils.formatAddress(node.host(), node.port()), response.clusterId(), context.findClusterId());
        if (mismatch == null) {
            LOGGER.warn("Ignoring another Kafka cluster: {}", message);
        }
        mismatch = new InconsistentClusterIdException(message);
        return false;
    }

    private void sendCall(BrokerCall call, long nowMillis) {
        int earlierCount = client.inFlightRequestCount(node.idString());
        if (earlierCount == 0) {
            serviceStartMillis = nowMillis;
        }
        client.send(
                client.newClientRequest(
                        node.idString(),
                        call.getRequest(),
                        nowMillis,
                        true,
                        earlierCount == 0 ? requestTimeoutMillis : Integer.MAX_VALUE,
                        response -> {
                            if (response.hasResponse()) {
                                serviceStartMillis = response.receivedTimeMs()
                                        + response.responseBody().throttleTimeMs();
                            }
                            call.completeCall(response);
                        }),
                nowMillis);
    }
}
