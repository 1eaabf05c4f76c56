package io.keylane.kafka.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the {@code replica.lag.time.max.ms} of each broker.
 *
 * <p>Thread ownership: the consumer's thread. No method blocks.
 */
final class ReplicaLagLookup {
    private static final String SETTING_NAME = "replica.lag.time.max.ms";
    private static final long KAFKA_DEFAULT_MILLIS = 30_000;
    private static final long REFRESH_INTERVAL_MILLIS = 2000;

    private record Request(BrokerCall call, long startMillis) {}

    private final BrokerClient client;
    private final Map<Integer, Request> requestsByBroker = new HashMap<>();

    ReplicaLagLookup(BrokerClient client) {
        this.client = client;
    }

    /** Returns {@link Long#MAX_VALUE} until the broker has answered, and Kafka's default if the principal may not read the setting. */
    long pollSetting(int brokerId) {
        Request request = requestsByBroker.get(brokerId);
        boolean isDone = request != null && request.call.isDone();
        long nowMillis = BrokerClient.getMonotonicMillis();
        Node node = client.getView().brokers().get(brokerId);
        if (node != null
                && (request == null || (isDone && nowMillis - request.startMillis >= REFRESH_INTERVAL_MILLIS))) {
            BrokerCall call = client.startCall(
                    BrokerClient.toSecondConnection(node),
                    ClusterAdmin.createConfigRequest(
                            ConfigResource.Type.BROKER, node.idString(), List.of(SETTING_NAME)));
            requestsByBroker.put(brokerId, new Request(call, nowMillis));
        }
        return request != null && isDone
                ? readSetting(request.call.getResponse(DescribeConfigsResponse.class))
                : Long.MAX_VALUE;
    }

    private static long readSetting(@Nullable DescribeConfigsResponse response) {
        if (response == null) {
            return Long.MAX_VALUE;
        }
        var result = response.data().results().get(0);
        Errors error = Errors.forCode(result.errorCode());
        return result.configs().stream()
                .filter(entry -> entry.value() != null)
                .mapToLong(entry -> Long.parseLong(entry.value()))
                .findFirst()
                .orElse(
                        error == Errors.NONE || error == Errors.CLUSTER_AUTHORIZATION_FAILED
                                ? KAFKA_DEFAULT_MILLIS
                                : Long.MAX_VALUE);
    }
}
