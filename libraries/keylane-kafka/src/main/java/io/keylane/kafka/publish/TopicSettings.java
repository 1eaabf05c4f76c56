package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.client.ClusterView;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;

/**
 * What publishing depends on in a topic's configuration.
 *
 * @param durabilityProblem why the topic can lose acknowledged writes, or empty
 * @param sequenceProblem why producer sequences alone cannot prevent duplicates in it, or empty
 */
public record TopicSettings(
        String name,
        Uuid id,
        int partitionCount,
        long maxMessageBytes,
        boolean isCompacted,
        int minInSyncReplicas,
        String durabilityProblem,
        String sequenceProblem,
        TimestampLimits timestamps) {
    /** The broker must refuse older batches, or a paused writer could repeat one after its producer state has expired. */
    private static final long MAX_TIMESTAMP_AGE_MILLIS = 300_000;

    /** Exceeds the validity of a position, plus twice {@link #MAX_TIMESTAMP_AGE_MILLIS}, plus any tolerable clock skew. */
    private static final long MIN_STATE_LIFETIME_MILLIS = 3_600_000;

    static final String EXPIRATION_CONFIG = "producer.id.expiration.ms";
    static final int SAFE_REPLICA_COUNT = 2;

    TopicSettings withSequenceProblem(String problem) {
        return new TopicSettings(
                name,
                id,
                partitionCount,
                maxMessageBytes,
                isCompacted,
                minInSyncReplicas,
                durabilityProblem,
                problem,
                timestamps);
    }

    /** {@code expirationMillis} is the brokers' {@link #EXPIRATION_CONFIG}, or -1 if unknown. */
    static TopicSettings parseConfig(
            String name, ClusterView.Topic topic, Map<String, String> config, int brokerCount, long expirationMillis) {
        int replicaCount = topic.partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElse(0);
        int minInSyncReplicas = (int) getNumber(config, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
        boolean isUnclean = Boolean.parseBoolean(config.get(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG));
        boolean isUnsafe = Math.max(brokerCount, replicaCount) > 1
                && (isUnclean || Math.min(replicaCount, minInSyncReplicas) < SAFE_REPLICA_COUNT);
        String durabilityProblem = ("Kafka topic '%s' can lose acknowledged writes: it has replicas=%d,"
                        + " min.insync.replicas=%d and unclean.leader.election.enable=%b, expected at least 2,"
                        + " at least 2 and false. Change the topic, or allow unsafe topics in the job")
                .formatted(name, replicaCount, minInSyncReplicas, isUnclean);
        return new TopicSettings(
                name,
                topic.id(),
                topic.partitions().size(),
                Math.min(
                        getNumber(config, TopicConfig.MAX_MESSAGE_BYTES_CONFIG),
                        getNumber(config, TopicConfig.SEGMENT_BYTES_CONFIG)),
                hasPolicy(config, TopicConfig.CLEANUP_POLICY_COMPACT),
                Math.min(replicaCount, minInSyncReplicas),
                isUnsafe ? durabilityProblem : "",
                findSequenceProblem(config, expirationMillis),
                parseTimestampLimits(config));
    }

    /** Returns these settings. Throws a {@link ConnectorException} for an unsafe topic, unless {@code allowsUnsafeTopics}. */
    public TopicSettings checkDurability(boolean allowsUnsafeTopics) {
        if (!durabilityProblem.isEmpty() && !allowsUnsafeTopics) {
            throw new ConnectorException(durabilityProblem);
        }
        return this;
    }

    private static TimestampLimits parseTimestampLimits(Map<String, String> config) {
        String problem = "";
        if (!"CreateTime".equals(config.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG))) {
            problem = describeValue(config, TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime");
        } else if (getNumber(config, TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG) != Long.MAX_VALUE) {
            problem = describeValue(config, TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, "Kafka's default");
        }
        return new TimestampLimits(problem, getNumber(config, TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG));
    }

    private static String findSequenceProblem(Map<String, String> config, long expirationMillis) {
        boolean hasRetention = hasPolicy(config, TopicConfig.CLEANUP_POLICY_DELETE);
        long retentionMillis = getNumber(config, TopicConfig.RETENTION_MS_CONFIG);
        String minLifetime = "at least " + MIN_STATE_LIFETIME_MILLIS;
        if (getNumber(config, TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG) > MAX_TIMESTAMP_AGE_MILLIS) {
            return describeValue(
                    config, TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, "at most " + MAX_TIMESTAMP_AGE_MILLIS);
        } else if (!"CreateTime".equals(config.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG))) {
            return describeValue(config, TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime");
        } else if (hasRetention && retentionMillis >= 0 && retentionMillis < MIN_STATE_LIFETIME_MILLIS) {
            return describeValue(config, TopicConfig.RETENTION_MS_CONFIG, minLifetime);
        } else if (hasRetention && getNumber(config, TopicConfig.RETENTION_BYTES_CONFIG) >= 0) {
            return describeValue(config, TopicConfig.RETENTION_BYTES_CONFIG, "-1");
        } else if (hasPolicy(config, TopicConfig.CLEANUP_POLICY_COMPACT)
                && getNumber(config, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG) < MIN_STATE_LIFETIME_MILLIS) {
            return describeValue(config, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG, minLifetime);
        } else if (expirationMillis < 0) {
            return "the brokers' %s is unknown without the permission DescribeConfigs on the cluster"
                    .formatted(EXPIRATION_CONFIG);
        } else if (expirationMillis < MIN_STATE_LIFETIME_MILLIS) {
            return "a broker has %s=%d, expected %s".formatted(EXPIRATION_CONFIG, expirationMillis, minLifetime);
        }
        return "";
    }

    private static String describeValue(Map<String, String> config, String name, String expected) {
        return "%s=%s, expected %s".formatted(name, config.get(name), expected);
    }

    private static boolean hasPolicy(Map<String, String> config, String policy) {
        return config.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "").contains(policy);
    }

    private static long getNumber(Map<String, String> config, String name) {
        return Long.parseLong(Objects.requireNonNull(config.get(name), name));
    }
}
