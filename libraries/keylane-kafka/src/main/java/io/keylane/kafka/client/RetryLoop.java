package io.keylane.kafka.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/** The deadline and the back-off of one blocking operation. Its methods throw {@link TimeoutException} after the deadline, which grows with the {@link BrokerLatency}. */
public final class RetryLoop {
    private static final String NO_RESPONSE = "no broker answered; check the address and security.protocol";

    private final BrokerClient client;
    private final String operation;
    private final long timeoutMillis;
    private final long startMillis = BrokerClient.getMonotonicMillis();
    private final Map<TopicPartition, Errors> leaderErrors = new HashMap<>();
    private String lastFailure = NO_RESPONSE;
    private int failureCount;

    /** {@code operation} completes the sentence "Cannot ...". */
    public RetryLoop(BrokerClient client, String operation, long timeoutMillis) {
        this.client = client;
        this.operation = operation;
        this.timeoutMillis = timeoutMillis;
    }

    public BrokerClient getClient() {
        return client;
    }

    /** Performs I/O until {@code condition} holds. */
    public void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            client.pollConnections(getRemainingMillis());
        }
    }

    /** Returns the response, or null if the call has failed or newer metadata matches {@code isObsolete}. */
    public <T extends AbstractResponse> @Nullable T awaitResponse(
            BrokerCall call, Class<T> type, Predicate<ClusterView> isObsolete) {
        waitUntil(() -> call.isDone() || isObsolete.test(client.getView()));
        if (!call.isDone()) {
            client.abandonCalls(call.getNode());
        }
        if (!call.hasResponse()) {
            client.requestMetadata();
        }
        return call.getResponse(type);
    }

    /** Returns the response of {@code node}, or null if the call has failed. */
    public <T extends AbstractResponse> @Nullable T callBroker(
            Node node, AbstractRequest.Builder<?> request, Class<T> type) {
        return awaitResponse(client.startCall(node, request), type, view -> false);
    }

    /** Repeats {@code request} on random responsive brokers, until one answers. */
    public <T extends AbstractResponse> T callAnyBroker(AbstractRequest.Builder<?> request, Class<T> type) {
        for (; ; waitBeforeRetry()) {
            List<Node> nodes = client.getView().responsiveBrokers();
            if (nodes.isEmpty()) {
                client.requestMetadata();
                continue;
            }
            Node node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
            BrokerCall call = client.startCall(node, request);
            T response = awaitResponse(call, type, view -> call.isReplacedBy(view.responsiveBrokers()));
            if (response != null) {
                return response;
            }
        }
    }

    /** Repeats {@code query} for the partitions that its results have lacked so far, and returns the results of all. */
    <T> Map<TopicPartition, T> collectResults(
            Collection<TopicPartition> partitions, Function<Set<TopicPartition>, Map<TopicPartition, T>> query) {
        Map<TopicPartition, T> results = new HashMap<>();
        Set<TopicPartition> remaining = new HashSet<>(partitions);
        for (; ; waitBeforeRetry()) {
            results.putAll(query.apply(remaining));
            remaining.removeAll(results.keySet());
            if (remaining.isEmpty()) {
                return results;
            }
            TopicPartition partition = remaining.iterator().next();
            Errors error = leaderErrors.get(partition);
            leaderErrors.clear();
            recordError(
                    Errors.LEADER_NOT_AVAILABLE,
                    error == null
                            ? "partition %s has no confirmed leader".formatted(partition)
                            : "the leader of partition %s answered %s: %s"
                                    .formatted(partition, error, error.message()));
        }
    }

    /** Explains why the current query of {@link #collectResults} lacks those partitions. */
    void recordLeaderErrors(Map<TopicPartition, Errors> errors) {
        leaderErrors.putAll(errors);
    }

    /** Throws the exception of {@code error} unless it is retriable. Requests metadata if that may be its cause. */
    public void recordError(Errors error, @Nullable String message) {
        if (!(error.exception() instanceof RetriableException)) {
            throw error.exception(message);
        }
        lastFailure = message == null ? error.name() : message;
        if (error.exception() instanceof InvalidMetadataException) {
            client.requestMetadata();
        }
    }

    /** Waits, longer after each call. */
    public void waitBeforeRetry() {
        client.pollForDuration(Math.min(client.computeBackoffMillis(++failureCount), getRemainingMillis()));
    }

    public boolean hasRetried() {
        return failureCount > 0;
    }

    public long getElapsedMillis() {
        return BrokerClient.getMonotonicMillis() - startMillis;
    }

    private long getRemainingMillis() {
        long remainingMillis = timeoutMillis
                - Math.max(0, getElapsedMillis() - client.getLatency().estimateOperationMillis());
        if (remainingMillis <= 0) {
            String cause = client.getView().responsiveBrokers().isEmpty() ? NO_RESPONSE : lastFailure;
            throw new TimeoutException("Cannot %s within %d ms: %s".formatted(operation, timeoutMillis, cause));
        }
        return remainingMillis;
    }
}
