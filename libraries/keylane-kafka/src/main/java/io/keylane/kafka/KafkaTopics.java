package io.keylane.kafka;

import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Source;
import io.keylane.kafka.client.ClusterAdmin;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads several topics as one stream. Each topic is a source of its own, with its own offsets and added partitions. */
public final class KafkaTopics {
    /** Each task builds its own graph, and all of them must be equal. */
    private static final Map<ClientProperties, List<String>> TOPICS_BY_CLUSTER = new ConcurrentHashMap<>();

    private KafkaTopics() {}

    /**
     * Returns the topics whose whole name matches {@code pattern}, ascending. The first call of a process asks Kafka and blocks; later
     * calls use that answer. A topic that is created or deleted afterwards changes the job's graph, like an upgrade.
     * It omits the boundaries' topic, the default progress topic and that of {@code cluster}.
     *
     * @throws ConnectorException if no topic matches
     */
    public static List<String> findTopics(KafkaCluster cluster, Pattern pattern) {
        List<String> ownTopics =
                List.of(BoundaryLog.LOG_TOPIC, KafkaCluster.DEFAULT_PROGRESS_TOPIC, cluster.getProgressTopic());
        List<String> topics =
                TOPICS_BY_CLUSTER.computeIfAbsent(cluster.getProperties(), KafkaTopics::listTopics).stream()
                        .filter(pattern.asMatchPredicate())
                        .filter(topic -> !ownTopics.contains(topic))
                        .toList();
        if (topics.isEmpty()) {
            throw new ConnectorException(
                    "No topic on Kafka at %s matches pattern='%s'. A topic is listed only with the permission Describe"
                            .formatted(cluster.getProperties().bootstrapServers(), pattern));
        }
        return topics;
    }

    /** Makes the next {@link #findTopics} ask Kafka again. It is for a command that loads a later version of a job, not for jobs. */
    public static void clearCache() {
        TOPICS_BY_CLUSTER.clear();
    }

    /** Adds the source {@code name.TOPIC} for each of {@code topics}, and returns their union. A worker that joins others omits the topics that they lack, and a command that replays the exchange log has exactly those of the last workers. */
    public static <T> DataStream<T> readTopics(
            JobGraph graph, String name, Collection<String> topics, Function<String, Source<T>> createSource) {
        if (topics.isEmpty()) {
            throw new IllegalArgumentException("topics of name='%s' must not be empty".formatted(name));
        }
        String prefix = name + ".";
        Stream<String> deletedTopics =
                graph.listMissingSources(prefix).stream().map(source -> source.substring(prefix.length()));
        List<String> readTopics = Stream.concat(topics.stream(), deletedTopics)
                .filter(topic -> !graph.isSourcePostponed(prefix + topic))
                .toList();
        return uniteStreams((readTopics.isEmpty() ? topics : readTopics)
                .stream()
                        .sorted()
                        .map(topic -> graph.readFrom(prefix + topic, createSource.apply(topic)))
                        .toList());
    }

    /** A balanced tree keeps the path of a record short. */
    private static <T> DataStream<T> uniteStreams(List<DataStream<T>> streams) {
        int middle = streams.size() / 2;
        return middle == 0
                ? streams.get(0)
                : uniteStreams(streams.subList(0, middle)).union(uniteStreams(streams.subList(middle, streams.size())));
    }

    private static List<String> listTopics(ClientProperties properties) {
        return SharedClients.forProperties(properties)
                .runRequests("list the topics", retries -> new ClusterAdmin(retries).listTopics());
    }
}
