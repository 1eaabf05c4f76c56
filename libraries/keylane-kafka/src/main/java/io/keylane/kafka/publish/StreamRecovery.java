package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.jspecify.annotations.Nullable;

/**
 * Finds how far a fenced stream is published, and ends its transactions that lack a marker.
 *
 * <p>A writer sees the markers of a transaction before it begins the next, so only the last one is in doubt. Its records are
 * aborted wherever the marker is missing. If they are not committed in all partitions, the stream continues before that transaction
 * and drops the records that a partition already has.
 */
final class StreamRecovery {
    private final TransactionSession session;
    private final ProgressLog log;
    private final TopicCatalog catalog;
    private final RetryLoop retries;
    private final Map<TopicPartition, ProducerStates> states = new HashMap<>();

    StreamRecovery(TransactionSession session, ProgressLog log, TopicCatalog catalog) {
        this.session = session;
        this.log = log;
        this.catalog = catalog;
        retries = session.beginOperation("read the progress of an output stream");
    }

    /** Returns the stream's state, without an undecided transaction. {@code topics} are those of the job's sinks. */
    StreamState recoverStream(List<String> topics, ProducerSettings settings) {
        lookUpStates(List.of(log.getPartition()));
        ProgressLog.Entry entry =
                log.findLastEntry(retries, getStates(log.getPartition()).endOffset());
        ProgressRecord record = ProgressRecord.decodeRecord(entry == null ? new byte[0] : entry.value());
        Map<String, Uuid> topicIds = lookUpTopics(topics, record);

        Set<TopicPartition> uncommitted = new HashSet<>();
        for (ProgressRecord.Topic topic : record.topics()) {
            if (entry != null && !topic.usesSequences() && topic.id().equals(topicIds.get(topic.name()))) {
                for (ProgressRecord.Position position : topic.positions()) {
                    var partition = new TopicPartition(topic.name(), position.partition());
                    if (!checkTransactions(entry, partition, position)) {
                        uncommitted.add(partition);
                    }
                }
            }
        }
        boolean hasSameProducer = entry != null && entry.producerId() == session.getProducer().producerId;
        endOpenTransactions(entry);

        List<ProgressRecord.Topic> resolvedTopics = new ArrayList<>();
        for (ProgressRecord.Topic topic : record.topics()) {
            // A deleted or recreated topic has none of the stream's records.
            Uuid currentId = topicIds.get(topic.name());
            if (currentId == null ? topic.positions().isEmpty() : currentId.equals(topic.id())) {
                resolvedTopics.add(resolveTopic(topic, uncommitted, hasSameProducer));
            }
        }
        byte[] progress = uncommitted.isEmpty() ? record.progress() : record.previousProgress();
        var state = new StreamState(
                new ProgressRecord(progress, progress, record.producerId(), record.isSealed(), resolvedTopics),
                settings);
        state.selectOutputs(PartitionOutput::usesSequences)
                .forEach(output -> output.checkConfirmedRecords(getStates(output.getPartition())));
        return state;
    }

    /** Looks up all partitions that the stream may have written, and returns the current ids of their topics. */
    private Map<String, Uuid> lookUpTopics(List<String> topics, ProgressRecord record) {
        Map<String, Predicate<ClusterView.Topic>> expectations = new HashMap<>();
        topics.forEach(name -> expectations.put(name, any -> true));
        for (ProgressRecord.Topic topic : record.topics()) {
            if (!topic.positions().isEmpty()) {
                int lastPartition =
                        topic.positions().get(topic.positions().size() - 1).partition();
                expectations.put(
                        topic.name(),
                        current -> current.id().equals(topic.id())
                                && current.partitions().size() > lastPartition);
            }
        }
        Map<String, Uuid> topicIds = new HashMap<>();
        List<TopicPartition> partitions = new ArrayList<>();
        expectations.forEach((name, isExpected) -> {
            ClusterView.Topic topic = new ClusterAdmin(retries).findTopic(name, isExpected);
            if (topic != null) {
                topicIds.put(name, topic.id());
                IntStream.range(0, topic.partitions().size())
                        .forEach(index -> partitions.add(new TopicPartition(name, index)));
            }
        });
        lookUpStates(partitions);
        return topicIds;
    }

    /**
     * Returns false if the transaction of {@code entry} has records for the partition that are not committed there.
     *
     * @throws ConnectorException if Kafka has lost an earlier transaction, or the progress record of a later one
     */
    private boolean checkTransactions(
            ProgressLog.Entry entry, TopicPartition partition, ProgressRecord.Position position) {
        ProducerStates partitionStates = getStates(partition);
        var state = partitionStates.findState(entry.producerId());
        if (state == null
                ? position.confirmedCount() > 0 && partitionStates.endOffset() < position.searchOffset()
                : state.producerEpoch() <= position.transactionEpoch()) {
            throw PartitionOutput.createLossException(partition);
        }
        int markerEpoch = entry.producerEpoch() + 1;
        if (state == null && (entry.isCommitted() || !position.isInTransaction())) {
            // The state has expired, unless the log ends before the transaction.
            return !position.isInTransaction() || partitionStates.endOffset() > position.searchOffset();
        } else if (state != null && state.producerEpoch() <= markerEpoch && !position.isInTransaction()) {
            return true;
        } else if (state != null && state.producerEpoch() < markerEpoch) {
            return false;
        } else if (state != null && state.producerEpoch() == markerEpoch && entry.isCommitted()) {
            return true;
        }
        return scanOutcome(
                        entry, partition, position.searchOffset(), state == null ? markerEpoch : state.producerEpoch())
                || !position.isInTransaction();
    }

    /** Reads the producer's batches up to its marker of {@code lastEpoch}, and returns whether those of {@code entry} are committed. */
    private boolean scanOutcome(ProgressLog.Entry entry, TopicPartition partition, long startOffset, int lastEpoch) {
        List<ProgressLog.Marker> markers = new ArrayList<>();
        LogScanner.scanBatches(
                retries, partition, startOffset, getStates(partition).endOffset(), batch -> {
                    if (batch.producerId() != entry.producerId()
                            || !batch.isControlBatch()
                            || batch.producerEpoch() <= entry.producerEpoch()) {
                        return true;
                    }
                    markers.add(new ProgressLog.Marker(
                            batch.producerEpoch(), LogScanner.isMarker(batch, ControlRecordType.COMMIT)));
                    return batch.producerEpoch() < lastEpoch;
                });
        if (markers.stream()
                .anyMatch(marker -> marker.isCommit() && marker.producerEpoch() > entry.producerEpoch() + 1)) {
            throw new ConnectorException(
                    "Kafka has lost the last records of progress topic '%s': partition %s has later output. %s"
                            .formatted(log.getPartition().topic(), partition, StreamWriter.LOST_OUTPUT_REMEDY));
        }
        return markers.isEmpty() ? entry.isCommitted() : markers.get(0).isCommit();
    }

    /** A writer of version 1 did not wait for markers, so its committed records may be the only copy. They are never aborted. */
    private void endOpenTransactions(ProgressLog.@Nullable Entry entry) {
        long producerId = session.getProducer().producerId;
        boolean isVersion1 = entry != null && ProgressRecord.isVersion1(entry.value());
        List<TopicPartition> committed = new ArrayList<>();
        List<TopicPartition> aborted = new ArrayList<>();
        states.forEach((partition, partitionStates) -> {
            if (entry != null
                    && partitionStates.findOpenEpoch(entry.producerId()) >= 0
                    && (entry.producerId() != producerId || (isVersion1 && entry.marker() == null))) {
                throw new ConnectorException(
                        ("Kafka omitted a transaction marker of producerId=%d in partition %s, which this job cannot write."
                                        + " Copy that transaction's records with a read_uncommitted consumer, then abort it with kafka-transactions.sh")
                                .formatted(entry.producerId(), partition));
            }
            int openEpoch = partitionStates.findOpenEpoch(producerId);
            if (openEpoch >= 0) {
                boolean isCommitted = entry != null
                        && isVersion1
                        && entry.producerId() == producerId
                        && openEpoch <= entry.producerEpoch();
                (isCommitted ? committed : aborted).add(partition);
            }
        });
        session.writeMarkers(committed, true, catalog);
        session.writeMarkers(aborted, false, catalog);
    }

    private static ProgressRecord.Topic resolveTopic(
            ProgressRecord.Topic topic, Set<TopicPartition> uncommitted, boolean hasSameProducer) {
        List<ProgressRecord.Position> positions = new ArrayList<>();
        for (ProgressRecord.Position position : topic.positions()) {
            long recordCount = uncommitted.isEmpty() ? position.recordCount() : position.previousCount();
            boolean isCommitted = position.isInTransaction()
                    && !uncommitted.contains(new TopicPartition(topic.name(), position.partition()));
            positions.add(new ProgressRecord.Position(
                    position.partition(),
                    recordCount,
                    recordCount,
                    isCommitted ? position.recordCount() : position.confirmedCount(),
                    position.searchOffset(),
                    hasSameProducer ? position.transactionEpoch() : -1));
        }
        return new ProgressRecord.Topic(topic.name(), topic.id(), topic.usesSequences(), positions);
    }

    private void lookUpStates(List<TopicPartition> partitions) {
        states.putAll(ProducerStates.lookUpStates(retries, partitions, catalog::getMinInSyncReplicas));
    }

    private ProducerStates getStates(TopicPartition partition) {
        return Objects.requireNonNull(states.get(partition), () -> "The metadata lacks partition " + partition);
    }
}
