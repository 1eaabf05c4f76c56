package io.keylane.kafka.client;

import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.InconsistentClusterIdException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The successive sockets of one connection id.
 *
 * <p>Invariant: a socket carries no call until its broker has reported the id of the {@link ClusterIdentity}. Kafka's own check
 * (KIP-1242) also covers the node id, but brokers before 4.4 lack it.
 */
final class BrokerConnection {
    private static final Logger LOGGER = LoggerFactory.getLogger(BrokerConnection.class);

    private final NetworkClient client;
    private final ClusterIdentity identity;
    private final int requestTimeoutMillis;
    private Node node;
    private @Nullable BrokerCall identityCall;
    private boolean isVerified;
    private @Nullable InconsistentClusterIdException mismatch;

    BrokerConnection(NetworkClient client, ClusterIdentity identity, int requestTimeoutMillis, Node node) {
        this.client = client;
        this.identity = identity;
        this.requestTimeoutMillis = requestTimeoutMillis;
        this.node = node;
    }

    Node getNode() {
        return node;
    }

    /** Advances the setup of the socket, and returns whether {@code call} was sent. */
    boolean trySendCall(BrokerCall call, long nowMillis) {
        if (client.connectionFailed(node)) {
            node = call.getNode();
            identityCall = null;
            isVerified = false;
        }
        if (!client.ready(node, nowMillis) || !verifyCluster(nowMillis)) {
            return false;
        }
        sendCall(call, nowMillis);
        return true;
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
            isVerified = response != null && !response.brokers().isEmpty() && acceptCluster(response);
            if (!isVerified) {
                client.disconnect(node.idString());
            }
        }
        return isVerified;
    }

    private boolean acceptCluster(MetadataResponse response) {
        if (identity.acceptClusterId(Objects.requireNonNullElse(response.clusterId(), ""))) {
            mismatch = null;
            return true;
        }
        String message = "the broker at %s has clusterId=%s, but this process began with clusterId=%s"
                .formatted(
                        Utils.formatAddress(node.host(), node.port()), response.clusterId(), identity.findClusterId());
        if (mismatch == null) {
            LOGGER.warn("Ignoring another Kafka cluster: {}", message);
        }
        mismatch = new InconsistentClusterIdException(message);
        return false;
    }

    private void sendCall(BrokerCall call, long nowMillis) {
        client.send(
                client.newClientRequest(
                        node.idString(), call.getRequest(), nowMillis, true, requestTimeoutMillis, call::completeCall),
                nowMillis);
    }
}
