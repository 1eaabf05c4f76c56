package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Finds the partitions in which a fenced stream's last transaction is still open. Kafka 4.4.0 ends a transaction without
 * a marker in each partition that has no leader at that moment (journal/chaos.md). The progress topic then cannot be
 * read, and the stream's next transaction would decide the outcome of the old records.
 */
final class HangingTransactions {
    private static final long RECHECK_DELAY_MILLIS = 1000;
    private static final int MAX_FAILED_CHECK_COUNT = 30;
    private static final int CONFIRMING_CHECK_COUNT = 3;

    private HangingTransactions() {}

    /**
     * The caller must have fenced the stream. An abort is no remedy: Kafka may have acknowledged the commit, after which
     * the outbox is trimmed.
     *
     * @throws ConnectorException if the stream's last transaction lacks a marker
     */
    static void checkLastTransaction(AdminSession session, String transactionalId, Collection<String> topics) {
        repeatUntilStable(() -> checkOnce(session, transactionalId, topics), RECHECK_DELAY_MILLIS);
    }

    /**
     * After a network partition, a former leader can briefly describe a transaction whose marker it has not yet replicated. So
     * a failed check is repeated, until it has passed several times in a row or has failed too often.
     */
    static void repeatUntilStable(Runnable check, long delayMillis) {
        int failedCount = 0;
        for (int requiredCount = 1; ; pauseThread(delayMillis)) {
            try {
                check.run();
                if (--requiredCount == 0) {
                    return;
                }
            } catch (ConnectorException exception) {
                if (++failedCount == MAX_FAILED_CHECK_COUNT) {
                    throw exception;
                }
                requiredCount = CONFIRMING_CHECK_COUNT;
            }
        }
    }

    private static void pauseThread(long delayMillis) {
        try {
            Thread.sleep(delayMillis);
        } catch (InterruptedException exception) {
            throw new InterruptException(exception);
        }
    }

    private static void checkOnce(AdminSession session, String transactionalId, Collection<String> topics) {
        TransactionDescription owner = session.sendRequest(
                admin -> admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
        // In any other state, a later producer has fenced the caller, and its open transaction is legitimate.
        if (owner.state() == TransactionState.EMPTY) {
            checkPartitions(
                    transactionalId, owner.producerEpoch(), describeProducer(session, owner.producerId(), topics));
        }
    }

    /**
     * A transaction writes its records with one producer epoch and its markers with the next. An open transaction that is
     * older than the last one had committed, since this check follows each abort. The stream's next commit to its
     * partition completes it.
     */
    static void checkPartitions(String transactionalId, int ownerEpoch, Map<TopicPartition, ProducerState> states) {
        int lastEpoch = states.values().stream()
                .mapToInt(ProducerState::producerEpoch)
                .max()
                .orElse(ownerEpoch);
        List<String> openPartitions = states.entrySet().stream()
                .filter(entry ->
                        entry.getValue().currentTransactionStartOffset().isPresent()
                                && entry.getValue().producerEpoch() >= lastEpoch - 1)
                .map(entry -> entry.getKey().toString())
                .sorted()
                .toList();
        if (lastEpoch < ownerEpoch && !openPartitions.isEmpty()) {
            throw new ConnectorException(
                    ("Kafka ended the last transaction of transactional.id=%s without writing its marker to %s. Do not"
                                    + " abort it: Kafka may have acknowledged its commit")
                            .formatted(transactionalId, openPartitions));
        }
    }

    private static Map<TopicPartition, ProducerState> describeProducer(
            AdminSession session, long producerId, Collection<String> topics) {
        List<TopicPartition> partitions = new ArrayList<>();
        session.sendRequest(admin -> admin.describeTopics(topics).allTopicNames())
                .forEach((topic, description) -> description
                        .partitions()
                        .forEach(info -> partitions.add(new TopicPartition(topic, info.partition()))));
        Map<TopicPartition, ProducerState> states = new HashMap<>();
        session.sendRequest(admin -> admin.describeProducers(partitions).all())
                .forEach((partition, producers) -> producers.activeProducers().stream()
                        .filter(state -> state.producerId() == producerId)
                        .forEach(state -> states.put(partition, state)));
        return states;
    }
}
