package io.keylane.kafka.publish;

import io.keylane.api.connector.StreamSnapshot;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClientPool;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One output stream, and what its writer shares with the rest of the process.
 *
 * @param topics those of the job's sinks
 */
public record StreamConfig(
        String transactionalId,
        String progressTopic,
        List<String> topics,
        boolean allowsUnsafeTopics,
        ClientPool clients,
        TopicCatalog catalog,
        ProducerSettings settings) {
    private static final long SEARCHED_OFFSET_COUNT = 4096;

    /** Reads the stream's last progress record without fencing its writer. Returns null if there is none. */
    public @Nullable StreamSnapshot inspectStream() {
        try (BrokerClient client = clients.openClient()) {
            client.watchTopic(progressTopic);
            var retries = new RetryLoop(client, "read the progress of an output stream", settings.maxBlockMillis());
            var log = new ProgressLog(progressTopic, transactionalId);
            ProgressLog.Entry entry = log.findLastEntry(retries, lookUpEndOffset(retries, log));
            if (entry == null || entry.value().length == 0) {
                return null;
            }
            ProgressRecord record = ProgressRecord.decodeRecord(entry.value());
            return new StreamSnapshot(record.progress(), !record.isSealed(), findOverlap(retries, entry, record));
        }
    }

    /** Returns whether any of {@code topics} has ever had a record. */
    public boolean hasWrittenTopic() {
        try (BrokerClient client = clients.openClient()) {
            var retries = new RetryLoop(client, "read the end offsets of the output topics", settings.maxBlockMillis());
            return OffsetQuery.listLowerBounds(retries, listPartitions(retries), OffsetQuery.Target.HIGH_WATERMARK)
                    .values()
                    .stream()
                    .anyMatch(endOffset -> endOffset > 0);
        }
    }

    /** Returns an offset that follows all acknowledged records of the progress partition. */
    long lookUpEndOffset(RetryLoop retries, ProgressLog log) {
        var states = ProducerStates.lookUpStates(retries, List.of(log.getPartition()), catalog::getMinInSyncReplicas);
        return Objects.requireNonNull(states.get(log.getPartition())).endOffset();
    }

    /** Returns the settings of the output topics, after it has checked the durability of them and of the progress topic. */
    List<TopicSettings> readCheckedSettings(BrokerClient client) {
        var retries = new RetryLoop(client, "read the settings of the output topics", settings.maxBlockMillis());
        catalog.getRecentSettings(new ClusterAdmin(retries), client.getView(), progressTopic)
                .checkDurability(allowsUnsafeTopics);
        return topics.stream()
                .map(topic -> catalog.getRecentSettings(ClusterAdmin.forOutputTopics(retries), client.getView(), topic)
                        .checkDurability(allowsUnsafeTopics))
                .map(catalog::restrictSequences)
                .toList();
    }

    /** Version 1 does not name its topics, so only the state or the batches of its producer show them. */
    private StreamSnapshot.Overlap findOverlap(RetryLoop retries, ProgressLog.Entry entry, ProgressRecord record) {
        if (!ProgressRecord.isVersion1(entry.value())) {
            // A job also writes to a topic that was recreated.
            List<ProgressRecord.Topic> sharedTopics = record.topics().stream()
                    .filter(written -> topics.contains(written.name()))
                    .toList();
            if (sharedTopics.isEmpty()) {
                return StreamSnapshot.Overlap.NONE;
            }
            return sharedTopics.stream().allMatch(ProgressRecord.Topic::isFormer)
                    ? StreamSnapshot.Overlap.FORMER
                    : StreamSnapshot.Overlap.SHARED;
        }
        var states = ProducerStates.lookUpStates(retries, listPartitions(retries), catalog::getMinInSyncReplicas);
        if (states.values().stream().anyMatch(found -> found.findState(entry.producerId()) != null)) {
            return StreamSnapshot.Overlap.SHARED;
        }
        var overlap = StreamSnapshot.Overlap.NONE;
        for (var found : states.entrySet()) {
            var partitionOverlap =
                    searchPartition(retries, found.getKey(), found.getValue().endOffset(), entry);
            if (partitionOverlap == StreamSnapshot.Overlap.SHARED) {
                return partitionOverlap;
            } else if (partitionOverlap == StreamSnapshot.Overlap.UNKNOWN) {
                overlap = partitionOverlap;
            }
        }
        return overlap == StreamSnapshot.Overlap.NONE
                        && !ProducerStates.isKnownInOtherTopic(retries, entry.producerId(), progressTopic)
                ? StreamSnapshot.Overlap.NO_OUTPUT
                : overlap;
    }

    private List<TopicPartition> listPartitions(RetryLoop retries) {
        List<TopicPartition> partitions = new ArrayList<>();
        for (String name : topics) {
            ClusterView.Topic topic = new ClusterAdmin(retries).describeTopic(name);
            IntStream.range(0, topic.partitions().size())
                    .forEach(index -> partitions.add(new TopicPartition(name, index)));
        }
        return partitions;
    }

    /** Searches the last offsets that {@code partition} had when the transaction of {@code entry} ended. */
    private StreamSnapshot.Overlap searchPartition(
            RetryLoop retries, TopicPartition partition, long endOffset, ProgressLog.Entry entry) {
        long laterOffset = endOffset == 0
                ? 0
                : LogScanner.findOffset(retries, partition, entry.timestamp() + settings.transactionTimeoutMillis());
        long searchEnd = laterOffset < 0 ? endOffset : Math.min(laterOffset, endOffset);
        long searchStart = Math.max(0, searchEnd - SEARCHED_OFFSET_COUNT);
        var history = new ProducerHistory(retries, partition, entry.producerId(), searchEnd);
        if (!history.listMarkers(searchStart, 0, 0).isEmpty()) {
            return StreamSnapshot.Overlap.SHARED;
        }
        return searchStart == 0 && history.hasOnlyOtherProducers(0)
                ? StreamSnapshot.Overlap.NONE
                : StreamSnapshot.Overlap.UNKNOWN;
    }
}
