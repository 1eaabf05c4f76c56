package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/** The most recently read settings of the topics that this process writes in one cluster, and what outlives its writers. Thread-safe. */
public final class TopicCatalog {
    private static final int MAX_PROGRESS_REPLICA_COUNT = 3;

    /** The active segment is never compacted, and a new stream reads the whole topic. */
    private static final int PROGRESS_SEGMENT_BYTES = 4 << 20;

    /** Each transaction leaves a marker, which compaction keeps for this time after it has removed the transaction's record. */
    private static final String MARKER_RETENTION_MILLIS = "60000";

    /** A writer does not rely on older settings. A running worker reads them more often. */
    private static final long MAX_AGE_MILLIS = 60_000;

    /** The level of 4.0-IV3. No broker of Kafka 4.0 runs in a cluster with a higher one. */
    private static final int KAFKA_4_0_METADATA_VERSION = 25;

    private record Entry(TopicSettings settings, long readMillis) {}

    private final Map<String, Entry> entriesByTopic = new ConcurrentHashMap<>();

    /** By topic and its id, the partition counts with which the current attempt has encoded records. */
    private final Map<String, Map<Uuid, Integer>> encodedCountsByTopic = new ConcurrentHashMap<>();

    /** By transactional id, the last transaction whose markers this process has seen. */
    private final Map<String, ProducerIdAndEpoch> confirmedTransactions = new ConcurrentHashMap<>();

    private final Map<String, Set<Uuid>> claimedTopicIdsByTransactionalId = new ConcurrentHashMap<>();

    private volatile boolean mayHaveKafka40Broker = true;

    public TopicSettings readSettings(ClusterAdmin admin, String topic) {
        if (mayHaveKafka40Broker && admin.getFeatureLevel("metadata.version") > KAFKA_4_0_METADATA_VERSION) {
            mayHaveKafka40Broker = false;
        }
        long readMillis = BrokerClient.getMonotonicMillis();
        TopicSettings settings = TopicSettings.parseConfig(
                topic,
                admin.describeTopic(topic),
                admin.describeTopicConfig(topic),
                admin.countBrokers(),
                admin.findLowestBrokerSetting(TopicSettings.EXPIRATION_CONFIG));
        entriesByTopic.put(topic, new Entry(settings, readMillis));
        return settings;
    }

    /** Creates the progress topic if it is missing, and reads its settings. */
    public TopicSettings prepareProgressTopic(ClusterAdmin admin, String topic) {
        if (admin.countBrokers() == 1) {
            // The other brokers of a new cluster may not have registered yet.
            admin.awaitTransactionLog();
        }
        int replicaCount = Math.min(admin.countBrokers(), MAX_PROGRESS_REPLICA_COUNT);
        admin.createTopic(
                topic,
                replicaCount,
                Map.of(
                        TopicConfig.CLEANUP_POLICY_CONFIG,
                        TopicConfig.CLEANUP_POLICY_COMPACT,
                        TopicConfig.SEGMENT_BYTES_CONFIG,
                        Integer.toString(PROGRESS_SEGMENT_BYTES),
                        TopicConfig.DELETE_RETENTION_MS_CONFIG,
                        MARKER_RETENTION_MILLIS,
                        TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                        Integer.toString(Math.min(replicaCount, TopicSettings.SAFE_REPLICA_COUNT)),
                        TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                        "false"));
        String policy = admin.describeTopicConfig(topic).get(TopicConfig.CLEANUP_POLICY_CONFIG);
        if (!TopicConfig.CLEANUP_POLICY_COMPACT.equals(policy)) {
            throw new ConnectorException(
                    "Progress topic '%s' has cleanup.policy=%s, expected compact".formatted(topic, policy));
        }
        admin.replaceInheritedSetting(topic, TopicConfig.DELETE_RETENTION_MS_CONFIG, MARKER_RETENTION_MILLIS);
        return readSettings(admin, topic);
    }

    /** Returns the settings of a topic that was read before, without I/O. */
    public TopicSettings getSettings(String topic) {
        return Objects.requireNonNull(entriesByTopic.get(topic), topic).settings;
    }

    /** Reads the settings only if they are missing, old or those of a deleted topic. */
    TopicSettings getRecentSettings(ClusterAdmin admin, ClusterView view, String topic) {
        Entry entry = entriesByTopic.get(topic);
        ClusterView.Topic current = view.topics().get(topic);
        return entry != null
                        && (current == null || current.id().equals(entry.settings.id()))
                        && BrokerClient.getMonotonicMillis() - entry.readMillis < MAX_AGE_MILLIS
                ? entry.settings
                : readSettings(admin, topic);
    }

    /** Must precede the first record that is encoded with {@code partitionCount}. */
    public void addEncodedCount(String topic, Uuid topicId, int partitionCount) {
        encodedCountsByTopic
                .computeIfAbsent(topic, unused -> new ConcurrentHashMap<>())
                .put(topicId, partitionCount);
    }

    /** Must precede the first record of each attempt. */
    public void clearEncodedCounts(String topic) {
        encodedCountsByTopic.remove(topic);
    }

    /** Only a transaction can move the records that the attempt has encoded for a deleted topic with more partitions. */
    TopicSettings restrictSequences(TopicSettings settings) {
        boolean hasLargerPredecessor = encodedCountsByTopic.getOrDefault(settings.name(), Map.of()).entrySet().stream()
                .anyMatch(
                        count -> !count.getKey().equals(settings.id()) && count.getValue() > settings.partitionCount());
        return hasLargerPredecessor ? settings.withSequenceProblem("it was recreated with fewer partitions") : settings;
    }

    void confirmTransaction(String transactionalId, ProducerIdAndEpoch producer) {
        confirmedTransactions.put(transactionalId, producer);
    }

    boolean isTransactionConfirmed(String transactionalId, ProducerIdAndEpoch producer) {
        return producer.equals(confirmedTransactions.get(transactionalId));
    }

    /** Returns the mutable set of the topics whose claim by the stream's job instance this process has read. */
    Set<Uuid> getClaimedTopicIds(String transactionalId) {
        return claimedTopicIdsByTransactionalId.computeIfAbsent(
                transactionalId, unused -> ConcurrentHashMap.newKeySet());
    }

    /** Such a broker appends a batch to whichever topic has its name. */
    boolean mayHaveKafka40Broker() {
        return mayHaveKafka40Broker;
    }

    /** Returns 1 for an unknown topic. */
    int getMinInSyncReplicas(String topic) {
        Entry entry = entriesByTopic.get(topic);
        return entry == null ? 1 : entry.settings.minInSyncReplicas();
    }
}
