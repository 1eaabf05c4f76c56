package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.BatchProducer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/**
 * The transactional producer of one output stream. It never aborts or retries a transaction: after a failure, the next
 * writer's fencing decides the open transaction, and the progress record tells it the outcome.
 */
final class KafkaStreamWriter implements StreamWriter {
    private final BatchProducer producer;
    private final ProgressLog progressLog;
    private final RecordDecoder decoder = new RecordDecoder();

    private KafkaStreamWriter(BatchProducer producer, ProgressLog progressLog) {
        this.producer = producer;
        this.progressLog = progressLog;
    }

    /** Returns once all earlier producers of {@code transactionalId} are fenced and their transactions have ended. */
    static KafkaStreamWriter openWriter(
            ClientProperties properties, String transactionalId, ProgressLog progressLog, List<String> topics) {
        Map<String, Object> config = properties.createProducerConfig();
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
        KafkaStreamWriter writer = new KafkaStreamWriter(new BatchProducer(new ProducerConfig(config)), progressLog);
        try (AdminSession session = new AdminSession(properties)) {
            writer.producer.fenceProducers(topics);
            HangingTransactions.checkLastTransaction(session, transactionalId, topics);
            return writer;
        } catch (RuntimeException exception) {
            writer.close();
            throw classifyFailure(exception);
        }
    }

    @Override
    public byte @Nullable [] readProgress() {
        try {
            return progressLog.readProgress();
        } catch (KafkaException exception) {
            throw classifyFailure(exception);
        }
    }

    @Override
    public synchronized void publishRecords(EncodedRecords records, byte[] progress) {
        try {
            records.forEachRecord(reader -> decoder.appendRecord(reader, producer));
            progressLog.appendProgress(progress, producer);
            producer.commitTransaction();
        } catch (KafkaException exception) {
            throw classifyFailure(exception);
        }
    }

    @Override
    public void close() {
        progressLog.cancelReads();
        producer.cancelCalls();
        // A cancelled call may still be in a DNS lookup.
        Thread closingThread = new Thread(this::closeProducer, "kafka-producer-close");
        closingThread.setDaemon(true);
        closingThread.start();
    }

    private synchronized void closeProducer() {
        producer.close();
    }

    /** Returns a {@link ConnectorException} if a restart would fail in the same way. */
    private static RuntimeException classifyFailure(RuntimeException exception) {
        for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
            if (cause instanceof AuthorizationException
                    || cause instanceof RecordTooLargeException
                    || cause instanceof RecordBatchTooLargeException
                    || cause instanceof InvalidRecordException) {
                return new ConnectorException("Kafka refused the job's output: " + cause.getMessage(), exception);
            }
        }
        return exception;
    }
}
