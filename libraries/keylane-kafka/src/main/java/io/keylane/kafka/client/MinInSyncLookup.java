package io.keylane.kafka.client;

import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the {@code min.insync.replicas} of a topic.
 *
 * <p>Thread ownership: the consumer's thread. No method blocks.
 */
final class MinInSyncLookup {
    private static final long REFRESH_INTERVAL_MILLIS = 2000;
    private static final int UNKNOWN_COUNT = Integer.MAX_VALUE;

    private final BrokerClient client;
    private final String topic;
    private @Nullable BrokerCall call;
    private long nextRequestMillis = Long.MIN_VALUE;
    private int requestCount;
    private int minCount = UNKNOWN_COUNT;

    MinInSyncLookup(BrokerClient client, String topic) {
        this.client = client;
        this.topic = topic;
    }

    /**
     * Returns 1, which underestimates any setting, until a broker has told it. It asks only while an in-sync replica does not answer this
     * process, because those replicas otherwise confirm an offset.
     */
    int pollMinCount() {
        ClusterView view = client.getView();
        ClusterView.Topic description = view.topics().get(topic);
        if (description == null
                || description.partitions().stream()
                        .flatMap(partition -> partition.inSyncReplicas().stream())
                        .allMatch(view::isResponsive)) {
            call = null;
            minCount = UNKNOWN_COUNT;
            return 1;
        }
        return pollSetting() == UNKNOWN_COUNT ? 1 : minCount;
    }

    /** Returns {@link Integer#MAX_VALUE}, which overestimates any setting, until a broker has told it. */
    int pollSetting() {
        ClusterView view = client.getView();
        if (call != null && call.isDone()) {
            minCount = readMinCount(call.getResponse(DescribeConfigsResponse.class));
            call = null;
        }
        long nowMillis = BrokerClient.getMonotonicMillis();
        if (call == null
                && nowMillis >= nextRequestMillis
                && !view.responsiveBrokers().isEmpty()) {
            nextRequestMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
            Node node = view.responsiveBrokers()
                    .get(Math.floorMod(requestCount++, view.responsiveBrokers().size()));
            call = client.startCall(
                    BrokerClient.toSecondConnection(node),
                    ClusterAdmin.createConfigRequest(
                            ConfigResource.Type.TOPIC, topic, List.of(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)));
        }
        return minCount;
    }

    /** A refusal, as for lack of the permission, has no entry. */
    private static int readMinCount(@Nullable DescribeConfigsResponse response) {
        return response == null
                ? UNKNOWN_COUNT
                : response.data().results().stream()
                        .flatMap(result -> result.configs().stream())
                        .mapToInt(entry -> Integer.parseInt(entry.value()))
                        .findFirst()
                        .orElse(UNKNOWN_COUNT);
    }
}
