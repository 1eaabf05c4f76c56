package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * The connections to a cluster's brokers, and the metadata of some topics. It has no thread: I/O happens within {@link
 * #pollConnections}.
 *
 * <p>Thread ownership: one thread at a time, unless stated.
 */
final class BrokerClient implements AutoCloseable {
    static final long MAX_POLL_MILLIS = 500;

    /** A call and a metadata request. */
    private static final int MAX_REQUESTS_PER_CONNECTION = 2;

    private final Set<String> topics = new LinkedHashSet<>();
    private final List<BrokerCall> unsentCalls = new ArrayList<>();
    private final Metrics metrics = new Metrics();
    private final Metadata metadata;
    private final NetworkClient client;
    private final int requestTimeoutMillis;
    private final long minBackoffMillis;
    private final long maxBackoffMillis;
    private volatile boolean isCancelled;

    BrokerClient(AbstractConfig config) {
        requestTimeoutMillis = config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG);
        minBackoffMillis = Math.max(1, config.getLong(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG));
        maxBackoffMillis = Math.max(1, config.getLong(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG));
        var logContext = new LogContext("[%s] ".formatted(config.getString(CommonClientConfigs.CLIENT_ID_CONFIG)));
        long maxAgeMillis = config.getLong(CommonClientConfigs.METADATA_MAX_AGE_CONFIG);
        metadata =
                new Metadata(
                        minBackoffMillis, maxBackoffMillis, maxAgeMillis, logContext, new ClusterResourceListeners()) {
                    @Override
                    protected MetadataRequest.Builder newMetadataRequestBuilder() {
                        return createMetadataRequest();
                    }
                };
        List<String> servers = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
        ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
        client = ClientUtils.createNetworkClient(
                config,
                servers,
                metrics,
                "keylane",
                logContext,
                new ApiVersions(),
                Time.SYSTEM,
                MAX_REQUESTS_PER_CONNECTION,
                metadata,
                null,
                null);
    }

    void addTopic(String topic) {
        if (topics.add(topic)) {
            metadata.requestUpdate(true);
        }
    }

    MetadataRequest.Builder createMetadataRequest() {
        return new MetadataRequest.Builder(List.copyOf(topics), false);
    }

    Cluster getCluster() {
        return metadata.fetch();
    }

    long getMetadataMaxAgeMillis() {
        return metadata.metadataExpireMs();
    }

    /** Returns the number of metadata responses so far. */
    int getMetadataVersion() {
        return metadata.updateVersion();
    }

    Metadata.LeaderAndEpoch getLeader(TopicPartition partition) {
        return metadata.currentLeader(partition);
    }

    void requestMetadata() {
        metadata.requestUpdate(false);
    }

    /** Returns the broker with the fewest requests, or null if none can be reached now. */
    @Nullable
    Node findAnyNode() {
        return getCluster().nodes().isEmpty()
                ? null
                : client.leastLoadedNode(Time.SYSTEM.milliseconds()).node();
    }

    /** Returns the delay after {@code failureCount} consecutive failures. */
    long computeBackoffMillis(int failureCount) {
        return (long) Math.min((double) maxBackoffMillis, Math.scalb((double) minBackoffMillis, failureCount - 1));
    }

    /** Queues {@code request} until there is a connection to {@code node}. */
    BrokerCall startCall(Node node, AbstractRequest.Builder<?> request) {
        BrokerCall call = new BrokerCall(node, request);
        unsentCalls.add(call);
        return call;
    }

    /** Performs I/O, and waits up to {@code timeoutMillis} for any. Throws authentication and authorization errors. */
    void pollConnections(long timeoutMillis) {
        if (isCancelled) {
            throw new KafkaException("The Kafka client is closed");
        }
        if (Thread.interrupted()) {
            throw new InterruptException(new InterruptedException());
        }
        long nowMillis = Time.SYSTEM.milliseconds();
        unsentCalls.removeIf(call -> trySendCall(call, nowMillis));
        long waitMillis = unsentCalls.removeIf(this::tryFailCall) ? 0 : timeoutMillis;
        for (BrokerCall call : unsentCalls) {
            waitMillis = Math.min(waitMillis, client.pollDelayMs(call.getNode(), nowMillis));
        }
        client.poll(waitMillis, nowMillis);
        unsentCalls.removeIf(this::tryFailCall);
        metadata.maybeThrowAnyException();
    }

    /** Performs I/O for {@code delayMillis}, so that metadata can arrive meanwhile. */
    void pollForDuration(long delayMillis) {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
        for (long millis = delayMillis;
                millis > 0;
                millis = TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime())) {
            pollConnections(millis);
        }
    }

    /** Makes the current or the next poll return at once. Any thread may call it. */
    void wakeUp() {
        client.wakeup();
    }

    /** Makes the current and each later poll fail. Any thread may call it. */
    void cancelCalls() {
        isCancelled = true;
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
        NetworkClientUtils.maybeThrowAuthFailure(client, call.getNode());
        call.completeCall(null);
        return true;
    }
}
