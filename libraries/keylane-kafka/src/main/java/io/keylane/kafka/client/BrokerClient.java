package io.keylane.kafka.client;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.requests.AbstractRequest;

/**
 * Calls the brokers of one cluster. A call ends without a response as soon as the controller has fenced its broker. It has
 * no thread: I/O happens within {@link #pollConnections}.
 *
 * <p>Thread ownership: one thread at a time, unless stated.
 */
public final class BrokerClient implements AutoCloseable {
    public static final int MAX_REQUESTS_PER_CONNECTION = 5;

    /** Bounds the time until a waiting client notices new metadata. */
    static final long MAX_POLL_MILLIS = 100;

    private final ClusterMonitor monitor;
    private final BrokerConnections connections;
    private final Runnable releaseConnections;
    private final long minBackoffMillis;
    private final long maxBackoffMillis;
    private volatile boolean isCancelled;
    private boolean isClosed;

    BrokerClient(
            AbstractConfig config, ClusterMonitor monitor, BrokerConnections connections, Runnable releaseConnections) {
        this.monitor = monitor;
        this.connections = connections;
        this.releaseConnections = releaseConnections;
        minBackoffMillis = Math.max(1, config.getLong(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG));
        maxBackoffMillis = Math.max(minBackoffMillis, config.getLong(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG));
    }

    public static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    public void watchTopic(String topic) {
        monitor.watchTopic(topic);
    }

    public ClusterView getView() {
        return monitor.getView();
    }

    public BrokerLatency getLatency() {
        return monitor.getLatency();
    }

    void requestMetadata() {
        monitor.requestUpdate();
    }

    /** Returns the delay after {@code failureCount} consecutive failures. */
    long computeBackoffMillis(int failureCount) {
        return (long) Math.min((double) maxBackoffMillis, Math.scalb((double) minBackoffMillis, failureCount - 1));
    }

    /** Queues {@code request} until there is a connection to {@code node}. */
    public BrokerCall startCall(Node node, AbstractRequest.Builder<?> request) {
        requireActive();
        return connections.startCall(
                new BrokerCall(node, request, response -> LeaderHint.readHints(response, monitor::addLeaderHint)));
    }

    /** Returns {@code node} under an id with a connection of its own. A broker serves one request per connection at a time. */
    static Node toSecondConnection(Node node) {
        return new AliasNode(node, "+");
    }

    /** Returns {@code node} under a third id, for requests that block the connection while the broker has no controller. */
    static Node toForwardingConnection(Node node) {
        return new AliasNode(node, "+0");
    }

    void abandonCalls(Node node) {
        connections.abandonCalls(called -> called.idString().equals(node.idString()));
    }

    /** Performs I/O, and waits up to {@code timeoutMillis} for any. Throws authentication errors. */
    void pollConnections(long timeoutMillis) {
        requireActive();
        if (Thread.interrupted()) {
            throw new InterruptException(new InterruptedException());
        }
        Map<Integer, Node> brokers = getView().brokers();
        boolean hasEndedCall = connections.abandonCalls(node -> !brokers.containsKey(node.id()));
        connections.disconnectNodes(node -> hasOtherAddress(node, brokers.getOrDefault(node.id(), node)));
        connections.pollConnections(hasEndedCall ? 0 : Math.min(timeoutMillis, MAX_POLL_MILLIS));
    }

    private static boolean hasOtherAddress(Node first, Node second) {
        return first.port() != second.port() || !first.host().equals(second.host());
    }

    /** Starts to send the queued calls, without waiting. */
    public void flushCalls() {
        pollConnections(0);
    }

    /** Performs I/O for {@code delayMillis}. */
    void pollForDuration(long delayMillis) {
        long endMillis = getMonotonicMillis() + delayMillis;
        for (long millis = delayMillis; millis > 0; millis = endMillis - getMonotonicMillis()) {
            pollConnections(millis);
        }
    }

    /** Makes the current or the next poll return at once. Any thread may call it. */
    public void wakeUp() {
        connections.wakeUp();
    }

    /** Makes the current and each later poll fail. Any thread may call it. */
    public void cancelCalls() {
        isCancelled = true;
        connections.wakeUp();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            isCancelled = true;
            releaseConnections.run();
        }
    }

    /** The connections of a closed client may belong to another thread. */
    private void requireActive() {
        if (isCancelled) {
            throw new KafkaException("The Kafka client is closed");
        }
    }

    /** A broker under another connection id. Kafka parses that id for its check of the node id, so only the spelling differs. */
    private static final class AliasNode extends Node {
        AliasNode(Node node, String prefix) {
            super(node.id(), node.host(), node.port(), node.rack(), false, prefix + node.id());
        }
    }
}
