package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.kafka.publish.OutputRecord;
import io.keylane.kafka.publish.RecordTarget;
import io.keylane.kafka.publish.StreamProducer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link StreamProducer} to the engine: it decodes stored records and classifies failures. */
final class KafkaStreamWriter implements StreamWriter {
    private final StreamProducer producer;
    private final ProducerConfig config;
    private final boolean hasUserPartitioner;
    private final RecordDecoder decoder = new RecordDecoder();

    /** For stored records that name no partition. */
    private final Map<String, RecordPartitioner> partitionersByTopic = new HashMap<>();

    /** By topic, the lowest partition that stored records name and that the topic lacks. */
    private final Map<String, Integer> missingPartitionsByTopic = new HashMap<>();

    KafkaStreamWriter(StreamProducer producer, ProducerConfig config) {
        this.producer = producer;
        this.config = config;
        hasUserPartitioner = config.getClass(ProducerConfig.PARTITIONER_CLASS_CONFIG) != null;
    }

    void fenceProducers() {
        runAction(producer::fenceProducers);
    }

    @Override
    public void setReplayCheck(Predicate<byte[]> isReplayable) {
        producer.setReplayCheck(isReplayable);
    }

    @Override
    public byte @Nullable [] readProgress() {
        try {
            byte[] progress = producer.readProgress();
            return progress.length == 0 ? null : progress;
        } catch (KafkaException exception) {
            throw classifyFailure(exception);
        }
    }

    @Override
    public void discardProgress() {
        runAction(producer::discardProgress);
    }

    @Override
    public void startAttempt(byte[] progress) {
        missingPartitionsByTopic.clear();
        runAction(() -> producer.startAttempt(progress));
    }

    @Override
    public void publishRecords(EncodedRecords records, byte[] progress) {
        runAction(() -> producer.publishRecords(
                target -> records.forEachRecord(reader -> appendRecord(reader, target)), progress));
    }

    @Override
    public void announcePublication() {
        producer.announcePublication();
    }

    @Override
    public int getPendingPublicationCount() {
        return producer.getPendingPublicationCount();
    }

    @Override
    public boolean defersProgress() {
        return producer.defersProgress();
    }

    @Override
    public void storeProgress(boolean isFinal) {
        runAction(() -> producer.storeProgress(isFinal));
    }

    @Override
    public void finishStream() {
        runAction(producer::finishStream);
    }

    @Override
    public long getMaxPublicationBytes() {
        return producer.getMaxPublicationBytes();
    }

    @Override
    public void close() {
        producer.cancelCalls();
        // A cancelled call may still be in a DNS lookup.
        Thread closingThread = new Thread(producer::close, "kafka-producer-close");
        closingThread.setDaemon(true);
        closingThread.start();
    }

    private void appendRecord(ByteReader reader, RecordTarget target) {
        int storedBytes = reader.getRemainingBytes();
        OutputRecord record = decoder.decodeRecord(reader);
        int partition = decoder.getPartition();
        if (partition == RecordDecoder.NO_PARTITION) {
            partition = selectPartition(record, target);
        } else if (isPartitionReplaced(partition, target)) {
            // A user's partitioner needs the key's object, which is not stored. Records that it has put together stay
            // together.
            partition = hasUserPartitioner
                    ? partition % target.getPartitionCount(decoder.getTopic())
                    : selectPartition(record, target);
        }
        target.appendRecord(decoder.getTopic(), partition, record, storedBytes);
    }

    private boolean isPartitionReplaced(int partition, RecordTarget target) {
        String topic = decoder.getTopic();
        if (partition >= missingPartitionsByTopic.getOrDefault(topic, Integer.MAX_VALUE)) {
            return true;
        }
        boolean isReplaced = target.canReplacePartition(topic, partition);
        if (isReplaced) {
            missingPartitionsByTopic.put(topic, partition);
        }
        return isReplaced;
    }

    /** A takeover drops published records by their count in each partition, so it must repeat the former writer's selection. */
    private int selectPartition(OutputRecord record, RecordTarget target) {
        RecordPartitioner partitioner = partitionersByTopic.computeIfAbsent(
                decoder.getTopic(),
                topic -> new RecordPartitioner(
                        topic, target.getPartitionCount(topic), RecordPartitioner.createUserPartitioner(config)));
        if (!record.hasKey() && !partitioner.hasUserPartitioner()) {
            return 0;
        }
        if (!record.hasKey() && target.hasPublishedRecords(decoder.getTopic())) {
            throw new ConnectorException(
                    ("Kafka has committed a part of a transaction in topic '%s', and partitioner.class may select other"
                                    + " partitions for its records without a key. %s")
                            .formatted(decoder.getTopic(), LOST_OUTPUT_REMEDY));
        }
        return partitioner.selectPartition(record);
    }

    private static void runAction(Runnable action) {
        try {
            action.run();
        } catch (KafkaException exception) {
            throw classifyFailure(exception);
        }
    }

    /** Returns a {@link ConnectorException} if Kafka refuses a stored record itself. Any other failure only ends the attempt. */
    private static RuntimeException classifyFailure(KafkaException exception) {
        for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
            if (cause instanceof RecordTooLargeException
                    || cause instanceof RecordBatchTooLargeException
                    || cause instanceof InvalidRecordException) {
                return new ConnectorException(
                        "Kafka refused the job's output, which stays stored until the topic accepts it again: "
                                + cause.getMessage(),
                        exception);
            }
        }
        return exception;
    }
}
