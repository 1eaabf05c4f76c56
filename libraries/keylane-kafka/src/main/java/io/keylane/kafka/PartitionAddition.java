package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.RetryLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.utils.Utils;

/**
 * Adds partitions to a topic whose producers are paused, and stores the {@link PartitionBoundary} at which all jobs switch to them.
 * After a crash at any step, a repetition finishes the addition. Methods block, and throw a {@link ConnectorException} for a refusal.
 */
public final class PartitionAddition implements AutoCloseable {
    /** A producer that writes within this time is detected before the topic changes. */
    private static final long PAUSE_CHECK_MILLIS = 200;

    private static final int MAX_LOG_REPLICA_COUNT = 3;
    private static final int MAX_LOG_IN_SYNC_COUNT = 2;

    private final SharedClients clients;
    private final Fetcher.Topic topic;
    private final int newPartitionCount;
    private final Admin admin;
    private final KafkaProducer<byte[], byte[]> producer;

    public PartitionAddition(KafkaCluster cluster, String topicName, int newPartitionCount) {
        this.newPartitionCount = newPartitionCount;
        ClientProperties properties = cluster.getProperties();
        clients = SharedClients.forProperties(properties);
        ClusterView.Topic description = clients.runRequests(
                "read topic '%s'".formatted(topicName), retries -> new ClusterAdmin(retries).describeTopic(topicName));
        topic = new Fetcher.Topic(properties, topicName, description.id().toString());
        admin = Admin.create(properties.createAdminConfig());
        producer = new KafkaProducer<>(properties.createProducerConfig());
    }

    /**
     * Returns once the producers may resume with the new count.
     *
     * @param awaitPause returns when the producers are paused. It is called after the slow preparations, unless the topic has the count.
     */
    public PartitionBoundary addPartitions(Runnable awaitPause) {
        int partitionCount = countPartitions();
        if (partitionCount > newPartitionCount) {
            throw new ConnectorException(
                    "Topic '%s' has %d partitions, and Kafka cannot reduce them to partitionCount=%d"
                            .formatted(topic.name(), partitionCount, newPartitionCount));
        } else if (partitionCount == newPartitionCount) {
            return finishAddition();
        }
        createPartitions(/* isValidationOnly= */ true);
        createLogTopic();
        awaitPause.run();
        PartitionBoundary boundary = proposeBoundary();
        createPartitions(/* isValidationOnly= */ false);
        return confirmBoundary(boundary);
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
    }

    void createLogTopic() {
        if (!hasLogTopic()) {
            int replicaCount = Math.min(MAX_LOG_REPLICA_COUNT, countBrokers());
            var logTopic = new NewTopic(BoundaryLog.LOG_TOPIC, 1, (short) replicaCount)
                    .configs(Map.of(
                            TopicConfig.CLEANUP_POLICY_CONFIG,
                            TopicConfig.CLEANUP_POLICY_COMPACT,
                            TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                            Integer.toString(Math.min(replicaCount, MAX_LOG_IN_SYNC_COUNT)),
                            TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                            "false"));
            awaitResult(admin.createTopics(List.of(logTopic)).all());
        }
        producer.partitionsFor(BoundaryLog.LOG_TOPIC);
        Map<String, String> config =
                runRequests(retries -> new ClusterAdmin(retries).describeTopicConfig(BoundaryLog.LOG_TOPIC));
        String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
        if (!TopicConfig.CLEANUP_POLICY_COMPACT.equals(policy)) {
            throw new ConnectorException(
                    "Topic '%s' has cleanup.policy=%s, expected compact, so its boundaries would expire"
                            .formatted(BoundaryLog.LOG_TOPIC, policy));
        }
        requireWritableLog(Integer.parseInt(config.getOrDefault(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "1")));
    }

    /** Kafka lists only running brokers, but also assigns replicas to stopped ones, which the input's replicas reveal. */
    private int countBrokers() {
        Set<Integer> brokerIds = new HashSet<>();
        awaitResult(admin.describeCluster().nodes()).forEach(node -> brokerIds.add(node.id()));
        runRequests(retries -> new ClusterAdmin(retries).describeTopic(topic.name()))
                .partitions()
                .forEach(partition -> brokerIds.addAll(partition.replicas()));
        return brokerIds.size();
    }

    /** A write would otherwise wait for its delivery timeout while the producers are paused. */
    private void requireWritableLog(int minInSyncCount) {
        Predicate<ClusterView.Topic> isWritable = log -> {
            ClusterView.Partition partition = log.partitions().get(0);
            return partition.inSyncReplicas().size()
                    >= Math.min(minInSyncCount, partition.replicas().size());
        };
        ClusterView.Topic log =
                runRequests(retries -> new ClusterAdmin(retries).describeTopic(BoundaryLog.LOG_TOPIC, isWritable));
        if (!isWritable.test(log)) {
            ClusterView.Partition partition = log.partitions().get(0);
            throw new ConnectorException(
                    ("Topic '%s' has replicas=%s and inSyncReplicas=%s, but min.insync.replicas=%d. No partition was added."
                                    + " Start its brokers, or reassign it to further ones")
                            .formatted(
                                    BoundaryLog.LOG_TOPIC,
                                    partition.replicas(),
                                    partition.inSyncReplicas(),
                                    minInSyncCount));
        }
    }

    PartitionBoundary proposeBoundary() {
        int partitionCount = countPartitions();
        if (partitionCount >= newPartitionCount) {
            throw new ConnectorException("Another client has meanwhile increased topic '%s' to %d partitions"
                    .formatted(topic.name(), partitionCount));
        }
        var boundary = new PartitionBoundary(
                runRequests(retries -> TopicOffsets.awaitReplicatedOffsets(retries, topic.name(), partitionCount)),
                newPartitionCount);
        writeEntry(BoundaryLog.State.PROPOSED, boundary);
        Utils.sleep(PAUSE_CHECK_MILLIS);
        requirePause(
                boundary,
                partitionCount,
                "No partition was added. Pause and flush all producers, and repeat the command");
        return boundary;
    }

    private PartitionBoundary confirmBoundary(PartitionBoundary boundary) {
        requirePause(
                boundary,
                newPartitionCount,
                "The partitions were added, but without a boundary, so jobs merge the topic");
        writeEntry(BoundaryLog.State.CONFIRMED, boundary);
        return boundary;
    }

    private PartitionBoundary finishAddition() {
        if (hasLogTopic()) {
            BoundaryLog.Entries entries =
                    runRequests(retries -> new BoundaryLog(retries, topic).readEntries(newPartitionCount));
            PartitionBoundary confirmed = entries.confirmed().get(newPartitionCount);
            PartitionBoundary proposed = entries.proposed().get(newPartitionCount);
            if (confirmed != null) {
                return confirmed;
            } else if (proposed != null) {
                return confirmBoundary(proposed);
            }
        }
        throw new ConnectorException("Topic '%s' already has partitionCount=%d, and no boundary for it"
                .formatted(topic.name(), newPartitionCount));
    }

    private void requirePause(PartitionBoundary boundary, int partitionCount, String consequence) {
        runRequests(retries -> Optional.ofNullable(
                        new BoundaryLog(retries, topic).findPartitionBeyondBoundary(boundary, partitionCount)))
                .ifPresent(partition -> {
                    throw new ConnectorException(
                            "A producer has written to partition=%d of topic '%s' during the addition. %s"
                                    .formatted(partition, topic.name(), consequence));
                });
    }

    private int countPartitions() {
        var description = awaitResult(
                        admin.describeTopics(List.of(topic.name())).allTopicNames())
                .values()
                .iterator()
                .next();
        topic.checkId(description.topicId().toString());
        return description.partitions().size();
    }

    private boolean hasLogTopic() {
        return awaitResult(admin.listTopics().names()).contains(BoundaryLog.LOG_TOPIC);
    }

    private void createPartitions(boolean isValidationOnly) {
        awaitResult(admin.createPartitions(
                        Map.of(topic.name(), NewPartitions.increaseTo(newPartitionCount)),
                        new CreatePartitionsOptions().validateOnly(isValidationOnly))
                .all());
    }

    private void writeEntry(BoundaryLog.State state, PartitionBoundary boundary) {
        awaitResult(producer.send(BoundaryLog.encodeEntry(topic.id(), state, boundary)));
    }

    private <T> T runRequests(Function<RetryLoop, T> requests) {
        return clients.runRequests("add partitions to topic '%s'".formatted(topic.name()), requests);
    }

    private <T> T awaitResult(Future<T> result) {
        try {
            return result.get();
        } catch (ExecutionException exception) {
            throw new ConnectorException(
                    "Cannot add partitions to topic '%s': %s".formatted(topic.name(), exception.getMessage()),
                    exception);
        } catch (InterruptedException exception) {
            throw new InterruptException(exception);
        }
    }
}
