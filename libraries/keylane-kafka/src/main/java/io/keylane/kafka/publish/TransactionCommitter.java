package io.keylane.kafka.publish;

import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/** Commits one stream's transactions, each of which has a progress record. Not thread-safe. Methods block. */
final class TransactionCommitter {
    /** Markers usually arrive sooner. A later one may be missing, or another producer's transaction hides it. */
    private static final long MARKER_DELAY_MILLIS = 50;

    /** The producer epochs before a change of the producer id that are left to takeovers. Each takeover uses one or two. */
    private static final int RESERVED_EPOCH_COUNT = 64;

    private final BrokerClient client;
    private final TransactionSession session;
    private final ProgressLog log;
    private final StreamConfig config;
    private final BatchSender sender;

    TransactionCommitter(BrokerClient client, TransactionSession session, ProgressLog log, StreamConfig config) {
        this.client = client;
        this.session = session;
        this.log = log;
        this.config = config;
        sender = new BatchSender(client, config.settings(), config.catalog(), config.transactionalId());
    }

    /**
     * Changes the producer id before its epochs are exhausted, while all its transactions have their markers. Only that id can
     * write a marker that Kafka has omitted. It must precede the creation of the next progress record.
     */
    void renewExhaustedProducer() {
        long producerId = session.getProducer().producerId;
        if (session.getProducer().epoch < Short.MAX_VALUE - RESERVED_EPOCH_COUNT) {
            return;
        }
        RetryLoop retries = session.beginOperation("change the producer id");
        while (session.isWritingMarkers(retries)) {
            retries.waitBeforeRetry();
        }
        // A commit awaits all markers but this one.
        List<TopicPartition> open = TransactionSession.findOpenPartitions(
                retries, List.of(log.getPartition()), producerId, config.catalog());
        session.writeMarkers(open, true, config.catalog());
        while (session.getProducer().producerId == producerId) {
            session.endTransaction(false);
        }
    }

    /** Afterwards the positions of {@code outputs} have the offsets from which a takeover searches for their records. */
    void beginTransaction(List<PartitionOutput> outputs) {
        outputs.forEach(output -> output.beginTransaction(session.getProducer()));
        sender.validatePositions(
                outputs, System.currentTimeMillis(), session.beginOperation("look up output positions"));
    }

    /**
     * Returns once {@code record} is committed, and all {@code outputs} have a replicated commit marker.
     *
     * @throws KafkaException if a partition got no commit marker; the next writer publishes its records again
     */
    void commitTransaction(ProgressRecord record, List<PartitionOutput> outputs) {
        ProducerIdAndEpoch producer = session.getProducer();
        PartitionOutput progressOutput = createProgressOutput(log.createRecord(record), RecordBatch.NO_PRODUCER_ID, 0);
        progressOutput.beginTransaction(producer);
        List<PartitionOutput> allOutputs =
                Stream.concat(Stream.of(progressOutput), outputs.stream()).toList();
        List<TopicPartition> partitions = PartitionOutput.listPartitions(allOutputs);
        if (partitions.stream().map(client.getView()::findLeader).distinct().count() > 1) {
            session.addPartitions(partitions);
        }
        sender.sendRecords(allOutputs);
        if (config.catalog().mayHaveKafka40Broker()) {
            // It appends a batch to whichever topic has its name, so a commit could split the records between two
            // topics.
            requireSameTopics(outputs);
        }
        boolean wasRepeated = session.endTransaction(true);
        awaitMarkers(outputs, producer);
        if (wasRepeated) {
            requireCommitMarkers(outputs, producer);
        }
        requireSameTopics(outputs);
        outputs.forEach(PartitionOutput::endTransaction);
        config.catalog().confirmTransaction(config.transactionalId(), producer);
    }

    /**
     * Stores {@code record} as the replacement of {@code entry}, outside any transaction.
     *
     * @param endOffset that of a lookup of the progress partition
     */
    void storeReplacement(ProgressLog.Entry entry, ProgressRecord record, long endOffset) {
        appendRecord(log.createReplacement(entry, record), endOffset);
    }

    /** Appends {@code record} to the progress partition outside any transaction. {@code endOffset} is that of a lookup. */
    void appendRecord(OutputRecord record, long endOffset) {
        new BatchSender(client, config.settings(), config.catalog(), null)
                .sendRecords(List.of(createProgressOutput(record, session.allocateProducerId(), endOffset)));
    }

    private PartitionOutput createProgressOutput(OutputRecord record, long producerId, long searchOffset) {
        Uuid topicId = new ClusterAdmin(session.beginOperation("find the progress topic"))
                .describeTopic(config.progressTopic())
                .id();
        var output = new PartitionOutput(
                config.progressTopic(),
                topicId,
                producerId,
                ProgressRecord.Position.createInitial(0),
                config.settings());
        output.advanceSearchOffset(searchOffset);
        output.appendRecord(record);
        output.assumeInitialPosition(System.currentTimeMillis());
        return output;
    }

    /**
     * Kafka acknowledges a commit before it writes the markers, and omits them in partitions without a leader. The next
     * transaction would then decide those records too.
     */
    private void awaitMarkers(List<PartitionOutput> outputs, ProducerIdAndEpoch producer) {
        RetryLoop retries = session.beginOperation("see the markers of a transaction");
        List<PartitionOutput> pending = new ArrayList<>(outputs);
        while (!pending.isEmpty()) {
            retries.waitBeforeRetry();
            if (retries.getElapsedMillis() > MARKER_DELAY_MILLIS && !session.isWritingMarkers(retries)) {
                lookUpStates(retries, pending).forEach((partition, states) -> {
                    var state = states.findState(producer.producerId);
                    if (state == null || state.producerEpoch() <= producer.epoch) {
                        throw new KafkaException("Kafka omitted a commit marker of transactional.id=%s in partition %s"
                                .formatted(config.transactionalId(), partition));
                    }
                });
                return;
            }
            var stableOffsets = OffsetQuery.sampleOffsets(
                    retries, client.getView(), PartitionOutput.listPartitions(pending), OffsetQuery.Target.LAST_STABLE);
            pending.removeIf(
                    output -> stableOffsets.getOrDefault(output.getPartition(), -1L) >= output.getSearchOffset());
        }
    }

    /**
     * A new coordinator writes markers for a commit that is not yet replicated, and its successor may abort the rest
     * (KAFKA-21349). A coordinator that acknowledges the first {@code EndTxn} request has replicated the commit.
     */
    private void requireCommitMarkers(List<PartitionOutput> outputs, ProducerIdAndEpoch producer) {
        RetryLoop retries = session.beginOperation("read the markers of a transaction");
        var states = lookUpStates(retries, outputs);
        for (PartitionOutput output : outputs) {
            TopicPartition partition = output.getPartition();
            long endOffset = Objects.requireNonNull(states.get(partition)).endOffset();
            var markers = new ProducerHistory(retries, partition, producer.producerId, endOffset)
                    .listMarkers(output.getSearchOffset(), producer.epoch, producer.epoch);
            if (markers.isEmpty() || !markers.get(0).isCommit()) {
                throw new KafkaException("Kafka aborted a committed transaction of transactional.id=%s in partition %s"
                        .formatted(config.transactionalId(), partition));
            }
        }
    }

    /** Kafka writes a marker to whichever topic has the name, so one in a recreated topic commits no record of the deleted one. */
    private void requireSameTopics(List<PartitionOutput> outputs) {
        var admin = new ClusterAdmin(session.beginOperation("check the ids of the output topics"));
        outputs.stream()
                .collect(Collectors.groupingBy(PartitionOutput::getTopicId))
                .forEach((topicId, topicOutputs) ->
                        admin.confirmTopicId(PartitionOutput.listPartitions(topicOutputs), topicId));
    }

    private Map<TopicPartition, ProducerStates> lookUpStates(RetryLoop retries, List<PartitionOutput> outputs) {
        return ProducerStates.lookUpStates(
                retries, PartitionOutput.listPartitions(outputs), config.catalog()::getMinInSyncReplicas);
    }
}
