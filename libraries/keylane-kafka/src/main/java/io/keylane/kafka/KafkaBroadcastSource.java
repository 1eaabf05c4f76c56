package io.keylane.kafka;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.broadcast.PlacementCheck;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Source;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.Serializer;
import io.keylane.kafka.client.ClusterAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A topic as the log of a broadcast state. A record sets the value of its Kafka key, and a tombstone removes it, from the record's append
 * time plus the activation delay on. The topic must have append times, and must not delete a key's last record.
 */
public final class KafkaBroadcastSource<K, V> implements BroadcastSource<ConsumerRecord<byte[], byte[]>, K, V> {
    private static final Duration DEFAULT_ACTIVATION_DELAY = Duration.ofMillis(750);
    private static final Duration MIN_ACTIVATION_DELAY = Duration.ofMillis(300);
    private static final Duration MAX_ACTIVATION_DELAY = Duration.ofMinutes(10);

    /** A recovery reads the versions of the time since the last checkpoint. */
    private static final Duration MIN_COMPACTION_LAG = Duration.ofHours(1);

    /** A load that outlasts the retention of tombstones is repeated. */
    private static final Duration MIN_DELETE_RETENTION = Duration.ofMinutes(1);

    private static final Duration SUGGESTED_DELETE_RETENTION = Duration.ofDays(1);
    private static final Duration SUGGESTED_COMPACTION_LAG = Duration.ofDays(7);

    private final KafkaCluster cluster;
    private final String topic;
    private final Serializer<K> keyFormat;
    private final Serializer<V> valueFormat;
    private final Duration activationDelay;
    private final KafkaSource records;

    private KafkaBroadcastSource(
            KafkaCluster cluster,
            String topic,
            Serializer<K> keyFormat,
            Serializer<V> valueFormat,
            Duration activationDelay) {
        this.cluster = cluster;
        this.topic = topic;
        this.keyFormat = keyFormat;
        this.valueFormat = valueFormat;
        this.activationDelay = activationDelay;
        records = KafkaSource.builder(cluster, topic).build();
    }

    /**
     * Any exception of a format makes its record invalid, so a format must not call a service. Only a {@link SerdeFormat} may: an exception
     * that its predicate does not accept repeats the record.
     */
    public static <K, V> KafkaBroadcastSource<K, V> create(
            KafkaCluster cluster, String topic, Serializer<K> keyFormat, Serializer<V> valueFormat) {
        return new KafkaBroadcastSource<>(cluster, topic, keyFormat, valueFormat, DEFAULT_ACTIVATION_DELAY);
    }

    /**
     * Replaces the default of 750 ms. A broker's clock may be behind a worker's by a third of {@code delay}. Records with current times wait
     * only if the topic is unreachable for about the other two thirds.
     */
    public KafkaBroadcastSource<K, V> withActivationDelay(Duration delay) {
        if (delay.compareTo(MIN_ACTIVATION_DELAY) < 0 || delay.compareTo(MAX_ACTIVATION_DELAY) > 0) {
            throw new IllegalArgumentException(
                    "delay=%s must be from %s to %s".formatted(delay, MIN_ACTIVATION_DELAY, MAX_ACTIVATION_DELAY));
        }
        return new KafkaBroadcastSource<>(cluster, topic, keyFormat, valueFormat, delay);
    }

    @Override
    public Source<ConsumerRecord<byte[], byte[]>> getRecords() {
        return records;
    }

    @Override
    public BroadcastUpdate<K, V> decodeUpdate(ConsumerRecord<byte[], byte[]> record) {
        K key = null;
        Serializer<?> currentFormat = keyFormat;
        try {
            if (record.key() == null) {
                throw new InvalidRecordException("The record has no key");
            }
            key = keyFormat.fromBytes(record.key());
            currentFormat = valueFormat;
            return createUpdate(
                    record, key, record.value() == null ? null : valueFormat.fromBytes(record.value()), null);
        } catch (OutOfMemoryError | LinkageError error) {
            // These describe the process, so other workers may apply the record.
            throw error;
        } catch (Throwable thrown) {
            RuntimeException exception = thrown instanceof RuntimeException unchecked
                    ? unchecked
                    : new IllegalStateException(
                            "The format has thrown " + thrown.getClass().getName(), thrown);
            if (currentFormat instanceof SerdeFormat
                    && thrown instanceof Exception
                    && !InvalidRecordException.isDeclaredBy(exception, () -> record)) {
                // A schema registry may be unreachable. Other workers must not apply what this one ignores.
                throw exception;
            }
            return createUpdate(record, key, null, exception);
        }
    }

    private BroadcastUpdate<K, V> createUpdate(
            ConsumerRecord<byte[], byte[]> record,
            @Nullable K key,
            @Nullable V value,
            @Nullable RuntimeException failure) {
        return new BroadcastUpdate<>(
                key,
                value,
                record.timestamp(),
                failure,
                record.key() == null ? 0 : Utils.murmur2(record.key()),
                record.timestampType() != TimestampType.LOG_APPEND_TIME);
    }

    @Override
    public long getActivationDelayMillis() {
        return activationDelay.toMillis();
    }

    @Override
    public long discoverHistoryMillis() {
        long historyMillis = parseHistoryMillis(describeConfig());
        // Compaction does not advance the start offset.
        if (records.discoverPartitions().stream().anyMatch(start -> start.offset() > 0)) {
            throw new ConnectorException(
                    "Topic '%s' has deleted its first records, so its broadcast state is incomplete. Write all keys to a new topic"
                            .formatted(topic));
        }
        return historyMillis;
    }

    @Override
    public long discoverTombstoneMillis() {
        Map<String, String> config = describeConfig();
        return parseHistoryMillis(config) == UNLIMITED_HISTORY
                ? UNLIMITED_HISTORY
                : getNumber(config, TopicConfig.DELETE_RETENTION_MS_CONFIG);
    }

    @Override
    public PlacementCheck<ConsumerRecord<byte[], byte[]>> createPlacementCheck(int partitionCount) {
        return new KeyPlacementCheck(partitionCount);
    }

    private Map<String, String> describeConfig() {
        return SharedClients.forProperties(cluster.getProperties())
                .runRequests("read the settings of topic '%s'".formatted(topic), retries -> new ClusterAdmin(retries)
                        .describeTopicConfig(topic));
    }

    private long parseHistoryMillis(Map<String, String> config) {
        String policy = config.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "");
        boolean isCompacted = policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT);
        boolean deletesRecords = policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)
                && (getNumber(config, TopicConfig.RETENTION_MS_CONFIG) >= 0
                        || getNumber(config, TopicConfig.RETENTION_BYTES_CONFIG) >= 0);
        long lagMillis = getNumber(config, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG);
        List<String> changes = new ArrayList<>();
        if (!TimestampType.LOG_APPEND_TIME.name.equals(config.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG))) {
            changes.add(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG + "=" + TimestampType.LOG_APPEND_TIME.name);
        }
        if (deletesRecords) {
            changes.add(TopicConfig.CLEANUP_POLICY_CONFIG + "=" + TopicConfig.CLEANUP_POLICY_COMPACT);
        }
        if ((isCompacted || deletesRecords) && lagMillis < MIN_COMPACTION_LAG.toMillis()) {
            changes.add(TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG + "=" + SUGGESTED_COMPACTION_LAG.toMillis());
        }
        if (isCompacted
                && getNumber(config, TopicConfig.DELETE_RETENTION_MS_CONFIG) < MIN_DELETE_RETENTION.toMillis()) {
            changes.add(TopicConfig.DELETE_RETENTION_MS_CONFIG + "=" + SUGGESTED_DELETE_RETENTION.toMillis());
        }
        if (!changes.isEmpty()) {
            throw new ConnectorException(
                    ("Topic '%s' cannot hold a broadcast state, because a replay could read other values. It needs append times, each key's"
                                    + " last record, replaced records for at least an hour, and tombstones for a minute. Set %s")
                            .formatted(topic, String.join(",", changes)));
        }
        return isCompacted ? lagMillis : UNLIMITED_HISTORY;
    }

    private static long getNumber(Map<String, String> config, String name) {
        return Long.parseLong(config.getOrDefault(name, "0"));
    }
}
