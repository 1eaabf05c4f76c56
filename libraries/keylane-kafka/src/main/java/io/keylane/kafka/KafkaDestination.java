package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.connector.TargetClaim;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.publish.ClaimLog;
import io.keylane.kafka.publish.ProducerSettings;
import io.keylane.kafka.publish.StreamConfig;
import io.keylane.kafka.publish.StreamProducer;
import io.keylane.kafka.publish.TopicSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The output side of a {@link KafkaCluster}.  */
final class KafkaDestination implements Destination {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaDestination.class);

    /** Version 2 changes the producer epoch with each transaction, so a delayed commit cannot end a later one. */
    private static final int MIN_TRANSACTION_VERSION = 2;

    private final ClientProperties properties;
    private final String progressTopic;
    private final boolean allowsUnsafeTopics;
    private final Set<String> topics = new LinkedHashSet<>();
    private final Map<String, String> loggedSequenceProblems = new ConcurrentHashMap<>();

    /** By job instance, the arguments of the last {@link #claimTargets}. Its writers claim further topics with them. */
    private final Map<String, Claimant> claimantsByInstanceId = new ConcurrentHashMap<>();

    private boolean isClusterChecked;

    private record Claimant(String jobName, Consumer<List<TargetClaim>> checkClaims) {}

    KafkaDestination(ClientProperties properties, String progressTopic, boolean allowsUnsafeTopics) {
        this.properties = properties;
        this.progressTopic = progressTopic;
        this.allowsUnsafeTopics = allowsUnsafeTopics;
    }

    synchronized void registerTopic(String topic) {
        if (topic.equals(progressTopic)) {
            throw new IllegalArgumentException("Output topic='%s' must differ from progressTopic".formatted(topic));
        }
        topics.add(topic);
    }

    /** Checks that the cluster and {@code topic} can keep the exactly-once guarantee. */
    synchronized TopicEncoder openTopic(String topic) {
        SharedClients clients = getClients();
        return clients.runRequests("write topic '%s'".formatted(topic), retries -> {
            var admin = new ClusterAdmin(retries);
            if (!isClusterChecked) {
                checkTransactionVersion(admin.getFeatureLevel("transaction.version"));
                clients.catalog.prepareProgressTopic(admin, progressTopic).checkDurability(allowsUnsafeTopics);
                isClusterChecked = true;
            }
            clients.catalog.readSettings(admin, topic).checkDurability(allowsUnsafeTopics);
            return new TopicEncoder(topic, clients);
        });
    }

    /** Reads the settings of {@code topic} and of the progress topic again, for all sinks and writers of this process. */
    TopicSettings readSettings(String topic) {
        TopicSettings settings = getClients()
                .runRequests("read the settings of topic '%s'".formatted(topic), retries -> {
                    getClients().catalog.readSettings(new ClusterAdmin(retries), progressTopic);
                    return getClients().catalog.readSettings(new ClusterAdmin(retries), topic);
                });
        String problem = settings.sequenceProblem();
        if (!problem.equals(loggedSequenceProblems.put(topic, problem))) {
            LOGGER.info(
                    "Topic '{}' is published {}",
                    topic,
                    problem.isEmpty()
                            ? "without transactions"
                            : "in transactions, so its consumers need isolation.level=read_committed: " + problem);
        }
        return settings;
    }

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex) {
        return openStream(jobInstanceId, streamIndex, cancellation -> {});
    }

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex, Consumer<Runnable> onCancellable) {
        var writer = new KafkaStreamWriter(
                new StreamProducer(
                        createConfig(jobInstanceId, streamIndex),
                        namesById -> claimFurtherTopics(jobInstanceId, namesById)),
                getClients().producerConfig);
        try {
            onCancellable.accept(writer::close);
            writer.fenceProducers();
            return writer;
        } catch (RuntimeException exception) {
            writer.close();
            throw exception;
        }
    }

    @Override
    public @Nullable StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
        return createConfig(jobInstanceId, streamIndex).inspectStream();
    }

    @Override
    public boolean mayHaveUntrackedOutput(String jobInstanceId) {
        return createConfig(jobInstanceId, 0).hasWrittenTopic();
    }

    @Override
    public void claimTargets(String jobName, String jobInstanceId, Consumer<List<TargetClaim>> checkClaims) {
        claimantsByInstanceId.put(jobInstanceId, new Claimant(jobName, checkClaims));
        try (var claims = new ClaimLog(createConfig(jobInstanceId, 0), jobName)) {
            claims.claimTopics(jobInstanceId, claims.describeTopics(), checkClaims);
        }
    }

    /** A command that stores markers in the streams of another instance has no claimant, and publishes no records. */
    private void claimFurtherTopics(String jobInstanceId, Map<Uuid, String> namesById) {
        Claimant claimant = claimantsByInstanceId.get(jobInstanceId);
        if (claimant != null) {
            try (var claims = new ClaimLog(createConfig(jobInstanceId, 0), claimant.jobName)) {
                claims.claimTopics(jobInstanceId, namesById, claimant.checkClaims);
            }
        }
    }

    @Override
    public List<TargetClaim> listClaims(String jobName) {
        try (var claims = new ClaimLog(createConfig("", 0), jobName)) {
            return claims.listClaims();
        }
    }

    @Override
    public Destination mergeWith(Destination other) {
        var destination = (KafkaDestination) other;
        var merged =
                new KafkaDestination(properties, progressTopic, allowsUnsafeTopics || destination.allowsUnsafeTopics);
        listTopics().forEach(merged::registerTopic);
        destination.listTopics().forEach(merged::registerTopic);
        return merged;
    }

    @Override
    public String getSystemId() {
        return Objects.requireNonNullElse(getClients().monitor.findClusterId(), "");
    }

    @Override
    public String describeOutage() {
        return getClients().monitor.describeOutage();
    }

    private synchronized List<String> listTopics() {
        return List.copyOf(topics);
    }

    private StreamConfig createConfig(String jobInstanceId, int streamIndex) {
        SharedClients clients = getClients();
        return new StreamConfig(
                "keylane-" + jobInstanceId + "-" + streamIndex,
                progressTopic,
                listTopics(),
                allowsUnsafeTopics,
                clients.producers,
                clients.catalog,
                ProducerSettings.parseConfig(clients.producerConfig));
    }

    private SharedClients getClients() {
        return SharedClients.forProperties(properties);
    }

    private static void checkTransactionVersion(int version) {
        if (version < MIN_TRANSACTION_VERSION) {
            throw new ConnectorException(
                    "Kafka has transaction.version=%d, but exactly-once output requires at least %d (Kafka 4.0)"
                            .formatted(version, MIN_TRANSACTION_VERSION));
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KafkaDestination destination
                && properties.equals(destination.properties)
                && progressTopic.equals(destination.progressTopic);
    }

    @Override
    public int hashCode() {
        return Objects.hash(properties, progressTopic);
    }

    @Override
    public String toString() {
        return "Kafka(%s, propertyNames=%s, progressTopic=%s)"
                .formatted(
                        properties,
                        properties.userProperties().keySet().stream().sorted().toList(),
                        progressTopic);
    }
}
