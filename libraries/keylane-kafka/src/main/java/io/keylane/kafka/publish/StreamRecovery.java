package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Finds how far a fenced stream is published, and ends its transactions that lack a marker.
 *
 * <p>A writer sees the markers of a transaction before it begins the next, so only the last one is in doubt. Its records are
 * aborted wherever the marker is missing. If they are not committed in all partitions, the stream continues before that transaction
 * and drops the records that a partition already has.
 *
 * <p>Compaction may remove an uncommitted progress record at any time, so it is committed again before a writer relies on it.
 */
final class StreamRecovery {
    private final TransactionSession session;
    private final TransactionCommitter committer;
    private final ProgressLog log;
    private final TopicCatalog catalog;
    private final Predicate<byte[]> isReplayable;
    private final RetryLoop retries;
    private final Map<TopicPartition, ProducerStates> states = new HashMap<>();
    private boolean hasAbortedOutput;

    StreamRecovery(
            TransactionSession session,
            TransactionCommitter committer,
            ProgressLog log,
            TopicCatalog catalog,
            Predicate<byte[]> isReplayable) {
        this.session = session;
        this.committer = committer;
        this.log = log;
        this.catalog = catalog;
        this.isReplayable = isReplayable;
        retries = session.beginOperation("read the progress of an output stream");
    }

    /** Returns the stream's state, without an undecided transaction. {@code topics} are those of the job's sinks. */
    StreamState recoverStream(List<String> topics, ProducerSettings settings) {
        lookUpStates(List.of(log.getPartition()));
        ProgressLog.Entry entry =
                log.findLastEntry(retries, getStates(log.getPartition()).endOffset());
        ProgressRecord record = ProgressRecord.decodeRecord(entry == null ? new byte[0] : entry.value());
        Map<String, Uuid> topicIds = lookUpTopics(topics, record);
        for (String name : topics) {
            if (!topicIds.containsKey(name)) {
                // The stream would forget its positions, which the topic's successor may need.
                throw new KafkaException("Kafka topic '%s' does not exist".formatted(name));
            }
        }
        try {
            return resolveStream(entry, record, topicIds, settings);
        } catch (ConnectorException exception) {
            // A topic that was recreated during the lookup also lacks the stream's records.
            topicIds.forEach(new ClusterAdmin(retries)::requireTopicId);
            throw exception;
        }
    }

    private StreamState resolveStream(
            ProgressLog.@Nullable Entry entry,
            ProgressRecord record,
            Map<String, Uuid> topicIds,
            ProducerSettings settings) {
        Set<TopicPartition> uncommitted = entry == null
                ? Set.of()
                : new TransactionAudit(retries, log.getPartition().topic(), entry, states)
                        .findUncommittedPartitions(record, topicIds, () -> isUnconfirmed(entry, record));
        hasAbortedOutput = !uncommitted.isEmpty();
        boolean hasSameProducer = entry != null && entry.producerId() == session.getProducer().producerId;

        List<ProgressRecord.Topic> resolvedTopics = new ArrayList<>();
        for (ProgressRecord.Topic topic : record.topics()) {
            // A deleted or recreated topic has none of the stream's records, unless Kafka took them by its name.
            Uuid currentId = topicIds.get(topic.name());
            if (currentId == null ? topic.positions().isEmpty() : currentId.equals(topic.id())) {
                resolvedTopics.add(resolveTopic(topic, uncommitted, hasSameProducer));
            } else if (currentId != null && topic.usesSequences()) {
                boolean hasRecords = hasProducerState(topic, record.producerId());
                if (hasRecords || (!record.isSealed() && catalog.mayHaveKafka40Broker())) {
                    resolvedTopics.add(resolveTopic(
                            moveToRecreatedTopic(topic, currentId, hasRecords), uncommitted, hasSameProducer));
                }
            }
        }
        byte[] progress = uncommitted.isEmpty() ? record.progress() : record.previousProgress();
        var resolved = new ProgressRecord(progress, progress, record.producerId(), record.isSealed(), resolvedTopics);
        var state = new StreamState(resolved, settings);
        state.selectOutputs(PartitionOutput::usesSequences)
                .forEach(output -> output.recoverConfirmedCount(retries, getStates(output.getPartition())));

        confirmTopicIds(topicIds);

        boolean isUncommitted =
                entry != null && !entry.isCommitted() && !record.topics().isEmpty();
        // Without a replacement, a commit marker of the entry would outlast the evidence of the aborts below.
        if (entry != null
                && (isUncommitted
                        ? !entry.isAborted() || hasCommittedOutput(record, uncommitted)
                        : !uncommitted.isEmpty())) {
            committer.storeReplacement(
                    entry, resolved, getStates(log.getPartition()).endOffset());
        }
        long producerId = session.getProducer().producerId;
        endOpenTransactions(entry);
        // A sealed stream is not written before its next committed record.
        if (isUncommitted && !record.isSealed()) {
            if (producerId != session.getProducer().producerId) {
                state.forgetTransactionEpochs();
            }
            committer.commitTransaction(state.createRecord(null, Map.of()), List.of());
        }
        return state;
    }

    /** Must follow all lookups, and precede each write. Lookups name a topic, so they may have read a successor that the view lacks. */
    private void confirmTopicIds(Map<String, Uuid> topicIds) {
        topicIds.forEach((name, topicId) -> new ClusterAdmin(retries)
                .confirmTopicId(
                        states.keySet().stream()
                                .filter(partition -> partition.topic().equals(name))
                                .toList(),
                        topicId));
    }

    /** Returns whether {@link #recoverStream} has found records of the last transaction that are not committed. */
    boolean hasAbortedOutput() {
        return hasAbortedOutput;
    }

    /** Returns whether neither this process nor the job knows that the writer has seen all markers of the transaction. */
    private boolean isUnconfirmed(ProgressLog.Entry entry, ProgressRecord record) {
        return !catalog.isTransactionConfirmed(
                        session.getTransactionalId(),
                        new ProducerIdAndEpoch(entry.producerId(), (short) entry.producerEpoch()))
                && record.previousProgress().length > 0
                && isReplayable.test(record.previousProgress());
    }

    private static boolean hasCommittedOutput(ProgressRecord record, Set<TopicPartition> uncommitted) {
        return record.topics().stream()
                        .flatMap(topic -> topic.positions().stream())
                        .filter(ProgressRecord.Position::isInTransaction)
                        .count()
                > uncommitted.size();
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

    /** A writer of version 1 did not wait for markers, so its committed records may be the only copy. They are never aborted. */
    private void endOpenTransactions(ProgressLog.@Nullable Entry entry) {
        long producerId = session.getProducer().producerId;
        boolean isVersion1 = entry != null && ProgressRecord.isVersion1(entry.value());
        List<TopicPartition> committed = new ArrayList<>();
        List<TopicPartition> aborted = new ArrayList<>();
        states.forEach((partition, partitionStates) -> {
            if (entry != null && partitionStates.findOpenEpoch(entry.producerId()) >= 0) {
                if (isVersion1 && (entry.producerId() != producerId || entry.marker() == null)) {
                    throw new ConnectorException(
                            ("Kafka omitted a transaction marker of producerId=%d in partition %s, which this job cannot write."
                                            + " Copy that transaction's records with a read_uncommitted consumer, then abort it with kafka-transactions.sh")
                                    .formatted(entry.producerId(), partition));
                } else if (entry.producerId() != producerId) {
                    new FormerProducer(entry.producerId(), retries, catalog).abortTransaction(partition);
                }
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

    private boolean hasProducerState(ProgressRecord.Topic topic, long producerId) {
        return states.entrySet().stream()
                .anyMatch(entry -> entry.getKey().topic().equals(topic.name())
                        && entry.getValue().findState(producerId) != null);
    }

    /**
     * Kafka 4.0 appends a batch to whichever topic has its name. The stream keeps its counts and sequences, so that it drops those records,
     * and Kafka refuses a batch that is still in flight. Without a search offset, a progress record precedes the first batch.
     */
    private ProgressRecord.Topic moveToRecreatedTopic(ProgressRecord.Topic topic, Uuid currentId, boolean hasRecords) {
        List<ProgressRecord.Position> positions = topic.positions().stream()
                .filter(position -> states.containsKey(new TopicPartition(topic.name(), position.partition())))
                .map(position -> new ProgressRecord.Position(
                        position.partition(),
                        position.recordCount(),
                        position.previousCount(),
                        position.confirmedCount(),
                        ProgressRecord.Position.NO_OFFSET,
                        /* searchOffset= */ hasRecords ? 0 : ProgressRecord.Position.NO_OFFSET,
                        position.transactionEpoch()))
                .toList();
        return new ProgressRecord.Topic(
                topic.name(), currentId, true, topic.partitionCount(), positions, topic.isFormer());
    }

    private static ProgressRecord.Topic resolveTopic(
            ProgressRecord.Topic topic, Set<TopicPartition> uncommitted, boolean hasSameProducer) {
        List<ProgressRecord.Position> positions = new ArrayList<>();
        for (ProgressRecord.Position position : topic.positions()) {
            long recordCount = uncommitted.isEmpty() ? position.recordCount() : position.previousCount();
            boolean isCommitted = position.isInTransaction()
                    && !uncommitted.contains(new TopicPartition(topic.name(), position.partition()));
            long confirmedOffset = isCommitted ? position.searchOffset() : position.confirmedOffset();
            positions.add(new ProgressRecord.Position(
                    position.partition(),
                    recordCount,
                    recordCount,
                    isCommitted ? position.recordCount() : position.confirmedCount(),
                    hasSameProducer || topic.usesSequences() ? confirmedOffset : ProgressRecord.Position.NO_OFFSET,
                    position.searchOffset(),
                    hasSameProducer ? position.transactionEpoch() : -1));
        }
        return new ProgressRecord.Topic(
                topic.name(), topic.id(), topic.usesSequences(), topic.partitionCount(), positions, topic.isFormer());
    }

    private void lookUpStates(List<TopicPartition> partitions) {
        states.putAll(ProducerStates.lookUpStates(retries, partitions, catalog::getMinInSyncReplicas));
    }

    private ProducerStates getStates(TopicPartition partition) {
        return Objects.requireNonNull(states.get(partition), () -> "The metadata lacks partition " + partition);
    }
}
