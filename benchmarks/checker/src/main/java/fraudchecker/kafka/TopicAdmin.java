package fraudchecker.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Creates, describes and deletes the topics of one job instance. */
public final class TopicAdmin implements AutoCloseable {
    private static final int METADATA_ATTEMPT_COUNT = 50;
    private static final long METADATA_RETRY_DELAY_MS = 100;

    /** Input has event time as the record timestamp, so timestamps must cause neither deletion nor rejection. */
    private static final Map<String, String> TOPIC_CONFIG =
            Map.of("retention.ms", "-1", "message.timestamp.after.max.ms", Long.toString(Long.MAX_VALUE));

    /** Lets Keylane publish without transactions. */
    public static final Map<String, String> OUTPUT_CONFIG = Map.of("message.timestamp.before.max.ms", "300000");

    private final Topics topics;
    private final Admin admin;

    public TopicAdmin(Topics topics) {
        this.topics = topics;
        this.admin = Clients.createAdmin(topics);
    }

    /** Creates the missing topics and returns when all partitions answer offset requests. */
    public void createTopics(int partitionCount) throws ExecutionException, InterruptedException {
        createTopics(partitionCount, Map.of(), Map.of());
    }

    /** {@code configOverrides} and {@code replicaAssignments} are by topic name. Kafka assigns the other topics' replicas. */
    public void createTopics(
            int partitionCount,
            Map<String, Map<String, String>> configOverrides,
            Map<String, Map<Integer, List<Integer>>> replicaAssignments)
            throws ExecutionException, InterruptedException {
        Map<String, Integer> partitionCounts = new HashMap<>(Map.of(topics.getManifests(), 1));
        topics.getJobTopics().forEach(topic -> partitionCounts.put(topic, partitionCount));
        List<NewTopic> newTopics = new ArrayList<>();
        partitionCounts.forEach((topic, count) -> {
            Map<String, String> config = new HashMap<>(TOPIC_CONFIG);
            if (!topic.equals(topics.getPayments())) {
                config.putAll(OUTPUT_CONFIG);
            }
            config.putAll(configOverrides.getOrDefault(topic, Map.of()));
            var replicas = replicaAssignments.get(topic);
            NewTopic newTopic =
                    replicas == null ? new NewTopic(topic, count, (short) -1) : new NewTopic(topic, replicas);
            newTopics.add(newTopic.configs(config));
        });
        for (var creation : admin.createTopics(newTopics).values().values()) {
            try {
                creation.get();
            } catch (ExecutionException exception) {
                if (!(exception.getCause() instanceof TopicExistsException)) {
                    throw exception;
                }
            }
        }
        for (String topic : partitionCounts.keySet()) {
            getEndOffsets(topic, IsolationLevel.READ_UNCOMMITTED);
        }
    }

    /** A topic that is created earlier gets no replica on the brokers that have not registered. */
    public Collection<Node> waitForBrokers(int brokerCount) throws ExecutionException, InterruptedException {
        for (int attempt = 0; ; attempt++) {
            Collection<Node> brokers = admin.describeCluster().nodes().get();
            if (brokers.size() >= brokerCount) {
                return brokers;
            }
            if (attempt == METADATA_ATTEMPT_COUNT) {
                throw new IllegalArgumentException(
                        "%s has fewer than brokerCount=%d brokers".formatted(topics.bootstrapServers(), brokerCount));
            }
            Thread.sleep(METADATA_RETRY_DELAY_MS);
        }
    }

    public void deleteTopics() throws ExecutionException, InterruptedException {
        Set<String> names = new HashSet<>(topics.getJobTopics());
        names.add(topics.getManifests());
        names.retainAll(admin.listTopics().names().get());
        admin.deleteTopics(names).all().get();
    }

    public boolean hasTopic(String topic) throws ExecutionException, InterruptedException {
        return admin.listTopics().names().get().contains(topic);
    }

    public List<TopicPartition> getPartitions(String topic) throws ExecutionException, InterruptedException {
        var descriptions =
                sendRequest(topic, () -> admin.describeTopics(List.of(topic)).allTopicNames());
        int count = Objects.requireNonNull(descriptions.get(topic)).partitions().size();
        return IntStream.range(0, count)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }

    /** Retries for a few seconds, because the metadata of a new topic propagates asynchronously. */
    private <T> T sendRequest(String topic, Supplier<Future<T>> request)
            throws ExecutionException, InterruptedException {
        for (int attempt = 0; attempt < METADATA_ATTEMPT_COUNT; attempt++) {
            try {
                return request.get().get();
            } catch (ExecutionException exception) {
                if (!(exception.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw exception;
                }
                Thread.sleep(METADATA_RETRY_DELAY_MS);
            }
        }
        throw new IllegalArgumentException("topic " + topic + " does not exist on " + topics.bootstrapServers());
    }

    /** Returns the end offsets, indexed by partition. */
    public List<Long> getEndOffsets(String topic, IsolationLevel isolationLevel)
            throws ExecutionException, InterruptedException {
        List<TopicPartition> partitions = getPartitions(topic);
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        partitions.forEach(partition -> request.put(partition, OffsetSpec.latest()));
        var response = sendRequest(topic, () -> admin.listOffsets(request, new ListOffsetsOptions(isolationLevel))
                .all());
        return partitions.stream()
                .map(partition ->
                        Objects.requireNonNull(response.get(partition)).offset())
                .toList();
    }

    @Override
    public void close() {
        admin.close();
    }
}
