package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Decides in which output partitions the transaction of a stream's last progress record has committed, and detects lost writes.
 * Each partition's log decides for itself. Only where retention, compaction or the topic's deletion has removed that evidence do
 * the transaction's other markers decide.
 *
 * @param states has all partitions of the stream's existing topics
 */
record TransactionAudit(
        RetryLoop retries, String progressTopic, ProgressLog.Entry entry, Map<TopicPartition, ProducerStates> states) {
    /**
     * Returns the partitions whose records of the transaction must be published again.
     *
     * @param topicIds the current ids of the existing topics
     * @param isUnconfirmed whether a deleted partition may have missed its marker: Kafka commits a transaction all the same
     * @throws ConnectorException if Kafka has lost writes or split the transaction, or no marker shows the outcome
     */
    Set<TopicPartition> findUncommittedPartitions(
            ProgressRecord record, Map<String, Uuid> topicIds, BooleanSupplier isUnconfirmed) {
        Set<TopicPartition> uncommitted = new HashSet<>();
        Map<TopicPartition, Long> deletedCounts = new HashMap<>();
        Map<TopicPartition, Long> undecidedOffsets = new HashMap<>();
        boolean hasCommitMarker = entry.isCommitted();
        for (ProgressRecord.Topic topic : record.topics()) {
            if (topic.usesSequences()) {
                continue;
            }
            boolean isDeleted = !topic.id().equals(topicIds.get(topic.name()));
            if (!isDeleted) {
                checkUnlistedPartitions(topic);
            }
            for (ProgressRecord.Position position : topic.positions()) {
                var partition = new TopicPartition(topic.name(), position.partition());
                if (!isDeleted) {
                    checkLostWrites(partition, position);
                }
                if (position.isInTransaction() && isDeleted) {
                    deletedCounts.put(partition, position.recordCount() - position.confirmedCount());
                } else if (position.isInTransaction()) {
                    switch (findOutcome(partition, position)) {
                        case COMMITTED -> hasCommitMarker = true;
                        case UNCOMMITTED -> uncommitted.add(partition);
                        case UNKNOWN -> undecidedOffsets.put(partition, position.searchOffset());
                    }
                }
            }
        }
        for (var undecided : undecidedOffsets.entrySet()) {
            // Contradicting markers prove as little as none.
            if (hasCommitMarker == entry.isAborted()) {
                throw openHistory(undecided.getKey()).createDeletionException(undecided.getValue());
            }
        }
        if (!hasCommitMarker) {
            uncommitted.addAll(undecidedOffsets.keySet());
        }
        if (!deletedCounts.isEmpty()
                && (!hasCommitMarker || (isUnconfirmed.getAsBoolean() && !hasRecordsInSuccessors(deletedCounts)))) {
            uncommitted.addAll(deletedCounts.keySet());
        }
        return uncommitted;
    }

    /**
     * Kafka 4.0 appends a batch to whichever topic has its name.
     *
     * @param expectedCounts the transaction's records by deleted partition
     * @throws ConnectorException if the recreated topics have only a part of them
     */
    private boolean hasRecordsInSuccessors(Map<TopicPartition, Long> expectedCounts) {
        long expectedCount = 0;
        long foundCount = 0;
        for (var expected : expectedCounts.entrySet()) {
            TopicPartition partition = expected.getKey();
            expectedCount += expected.getValue();
            if (states.containsKey(partition) && getStates(partition).findState(entry.producerId()) != null) {
                foundCount += openHistory(partition).countRecords(entry.producerEpoch());
            }
        }
        if (foundCount > 0 && foundCount < expectedCount) {
            throw new ConnectorException(
                    ("Kafka has split a transaction between deleted and recreated topics: partitions %s have %d of its %d records."
                                    + " Delete and create those topics again, and restart a worker to publish all of them")
                            .formatted(expectedCounts.keySet(), foundCount, expectedCount));
        }
        return foundCount > 0;
    }

    private ProducerHistory.Outcome findOutcome(TopicPartition partition, ProgressRecord.Position position) {
        ProducerHistory history = openHistory(partition);
        if (getStates(partition).findOpenEpoch(entry.producerId()) == entry.producerEpoch()) {
            return ProducerHistory.Outcome.UNCOMMITTED;
        } else if (hasMarkerOfEntry(partition)) {
            return ProducerHistory.Outcome.COMMITTED;
        } else if (getStates(partition).findState(entry.producerId()) == null && entry.isCommitted()) {
            // The state has expired, so a search for the marker might read the whole log.
            return history.hasOnlyOtherProducers(position.searchOffset())
                    ? ProducerHistory.Outcome.UNCOMMITTED
                    : ProducerHistory.Outcome.COMMITTED;
        }
        return history.findOutcome(position.searchOffset(), entry.producerEpoch());
    }

    /** Returns whether one coordinator has written the entry's commit marker and the partition's last. Two may disagree (KAFKA-21349). */
    private boolean hasMarkerOfEntry(TopicPartition partition) {
        var state = getStates(partition).findState(entry.producerId());
        return state != null
                && entry.isCommitted()
                && new TransactionMarker(state.producerEpoch(), state.coordinatorEpoch(), TransactionMarker.Type.COMMIT)
                        .equals(entry.marker());
    }

    /** @throws ConnectorException if Kafka has lost an earlier transaction, or the progress record of a later one */
    private void checkLostWrites(TopicPartition partition, ProgressRecord.Position position) {
        ProducerHistory history = openHistory(partition);
        var state = getStates(partition).findState(entry.producerId());
        if (state == null
                ? position.confirmedOffset() >= 0 && history.hasOnlyOtherProducers(position.confirmedOffset())
                : state.producerEpoch() <= position.transactionEpoch()
                        && !history.wasCompacted(state, position.confirmedOffset())) {
            throw PartitionOutput.createLossException(partition);
        }
        if (state == null) {
            if (position.isInTransaction() && !entry.isCommitted()) {
                requireNoLaterCommit(partition, position.searchOffset(), entry.producerEpoch() + 1);
            }
        } else if (state.producerEpoch() > entry.producerEpoch() + 1 && !hasMarkerOfEntry(partition)) {
            requireNoLaterCommit(partition, position.searchOffset(), state.producerEpoch());
        }
    }

    /** Looks for later transactions in the partitions of {@code topic} that the stream had not written at the entry. */
    private void checkUnlistedPartitions(ProgressRecord.Topic topic) {
        Set<Integer> listed = topic.positions().stream()
                .map(ProgressRecord.Position::partition)
                .collect(Collectors.toSet());
        states.forEach((partition, partitionStates) -> {
            var state = partition.topic().equals(topic.name()) && !listed.contains(partition.partition())
                    ? partitionStates.findState(entry.producerId())
                    : null;
            if (state != null && state.producerEpoch() > entry.producerEpoch() + 1) {
                long startOffset =
                        LogScanner.findOffset(retries, partition, Math.min(entry.timestamp(), state.lastTimestamp()));
                if (startOffset >= 0) {
                    requireNoLaterCommit(partition, startOffset, state.producerEpoch());
                }
            }
        });
    }

    /** Reads the markers through {@code lastEpoch}. */
    private void requireNoLaterCommit(TopicPartition partition, long startOffset, int lastEpoch) {
        List<TransactionMarker> markers =
                openHistory(partition).listMarkers(startOffset, entry.producerEpoch() + 1, lastEpoch);
        if (markers.stream()
                .anyMatch(marker -> marker.isCommit() && marker.producerEpoch() > entry.producerEpoch() + 1)) {
            throw new ConnectorException(
                    "Kafka has lost the last records of progress topic '%s': partition %s has later output. %s"
                            .formatted(progressTopic, partition, StreamWriter.LOST_OUTPUT_REMEDY));
        }
    }

    private ProducerHistory openHistory(TopicPartition partition) {
        return new ProducerHistory(
                retries, partition, entry.producerId(), getStates(partition).endOffset());
    }

    private ProducerStates getStates(TopicPartition partition) {
        return Objects.requireNonNull(states.get(partition), () -> "The metadata lacks partition " + partition);
    }
}
