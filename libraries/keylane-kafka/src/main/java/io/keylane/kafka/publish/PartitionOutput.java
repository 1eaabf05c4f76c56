package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * One stream's position in one partition. Records are numbered from 0, and a record's sequence follows from its number, so
 * that all writers of a producer id give it the same one.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Only an {@code acks=all} response or a lookup raises {@code confirmedCount}.
 *   <li>A record stays in the buffer until it is confirmed, because a leader that has acknowledged it alone may lose it.
 *   <li>A batch is built or repeated only under a valid position: one from a recent lookup, with no error since. A broker without state for
 *       the producer would append any sequence.
 *   <li>The first batch under each position has {@code acks=all} and is alone in flight, so any later leader has state and refuses a gap.
 *   <li>A lookup is applied only while no batch is in flight.
 * </ul>
 */
final class PartitionOutput {
    private static final long POSITION_VALIDITY_MILLIS = 60_000;

    /** Fewer than 2^31 sequences may pass while the broker can still accept a delayed batch, which is six such intervals. */
    private static final long MAX_RECORDS_PER_INTERVAL = 1L << 28;

    private static final long INVALID_POSITION = 0;

    /** After this time without a confirmation, publications wait for one, so that a stalled follower causes backpressure. */
    private static final long MAX_UNCONFIRMED_MILLIS = 2000;

    private final TopicPartition partition;
    private final Uuid topicId;
    private final boolean usesSequences;
    private final PartitionBuffer buffer;
    private ProducerIdAndEpoch producer;
    private long recordCount;
    private long previousCount;

    /** Exceeds {@code recordCount} while a takeover is given records that a former writer has published. */
    private long confirmedCount;

    /** Includes the records in flight. */
    private long sentCount;

    private int inFlightBatchCount;

    /** The last unconfirmed batch that the leader has acknowledged under the current position. */
    private @Nullable SentBatch acknowledgedBatch;

    /** When the first batch after the last confirmation was sent, or 0. */
    private long unconfirmedEpochMillis;

    /** The number of the record with sequence 0. */
    private long sequenceBase;

    private long confirmedOffset;
    private long searchOffset;
    private int transactionEpoch;
    private long lookupEpochMillis = INVALID_POSITION;
    private boolean hasReplicatedBatch;

    /** A broker refuses a transaction's first batch until the previous transaction has ended, so that batch is alone in flight too. */
    private boolean awaitsFirstBatch;

    private int leaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
    private long intervalEpochMillis;
    private long intervalRecordCount;

    /** {@code producerId} is -1 for a partition that transactions write. */
    PartitionOutput(
            String topic, Uuid topicId, long producerId, ProgressRecord.Position position, ProducerSettings settings) {
        this.topicId = topicId;
        partition = new TopicPartition(topic, position.partition());
        usesSequences = producerId != RecordBatch.NO_PRODUCER_ID;
        buffer = new PartitionBuffer(settings);
        // A higher epoch would start at sequence 0 again, and so would not refuse what a former writer adds meanwhile.
        producer = new ProducerIdAndEpoch(producerId, (short) 0);
        recordCount = position.recordCount();
        previousCount = position.previousCount();
        confirmedCount = position.confirmedCount();
        sentCount = confirmedCount;
        confirmedOffset = position.confirmedOffset();
        searchOffset = position.searchOffset();
        transactionEpoch = position.transactionEpoch();
    }

    static ConnectorException createLossException(TopicPartition partition) {
        return new ConnectorException(
                ("Kafka has lost output that it had acknowledged in partition %s, as after a power loss"
                                + " of an unreplicated broker or an unclean election. %s")
                        .formatted(partition, StreamWriter.LOST_OUTPUT_REMEDY));
    }

    static List<TopicPartition> listPartitions(List<PartitionOutput> outputs) {
        return outputs.stream().map(PartitionOutput::getPartition).toList();
    }

    TopicPartition getPartition() {
        return partition;
    }

    Uuid getTopicId() {
        return topicId;
    }

    boolean usesSequences() {
        return usesSequences;
    }

    /** {@code highWatermark} must have been read before any unconfirmed record was sent. */
    ProgressRecord.Position getPosition(boolean includesPublication, long highWatermark) {
        return new ProgressRecord.Position(
                partition.partition(),
                includesPublication ? recordCount : previousCount,
                previousCount,
                confirmedCount,
                confirmedOffset,
                Math.max(searchOffset, highWatermark),
                transactionEpoch);
    }

    boolean hasSearchOffset() {
        return searchOffset != ProgressRecord.Position.NO_OFFSET;
    }

    void advanceSearchOffset(long highWatermark) {
        searchOffset = Math.max(searchOffset, highWatermark);
    }

    /** Drops a record that is already confirmed. */
    void appendRecord(OutputRecord record) {
        if (recordCount++ >= confirmedCount) {
            buffer.appendRecord(record);
        }
    }

    boolean hasUnconfirmedRecords() {
        return confirmedCount < recordCount;
    }

    /** Includes the confirmed records. It falls when the position becomes invalid. */
    long getAcknowledgedCount() {
        return acknowledgedBatch == null ? confirmedCount : acknowledgedBatch.endCount();
    }

    boolean hasUnacknowledgedRecords() {
        return getAcknowledgedCount() < recordCount;
    }

    int getUnconfirmedBytes() {
        return buffer.getRetainedBytes();
    }

    /** Returns the batch whose repetition would confirm all acknowledged records, or null. */
    @Nullable
    SentBatch findRepeatableBatch(long epochMillis) {
        return hasValidPosition(epochMillis) ? acknowledgedBatch : null;
    }

    boolean isAheadOfRecords() {
        return confirmedCount > recordCount;
    }

    void beginTransaction(ProducerIdAndEpoch transactionProducer) {
        producer = transactionProducer;
        sequenceBase = confirmedCount;
        awaitsFirstBatch = true;
    }

    /** The epochs of a transactional id start again when it gets another producer id. */
    void forgetTransactionEpoch() {
        transactionEpoch = -1;
        confirmedOffset = ProgressRecord.Position.NO_OFFSET;
        hasReplicatedBatch = false;
    }

    void endTransaction() {
        transactionEpoch = producer.epoch;
    }

    long getRecordCount() {
        return recordCount;
    }

    long getConfirmedCount() {
        return confirmedCount;
    }

    /** A publication after which this partition had {@code count} records is visible in all its partitions. */
    void endPublication(long count) {
        previousCount = count;
    }

    boolean isInPublication() {
        return recordCount > previousCount;
    }

    boolean hasValidPosition(long epochMillis) {
        return epochMillis >= lookupEpochMillis && epochMillis - lookupEpochMillis <= POSITION_VALIDITY_MILLIS;
    }

    /** Saves the lookup of a partition to which no writer had sent a record at {@code epochMillis}. */
    void assumeInitialPosition(long epochMillis) {
        if (sentCount == 0) {
            lookupEpochMillis = epochMillis;
        }
    }

    /** A new or restarted leader may lack confirmed records, which only a lookup shows. */
    void observeLeader(ClusterView view) {
        ClusterView.Topic topic = view.topics().get(partition.topic());
        // Kafka 4.0 identifies a batch's topic by name, so it would accept the batch for a recreated one.
        if (view.responsiveBrokers().isEmpty() || (topic != null && !topic.id().equals(topicId))) {
            invalidatePosition();
        }
        ClusterView.Partition replicas = view.findPartition(partition);
        if (replicas != null && replicas.leaderEpoch() != leaderEpoch) {
            if (leaderEpoch != RecordBatch.NO_PARTITION_LEADER_EPOCH) {
                invalidatePosition();
            }
            leaderEpoch = replicas.leaderEpoch();
        }
    }

    void invalidatePosition() {
        lookupEpochMillis = INVALID_POSITION;
        acknowledgedBatch = null;
    }

    /** Continues after the records that a lookup has found, which began at {@code epochMillis}. */
    void applyLookup(RetryLoop retries, ProducerStates states, long epochMillis) {
        checkConfirmedRecords(retries, states);
        int lastSequence = findLastSequence(states);
        if (lastSequence == RecordBatch.NO_SEQUENCE && usesSequences) {
            // The state may have expired, so only the log shows whether unconfirmed records were published.
            lastSequence = openHistory(retries, states).findLastSequence(searchOffset);
        }
        confirmSequence(lastSequence);
        // With sequences, another writer may have appended between the state and endOffset.
        if (!usesSequences) {
            searchOffset = states.endOffset();
        }

        lookupEpochMillis = epochMillis;
        hasReplicatedBatch = false;
    }

    /** Adopts what former writers have published, so that output beyond the last checkpoint is noticed even if no record follows. */
    void recoverConfirmedCount(RetryLoop retries, ProducerStates states) {
        checkConfirmedRecords(retries, states);
        confirmSequence(findLastSequence(states));
    }

    /** @throws ConnectorException if the partition lacks records that were confirmed */
    private void checkConfirmedRecords(RetryLoop retries, ProducerStates states) {
        var state = states.findState(producer.producerId);
        boolean isLost;
        if (state == null) {
            isLost = confirmedOffset >= 0 && openHistory(retries, states).hasOnlyOtherProducers(confirmedOffset);
        } else if (state.producerEpoch() == producer.epoch && state.lastSequence() != RecordBatch.NO_SEQUENCE) {
            isLost = toRecordCount(state.lastSequence()) < confirmedCount;
        } else {
            // A transaction's marker has the epoch after that of its records.
            isLost = !usesSequences
                    && (state.producerEpoch() <= transactionEpoch
                            || (state.producerEpoch() <= producer.epoch && confirmedCount > sequenceBase));
        }
        if (isLost && (state == null || !openHistory(retries, states).wasCompacted(state, confirmedOffset))) {
            throw createLossException(partition);
        }
        searchOffset = Math.min(searchOffset, states.endOffset());
    }

    /** Returns the offset after the last confirmed record, or a later one. */
    long getSearchOffset() {
        return searchOffset;
    }

    private boolean isRateLimited(long epochMillis) {
        if (Math.abs(epochMillis - intervalEpochMillis) > POSITION_VALIDITY_MILLIS) {
            intervalEpochMillis = epochMillis;
            intervalRecordCount = 0;
        }
        return intervalRecordCount >= MAX_RECORDS_PER_INTERVAL;
    }

    /** {@code epochMillis} must be the clock reading with which {@link #hasValidPosition} held. */
    PartitionBuffer.Batch buildBatch(long epochMillis) {
        return buffer.buildBatch(
                producer, !usesSequences, (int) ((sentCount - sequenceBase) & Integer.MAX_VALUE), epochMillis);
    }

    boolean hasBatchInFlight() {
        return inFlightBatchCount > 0;
    }

    boolean canSendBatch(long epochMillis) {
        return buffer.getUnsentBytes() > 0
                && hasValidPosition(epochMillis)
                && ((hasReplicatedBatch && !awaitsFirstBatch) || !hasBatchInFlight())
                && !isRateLimited(epochMillis);
    }

    boolean hasFullBatch() {
        return buffer.hasFullBatch();
    }

    /** Returns whether {@code batch}, which was built last, needs {@code acks=all}. */
    boolean beginBatch(PartitionBuffer.Batch batch, boolean defersConfirmation, long epochMillis) {
        buffer.advanceBatch(batch);
        inFlightBatchCount++;
        sentCount += batch.recordCount();
        intervalRecordCount += batch.recordCount();
        unconfirmedEpochMillis = unconfirmedEpochMillis == 0 ? epochMillis : unconfirmedEpochMillis;
        boolean isDeferred = defersConfirmation && epochMillis - unconfirmedEpochMillis < MAX_UNCONFIRMED_MILLIS;
        return !hasReplicatedBatch || (buffer.getUnsentBytes() == 0 && !isDeferred);
    }

    long getSentCount() {
        return sentCount;
    }

    void endBatch(boolean isAcknowledged) {
        inFlightBatchCount--;
        awaitsFirstBatch = false;
        if (!isAcknowledged) {
            invalidatePosition();
        }
    }

    boolean splitBatch(PartitionBuffer.Batch batch) {
        return buffer.splitBatch(batch);
    }

    /** After an earlier batch has failed, only a lookup counts. */
    void acknowledgeBatch(SentBatch sent, boolean isReplicated, long baseOffset) {
        if (lookupEpochMillis != INVALID_POSITION) {
            acknowledgedBatch = sent;
            if (isReplicated) {
                hasReplicatedBatch = true;
                confirmBatch(sent, baseOffset);
            }
        }
    }

    /** The in-sync replicas have {@code sent}. It has no effect if those records are to be sent again. */
    void confirmBatch(SentBatch sent, long baseOffset) {
        if (sent.endCount() > confirmedCount && sent.endCount() <= getAcknowledgedCount()) {
            acknowledgedBatch = sent.endCount() < getAcknowledgedCount() ? acknowledgedBatch : null;
            unconfirmedEpochMillis = 0;
            confirmedOffset = baseOffset;
            searchOffset = baseOffset + sent.batch().recordCount();
            confirmedCount = sent.endCount();
            buffer.removeThrough(sent.batch());
        }
    }

    private void confirmRecords(long count) {
        buffer.removeRecords(count - confirmedCount);
        confirmedCount = count;
        sentCount = count;
        acknowledgedBatch = null;
        unconfirmedEpochMillis = 0;
    }

    /** Returns the count nearest to {@code confirmedCount} whose last record has {@code lastSequence}. Sequences have 31 bits. */
    private long toRecordCount(int lastSequence) {
        int distance = (int) (lastSequence + 1L - (confirmedCount - sequenceBase));
        return confirmedCount + ((distance << 1) >> 1);
    }

    private int findLastSequence(ProducerStates states) {
        var state = states.findState(producer.producerId);
        // A state below the confirmed records was built from a compacted log, and tells as little as none.
        return state != null
                        && state.producerEpoch() == producer.epoch
                        && toRecordCount(state.lastSequence()) >= confirmedCount
                ? state.lastSequence()
                : RecordBatch.NO_SEQUENCE;
    }

    private void confirmSequence(int lastSequence) {
        long foundCount = lastSequence == RecordBatch.NO_SEQUENCE ? confirmedCount : toRecordCount(lastSequence);
        if (foundCount > confirmedCount) {
            confirmedOffset = searchOffset;
        }
        confirmRecords(Math.max(confirmedCount, foundCount));
    }

    private ProducerHistory openHistory(RetryLoop retries, ProducerStates states) {
        return new ProducerHistory(retries, partition, producer.producerId, states.endOffset());
    }
}
