package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The planned additions of one topic, in a compacted topic of its cluster. They belong to no job, so they also reach stopped, restored and new ones.
 *
 * <p>An entry has the key {@code TOPIC_ID/STATE/NEW_COUNT} and the value {@code OFFSET,OFFSET,...}. Methods block.
 */
final class BoundaryLog {
    static final String LOG_TOPIC = "keylane-partition-boundaries";

    private static final Logger LOGGER = LoggerFactory.getLogger(BoundaryLog.class);
    private static final String REFUSAL = "this client may not read topic '%s'".formatted(LOG_TOPIC);

    /** The topics whose last lookup in this process lacked the permission. Each task has its own source, which makes no lookup. */
    private static final Set<Fetcher.Topic> REFUSED_TOPICS = ConcurrentHashMap.newKeySet();

    enum State {
        /** Written before the partitions are added, so that a worker that sees them waits for the confirmation. */
        PROPOSED,
        /** The topic had the new count, and still no record beyond the offsets. */
        CONFIRMED
    }

    /** The boundaries of each state, by their new partition count. */
    record Entries(Map<Integer, PartitionBoundary> proposed, Map<Integer, PartitionBoundary> confirmed) {}

    private final RetryLoop retries;
    private final Fetcher.Topic topic;

    BoundaryLog(RetryLoop retries, Fetcher.Topic topic) {
        this.retries = retries;
        this.topic = topic;
    }

    static ProducerRecord<byte[], byte[]> encodeEntry(String topicId, State state, PartitionBoundary boundary) {
        String key = topicId + "/" + state + "/" + boundary.newPartitionCount();
        String value = boundary.offsets().stream().map(String::valueOf).collect(Collectors.joining(","));
        return new ProducerRecord<>(LOG_TOPIC, 0, key.getBytes(UTF_8), value.getBytes(UTF_8));
    }

    /**
     * Returns the confirmed boundaries up to {@code partitionCount}, ascending. It waits while a proposed one can still be confirmed.
     *
     * @param awaitsPermission whether a client that may not read {@link #LOG_TOPIC} waits, instead of returning no boundary
     */
    List<PartitionBoundary> awaitBoundaries(int partitionCount, boolean awaitsPermission) {
        for (; ; retries.waitBeforeRetry()) {
            try {
                List<PartitionBoundary> boundaries = partitionCount > 1 && hasLogTopic(partitionCount)
                        ? awaitConfirmations(partitionCount)
                        : List.of();
                REFUSED_TOPICS.remove(topic);
                return boundaries;
            } catch (TopicAuthorizationException exception) {
                REFUSED_TOPICS.add(topic);
                if (!awaitsPermission) {
                    LOGGER.warn(
                            "An addition of partitions to topic '{}' would stop the job: {}", topic.name(), REFUSAL);
                    return List.of();
                }
                retries.recordError(Errors.REQUEST_TIMED_OUT, REFUSAL);
            }
        }
    }

    /** Must precede a merge, which would order the records around an unknown boundary only by their timestamps. It does not block. */
    static void requireKnownBoundaries(Fetcher.Topic topic) {
        if (REFUSED_TOPICS.contains(topic)) {
            throw new ConnectorException(
                    "Partitions may have been added to topic '%s', but %s. Grant Read and Describe on it, and restart the workers"
                            .formatted(topic.name(), REFUSAL));
        }
    }

    private List<PartitionBoundary> awaitConfirmations(int partitionCount) {
        List<PartitionBoundary> passedProposals = new ArrayList<>();
        for (; ; retries.waitBeforeRetry()) {
            Entries entries = readEntries(partitionCount);
            entries.proposed.keySet().removeAll(entries.confirmed.keySet());
            // A command confirms only the count that the topic has.
            entries.proposed.keySet().removeIf(count -> count < partitionCount);
            // Producers resume after the confirmation, so only a read after their records shows that there is none.
            if (passedProposals.containsAll(entries.proposed.values())) {
                return List.copyOf(entries.confirmed.values());
            }
            for (PartitionBoundary proposal : entries.proposed.values()) {
                if (findPartitionBeyondBoundary(proposal, partitionCount) != null) {
                    passedProposals.add(proposal);
                }
                retries.recordError(
                        Errors.REQUEST_TIMED_OUT,
                        "a planned addition is unfinished; repeat \"keylane add-partitions\" with topic='%s' and partitionCount=%d"
                                .formatted(topic.name(), proposal.newPartitionCount()));
            }
        }
    }

    /** Omits the entries above {@code maxPartitionCount}. {@link #LOG_TOPIC} must exist. */
    Entries readEntries(int maxPartitionCount) {
        new ClusterAdmin(retries).describeTopic(LOG_TOPIC);
        long endOffset = TopicOffsets.listOffsets(retries, LOG_TOPIC, 1, OffsetQuery.Target.HIGH_WATERMARK)
                .get(0);
        var entries = new Entries(new TreeMap<>(), new TreeMap<>());
        LogScanner.scanBatches(retries, new TopicPartition(LOG_TOPIC, 0), 0, endOffset, batch -> {
            batch.forEach(record -> {
                String key = record.hasKey() && record.hasValue()
                        ? UTF_8.decode(record.key()).toString()
                        : "";
                if (key.startsWith(topic.id() + "/")) {
                    addEntry(entries, key, UTF_8.decode(record.value()).toString(), maxPartitionCount);
                }
            });
            return true;
        });
        return entries;
    }

    /**
     * Returns a partition that has, or may have had, a record beyond {@code boundary}; otherwise null. Transaction markers do not count,
     * because brokers write them after a commit has returned.
     */
    @Nullable
    Integer findPartitionBeyondBoundary(PartitionBoundary boundary, int partitionCount) {
        List<Long> endOffsets = TopicOffsets.awaitReplicatedOffsets(retries, topic.name(), partitionCount);
        for (int partition = 0; partition < partitionCount; partition++) {
            long[] nextOffset = {
                partition < boundary.getFormerPartitionCount()
                        ? boundary.offsets().get(partition)
                        : 0
            };
            LogScanner.scanBatches(
                    retries,
                    new TopicPartition(topic.name(), partition),
                    nextOffset[0],
                    endOffsets.get(partition),
                    batch -> {
                        boolean isNextMarker = batch.isControlBatch() && batch.baseOffset() == nextOffset[0];
                        nextOffset[0] = isNextMarker ? batch.nextOffset() : nextOffset[0];
                        return isNextMarker;
                    });
            if (nextOffset[0] < endOffsets.get(partition)) {
                return partition;
            }
        }
        return null;
    }

    /** Asks a broker that knows {@code partitionCount} partitions. It then also knows a log topic that was created before them. */
    private boolean hasLogTopic(int partitionCount) {
        for (; ; retries.waitBeforeRetry()) {
            var request =
                    new MetadataRequest.Builder(List.of(topic.name(), LOG_TOPIC), /* allowAutoTopicCreation= */ false);
            var topics = retries.callAnyBroker(request, MetadataResponse.class)
                    .data()
                    .topics();
            var input = topics.find(topic.name());
            if (input != null && input.partitions().size() >= partitionCount) {
                Errors error = Errors.forCode(topics.find(LOG_TOPIC).errorCode());
                if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
                    throw error.exception();
                }
                return error != Errors.UNKNOWN_TOPIC_OR_PARTITION;
            }
            retries.recordError(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION,
                    "topic '%s' has fewer than %d partitions".formatted(topic.name(), partitionCount));
        }
    }

    private static void addEntry(Entries entries, String key, String value, int maxPartitionCount) {
        try {
            String[] keyFields = key.split("/", 3);
            var boundary = new PartitionBoundary(
                    Arrays.stream(value.split(",", -1)).map(Long::valueOf).toList(),
                    Integer.parseInt(keyFields[keyFields.length - 1]));
            if (boundary.newPartitionCount() <= maxPartitionCount) {
                (State.valueOf(keyFields[1]) == State.CONFIRMED ? entries.confirmed : entries.proposed)
                        .put(boundary.newPartitionCount(), boundary);
            }
        } catch (IllegalArgumentException exception) {
            throw new ConnectorException("topic '%s' has an entry with key='%s' that this release cannot read: %s"
                    .formatted(LOG_TOPIC, key, exception.getMessage()));
        }
    }
}
