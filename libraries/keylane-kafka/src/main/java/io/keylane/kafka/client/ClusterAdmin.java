package io.keylane.kafka.client;

import io.keylane.api.connector.ConnectorException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking administrative requests under one deadline. Unlike Kafka's admin client, it never selects a broker that hangs or
 * that the controller has fenced.
 */
public final class ClusterAdmin {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAdmin.class);

    /** Brokers learn of a new topic at different times. */
    private static final long PROPAGATION_TIMEOUT_MILLIS = 2000;

    private static final int CREATION_TIMEOUT_MILLIS = 5000;

    private final RetryLoop retries;
    private final BrokerClient client;
    private final Function<String, RuntimeException> createMissingTopicException;

    public ClusterAdmin(RetryLoop retries) {
        this(retries, ConnectorException::new);
    }

    private ClusterAdmin(RetryLoop retries, Function<String, RuntimeException> createMissingTopicException) {
        this.retries = retries;
        this.client = retries.getClient();
        this.createMissingTopicException = createMissingTopicException;
    }

    /** A running job's output topic may be created again, so this one throws a {@link KafkaException} for a missing topic, which only ends the attempt. */
    public static ClusterAdmin forOutputTopics(RetryLoop retries) {
        return new ClusterAdmin(retries, KafkaException::new);
    }

    /** @throws ConnectorException if the topic does not exist */
    public ClusterView.Topic describeTopic(String name) {
        return describeTopic(name, any -> true);
    }

    /** Like {@link #findTopic}, but throws a {@link ConnectorException} if the topic does not exist. */
    public ClusterView.Topic describeTopic(String name, Predicate<ClusterView.Topic> isExpected) {
        ClusterView.Topic topic = findTopic(name, isExpected);
        if (topic == null) {
            throw createMissingTopicException.apply("Kafka topic '%s' does not exist".formatted(name));
        }
        return topic;
    }

    /** Returns the topic once it matches {@code isExpected}, or as it is after the brokers have had time to agree; null if it is missing. */
    public ClusterView.@Nullable Topic findTopic(String name, Predicate<ClusterView.Topic> isExpected) {
        client.watchTopic(name);
        for (long startMillis = retries.getElapsedMillis(); ; retries.waitBeforeRetry()) {
            ClusterView view = client.getView();
            ClusterView.Topic topic = view.topics().get(name);
            Errors error = view.topicErrors().get(name);
            if (view.responsiveBrokers().isEmpty() || (topic == null && error == null)) {
                startMillis = retries.getElapsedMillis();
            } else if ((topic != null && isExpected.test(topic))
                    || retries.getElapsedMillis() - startMillis
                            > PROPAGATION_TIMEOUT_MILLIS
                                    + 2 * client.getLatency().responseMillis()) {
                return topic;
            } else if (error != null) {
                retries.recordError(error, "topic '%s': %s".formatted(name, error.message()));
            }
            client.requestMetadata();
        }
    }

    /**
     * Asks the responsive brokers until all answer, since the view may be old. Lookups name a topic, so they may have read its successor.
     *
     * @throws KafkaException if a broker lacks the topic or has another id for it
     */
    public void requireTopicId(String name, Uuid topicId) {
        while (!requireTopicId(name, topicId, ClusterView::responsiveBrokers)) {
            retries.waitBeforeRetry();
        }
    }

    /** Like {@link #requireTopicId(String, Uuid)}, but returns only once the leaders of {@code partitions}, which have one topic, have confirmed the id. */
    public void confirmTopicId(List<TopicPartition> partitions, Uuid topicId) {
        while (!requireTopicId(partitions.get(0).topic(), topicId, view -> selectLeaders(view, partitions))) {
            client.requestMetadata();
            retries.waitBeforeRetry();
        }
    }

    private static Collection<Node> selectLeaders(ClusterView view, List<TopicPartition> partitions) {
        Set<Node> leaders = partitions.stream()
                .flatMap(partition -> Stream.ofNullable(view.findLeader(partition)))
                .collect(Collectors.toSet());
        return leaders.isEmpty() ? view.responsiveBrokers() : leaders;
    }

    /** Returns whether any node is selected, and each has answered with {@code topicId}. A call ends early only if other nodes replace its own. */
    private boolean requireTopicId(String name, Uuid topicId, Function<ClusterView, Collection<Node>> selectNodes) {
        Collection<Node> nodes = selectNodes.apply(client.getView());
        boolean isConfirmed = !nodes.isEmpty();
        List<BrokerCall> calls = nodes.stream()
                .map(node -> client.startCall(
                        node, new MetadataRequest.Builder(List.of(name), /* allowAutoTopicCreation= */ false)))
                .toList();
        for (BrokerCall call : calls) {
            MetadataResponse response = retries.awaitResponse(
                    call, MetadataResponse.class, view -> call.isReplacedBy(selectNodes.apply(view)));
            var topic = response == null ? null : response.data().topics().find(name);
            Errors error = topic == null ? null : Errors.forCode(topic.errorCode());
            if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION
                    || (topic != null
                            && error == Errors.NONE
                            && !topic.topicId().equals(topicId))) {
                client.requestMetadata();
                throw new KafkaException("Kafka topic '%s' was deleted or recreated".formatted(name));
            }
            isConfirmed &= error == Errors.NONE;
        }
        return isConfirmed;
    }

    /** Returns the topics that the client may describe, ascending, without Kafka's internal ones. */
    public List<String> listTopics() {
        return retries
                .callAnyBroker(MetadataRequest.Builder.allTopics(), MetadataResponse.class)
                .data()
                .topics()
                .stream()
                .filter(topic -> !topic.isInternal())
                .map(MetadataResponseData.MetadataResponseTopic::name)
                .sorted()
                .toList();
    }

    /** Returns the number of registered brokers, including those that are down. */
    public int countBrokers() {
        var request =
                new DescribeClusterRequest.Builder(new DescribeClusterRequestData().setIncludeFencedBrokers(true));
        var response =
                retries.callAnyBroker(request, DescribeClusterResponse.class).data();
        Errors.forCode(response.errorCode()).maybeThrow();
        return response.brokers().size();
    }

    /** Kafka creates that log only once it has {@code transaction.state.log.replication.factor} brokers. */
    public void awaitTransactionLog() {
        var coordinator = new CoordinatorClient(FindCoordinatorRequest.CoordinatorType.TRANSACTION, "keylane-");
        while (coordinator.findCoordinator(retries) == null) {
            retries.recordError(
                    Errors.COORDINATOR_NOT_AVAILABLE,
                    "the transaction log is unavailable; it needs transaction.state.log.replication.factor brokers");
            retries.waitBeforeRetry();
        }
    }

    public int getFeatureLevel(String feature) {
        var level = retries.callAnyBroker(new ApiVersionsRequest.Builder(), ApiVersionsResponse.class)
                .data()
                .finalizedFeatures()
                .find(feature);
        return level == null ? 0 : level.maxVersionLevel();
    }

    public Map<String, String> describeTopicConfig(String topic) {
        for (; ; retries.waitBeforeRetry()) {
            describeTopic(topic);
            var result = retries.callAnyBroker(
                            createConfigRequest(ConfigResource.Type.TOPIC, topic, null), DescribeConfigsResponse.class)
                    .data()
                    .results()
                    .get(0);
            Errors error = Errors.forCode(result.errorCode());
            if (error == Errors.NONE) {
                Map<String, String> config = new HashMap<>();
                result.configs().forEach(entry -> config.put(entry.name(), entry.value()));
                return config;
            }
            retries.recordError(error, "topic '%s': %s".formatted(topic, error.message()));
        }
    }

    /** Returns the lowest value of a numeric setting on the responsive brokers, or -1 if one of them refuses to tell it. */
    public long findLowestBrokerSetting(String name) {
        for (; ; retries.waitBeforeRetry()) {
            List<BrokerCall> calls = client.getView().responsiveBrokers().stream()
                    .map(node -> client.startCall(
                            node, createConfigRequest(ConfigResource.Type.BROKER, node.idString(), List.of(name))))
                    .toList();
            List<Long> values = new ArrayList<>();
            for (BrokerCall call : calls) {
                var response = retries.awaitResponse(
                        call, DescribeConfigsResponse.class, view -> call.isReplacedBy(view.responsiveBrokers()));
                if (response != null) {
                    var entries = response.data().results().get(0).configs();
                    values.add(
                            entries.isEmpty() || entries.get(0).value() == null
                                    ? -1
                                    : Long.parseLong(entries.get(0).value()));
                }
            }
            if (!values.isEmpty()) {
                return Collections.min(values);
            }
        }
    }

    /** Gives {@code topic} a setting unless it has one of its own. A refusal, as for lack of the permission, is only logged. */
    public void replaceInheritedSetting(String topic, String name, String value) {
        var current = retries.callAnyBroker(
                        createConfigRequest(ConfigResource.Type.TOPIC, topic, List.of(name)),
                        DescribeConfigsResponse.class)
                .data()
                .results()
                .get(0)
                .configs();
        if (current.stream()
                .allMatch(entry -> entry.configSource() == DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id())) {
            return;
        }
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        var request =
                new IncrementalAlterConfigsRequest.Builder(List.of(resource), Map.of(resource, List.of(change)), false);
        var result = retries.callAnyBroker(request, IncrementalAlterConfigsResponse.class)
                .data()
                .responses()
                .get(0);
        if (result.errorCode() != Errors.NONE.code()) {
            LOGGER.warn(
                    "Cannot set {}={} on topic '{}': {}",
                    name,
                    value,
                    topic,
                    Errors.forCode(result.errorCode()).message());
        }
    }

    /** Creates a topic with one partition unless it exists, and waits for its metadata, which a busy broker applies late. */
    public void createTopic(String name, int replicaCount, Map<String, String> config) {
        requestTopic(name, replicaCount, config);
        while (findTopic(name, any -> true) == null) {
            retries.waitBeforeRetry();
        }
    }

    private void requestTopic(String name, int replicaCount, Map<String, String> config) {
        var metadata = retries.callAnyBroker(new MetadataRequest.Builder(List.of(name), false), MetadataResponse.class);
        if (metadata.errors().get(name) != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
            return;
        }
        var topic = new CreateTopicsRequestData.CreatableTopic()
                .setName(name)
                .setNumPartitions(1)
                .setReplicationFactor((short) replicaCount);
        config.forEach((key, value) -> topic.configs()
                .add(new CreateTopicsRequestData.CreatableTopicConfig()
                        .setName(key)
                        .setValue(value)));
        var request = new CreateTopicsRequestData().setTimeoutMs(CREATION_TIMEOUT_MILLIS);
        request.topics().add(topic);
        for (; ; retries.waitBeforeRetry()) {
            var result = retries.callAnyBroker(new CreateTopicsRequest.Builder(request), CreateTopicsResponse.class)
                    .data()
                    .topics()
                    .find(name);
            Errors error = Errors.forCode(result.errorCode());
            if (error == Errors.NONE || error == Errors.TOPIC_ALREADY_EXISTS) {
                return;
            }
            retries.recordError(error, "the creation of topic '%s' failed: %s".formatted(name, result.errorMessage()));
        }
    }

    static DescribeConfigsRequest.Builder createConfigRequest(
            ConfigResource.Type type, String name, @Nullable List<String> keys) {
        var resource = new DescribeConfigsRequestData.DescribeConfigsResource()
                .setResourceType(type.id())
                .setResourceName(name)
                .setConfigurationKeys(keys);
        return new DescribeConfigsRequest.Builder(new DescribeConfigsRequestData().setResources(List.of(resource)));
    }
}
