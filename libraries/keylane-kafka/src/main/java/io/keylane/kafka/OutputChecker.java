package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Checks at worker start that a Kafka cluster and its topics can keep the exactly-once guarantee. */
final class OutputChecker {
    /** Version 2 changes the producer epoch with each transaction, so a delayed commit cannot end a later one. */
    private static final int MIN_TRANSACTION_VERSION = 2;

    private static final int MAX_PROGRESS_REPLICA_COUNT = 3;
    private static final int SAFE_REPLICA_COUNT = 2;

    /** The active segment is never compacted, and a new stream reads the whole topic. */
    private static final int PROGRESS_SEGMENT_BYTES = 4 << 20;

    private final AdminSession session;
    private final boolean allowsUnsafeTopics;
    private final int brokerCount;

    OutputChecker(AdminSession session, boolean allowsUnsafeTopics) {
        this.session = session;
        this.allowsUnsafeTopics = allowsUnsafeTopics;
        this.brokerCount =
                session.sendRequest(admin -> admin.describeCluster().nodes()).size();
    }

    void checkTransactionVersion() {
        FinalizedVersionRange range = session.sendRequest(
                        admin -> admin.describeFeatures().featureMetadata())
                .finalizedFeatures()
                .get("transaction.version");
        int version = range == null ? 0 : range.maxVersionLevel();
        if (version < MIN_TRANSACTION_VERSION) {
            throw new ConnectorException(
                    "Kafka has transaction.version=%d, but exactly-once output requires at least %d (Kafka 4.0)"
                            .formatted(version, MIN_TRANSACTION_VERSION));
        }
    }

    TopicLimits checkOutputTopic(String topic, long maxProducerBytes) {
        Config config = checkDurability(topic);
        long maxMessageBytes = Long.parseLong(getValue(config, TopicConfig.MAX_MESSAGE_BYTES_CONFIG));
        boolean isCompacted =
                getValue(config, TopicConfig.CLEANUP_POLICY_CONFIG).contains(TopicConfig.CLEANUP_POLICY_COMPACT);
        return new TopicLimits(topic, Math.min(maxMessageBytes, maxProducerBytes), isCompacted);
    }

    void prepareProgressTopic(String topic) {
        try {
            session.sendRequest(admin -> admin.describeTopics(List.of(topic)).allTopicNames());
        } catch (UnknownTopicOrPartitionException exception) {
            createProgressTopic(topic);
        }
        String policy = getValue(checkDurability(topic), TopicConfig.CLEANUP_POLICY_CONFIG);
        if (!policy.equals(TopicConfig.CLEANUP_POLICY_COMPACT)) {
            throw new ConnectorException(
                    "Progress topic '%s' has cleanup.policy=%s, expected compact".formatted(topic, policy));
        }
    }

    private void createProgressTopic(String topic) {
        int replicaCount = Math.min(brokerCount, MAX_PROGRESS_REPLICA_COUNT);
        NewTopic newTopic = new NewTopic(topic, 1, (short) replicaCount)
                .configs(Map.of(
                        TopicConfig.CLEANUP_POLICY_CONFIG,
                        TopicConfig.CLEANUP_POLICY_COMPACT,
                        TopicConfig.SEGMENT_BYTES_CONFIG,
                        Integer.toString(PROGRESS_SEGMENT_BYTES),
                        TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                        Integer.toString(Math.min(replicaCount, SAFE_REPLICA_COUNT)),
                        TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                        "false"));
        try {
            session.sendRequest(admin -> admin.createTopics(List.of(newTopic)).all());
        } catch (TopicExistsException exception) {
            // Another worker created it first.
        }
    }

    /** Returns the topic's configuration. */
    private Config checkDurability(String topic) {
        int replicaCount = session.describeTopic(topic).partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElse(0);
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        Config config = session.sendTopicRequest(topic, admin -> admin.describeConfigs(List.of(resource))
                .all()
                .thenApply(configs -> configs.values().iterator().next()));
        int minInSyncReplicas = Integer.parseInt(getValue(config, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG));
        boolean isUnclean = Boolean.parseBoolean(getValue(config, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
        boolean isUnsafe = isUnclean || Math.min(replicaCount, minInSyncReplicas) < SAFE_REPLICA_COUNT;
        if (isUnsafe && brokerCount > 1 && !allowsUnsafeTopics) {
            throw new ConnectorException(("Kafka topic '%s' can lose acknowledged writes: it has replicas=%d,"
                            + " min.insync.replicas=%d and unclean.leader.election.enable=%b, expected at least 2,"
                            + " at least 2 and false. Change the topic, or allow unsafe topics in the job")
                    .formatted(topic, replicaCount, minInSyncReplicas, isUnclean));
        }
        return config;
    }

    private static String getValue(Config config, String name) {
        return config.get(name).value();
    }
}
