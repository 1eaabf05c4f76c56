package io.keylane.kafka;

import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ReleaseState;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;

/**
 * Holds a checkpoint for a response that was read before its release. The first call starts the partition check.
 *
 * <p>Thread ownership: the reader's thread.
 */
final class EarlyRead implements BooleanSupplier {
    /** The next attempt withholds the records instead, so that its checkpoints complete while Kafka is unreachable. */
    private static final long TIMEOUT_MILLIS = 4000;

    /** A longer time between two calls is a pause of this process or a slow drain, which must not cause a rollback. */
    private static final long MAX_CALL_INTERVAL_MILLIS = 250;

    private final String topic;
    private final ReleaseState state;
    private final FetchQueue queue;
    private final Runnable wakeFetcher;
    private long lastCallMillis;
    private long waitedMillis;

    EarlyRead(String topic, ReleaseState state, FetchQueue queue, Runnable wakeFetcher) {
        this.topic = topic;
        this.state = state;
        this.queue = queue;
        this.wakeFetcher = wakeFetcher;
    }

    @Override
    public boolean getAsBoolean() {
        if (state.isReleased()) {
            return true;
        }
        RuntimeException failure = queue.findFailure();
        if (failure != null) {
            throw failure;
        }
        if (queue.hasUnreadPartitions()) {
            throw createRollback("has more than");
        }
        long nowMillis = BrokerClient.getMonotonicMillis();
        if (state.isCheckDeferred()) {
            state.requireCheck();
            wakeFetcher.run();
        } else {
            waitedMillis += Math.min(nowMillis - lastCallMillis, MAX_CALL_INTERVAL_MILLIS);
        }
        lastCallMillis = nowMillis;
        if (waitedMillis > TIMEOUT_MILLIS) {
            throw createRollback("was not confirmed within %d ms to have only".formatted(TIMEOUT_MILLIS));
        }
        return false;
    }

    private KafkaException createRollback(String relation) {
        return new KafkaException("Kafka topic '%s' %s %d partitions, so the job reads its uncommitted input again"
                .formatted(topic, relation, queue.getReadPartitionCount()));
    }
}
