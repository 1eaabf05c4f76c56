package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which records of a topic may expire while a {@link BacklogScanner} reads the rest: those in the last quarter of their retention,
 * but at most its last hour, and under a limit of size those of the oldest segment. Without DescribeConfigs, each partition may be at a limit of size. A record that counts wrongly only takes
 * space in the spool.
 *
 * <p>Thread ownership: the task's thread. Each lookup has a thread of its own, and there is one at a time.
 */
final class RetentionMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionMonitor.class);
    private static final long LOOKUP_INTERVAL_MILLIS = 500;
    private static final int MARGIN_DIVISOR = 4;
    private static final long MAX_MARGIN_MILLIS = 3_600_000;

    private final Fetcher.Topic topic;
    private final List<TopicPartition> partitions;
    private final Runnable wakeUp;
    private final OldestSegments oldestSegments;
    private volatile long nextLookupMillis = Long.MIN_VALUE;
    private volatile boolean isConfigRefused;
    private volatile long minSafeTimestamp = Long.MIN_VALUE;
    private volatile long[] minSafeOffsets;
    private volatile long[] segmentEndOffsets;
    private volatile long[] logStartOffsets;

    RetentionMonitor(Fetcher.Topic topic, int partitionCount, Runnable wakeUp) {
        this.topic = topic;
        this.wakeUp = wakeUp;
        partitions = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new TopicPartition(topic.name(), partition))
                .toList();
        oldestSegments = new OldestSegments(partitions);
        minSafeOffsets = new long[partitionCount];
        segmentEndOffsets = new long[partitionCount];
        logStartOffsets = new long[partitionCount];
    }

    /** Returns false until a lookup has completed. */
    boolean isExpiring(int partition, long offset, long timestamp) {
        return timestamp < minSafeTimestamp
                || offset < minSafeOffsets[partition]
                || offset < segmentEndOffsets[partition];
    }

    /** Returns a lower bound of the log start offset. */
    long getStartOffset(int partition) {
        return logStartOffsets[partition];
    }

    /** Starts a lookup, unless one is running or recent. */
    void requestLookup() {
        if (BrokerClient.getMonotonicMillis() >= nextLookupMillis) {
            nextLookupMillis = Long.MAX_VALUE;
            Thread thread = new Thread(this::runLookup, "kafka-retention-" + topic.name());
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void runLookup() {
        try {
            SharedClients.forProperties(topic.properties())
                    .runRequests("read the retention of topic '%s'".formatted(topic.name()), retries -> {
                        lookUpLimits(retries);
                        return true;
                    });
            wakeUp.run();
        } catch (ConnectorException exception) {
            LOGGER.debug("The merge keeps its last retention limits", exception);
        } finally {
            nextLookupMillis = BrokerClient.getMonotonicMillis() + LOOKUP_INTERVAL_MILLIS;
        }
    }

    private void lookUpLimits(RetryLoop retries) {
        Map<String, String> config = readConfig(retries);
        long[] startOffsets = listOffsets(retries, OffsetQuery.Target.LOG_START);
        logStartOffsets = startOffsets;
        boolean isDeleting = config.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE)
                .contains(TopicConfig.CLEANUP_POLICY_DELETE);
        long retentionMillis = Long.parseLong(config.getOrDefault(TopicConfig.RETENTION_MS_CONFIG, "-1"));
        minSafeTimestamp = isDeleting && retentionMillis >= 0
                ? System.currentTimeMillis()
                        - (retentionMillis - Math.min(MAX_MARGIN_MILLIS, retentionMillis / MARGIN_DIVISOR))
                : Long.MIN_VALUE;
        double sizeMargin = isDeleting ? computeSizeMargin(config) : 0;
        if (sizeMargin == 0) {
            minSafeOffsets = new long[partitions.size()];
            segmentEndOffsets = minSafeOffsets;
            return;
        }
        long[] endOffsets = listOffsets(retries, OffsetQuery.Target.HIGH_WATERMARK);
        minSafeOffsets = IntStream.range(0, partitions.size())
                .mapToLong(
                        index -> startOffsets[index] + (long) ((endOffsets[index] - startOffsets[index]) * sizeMargin))
                .toArray();
        // That estimate assumes records of equal size.
        long retentionBytes = getRetentionBytes(config);
        segmentEndOffsets = oldestSegments.scanBatches(
                retries,
                startOffsets,
                endOffsets,
                getSegmentBytes(config),
                retentionBytes - retentionBytes / MARGIN_DIVISOR);
    }

    private long[] listOffsets(RetryLoop retries, OffsetQuery.Target target) {
        var offsets = OffsetQuery.listLowerBounds(retries, partitions, target);
        return partitions.stream()
                .mapToLong(partition -> Objects.requireNonNull(offsets.get(partition)))
                .toArray();
    }

    private static long getRetentionBytes(Map<String, String> config) {
        return Long.parseLong(config.getOrDefault(TopicConfig.RETENTION_BYTES_CONFIG, "0"));
    }

    private static long getSegmentBytes(Map<String, String> config) {
        return Long.parseLong(config.getOrDefault(TopicConfig.SEGMENT_BYTES_CONFIG, "0"));
    }

    /** Returns the oldest fraction of a partition that its limit of size may remove soon. Kafka removes whole segments. */
    private static double computeSizeMargin(Map<String, String> config) {
        double retentionBytes = getRetentionBytes(config);
        return retentionBytes < 0
                ? 0
                : Math.min(1, Math.max(1.0 / MARGIN_DIVISOR, getSegmentBytes(config) / Math.max(1, retentionBytes)));
    }

    /** Returns no setting without DescribeConfigs on the topic. */
    private Map<String, String> readConfig(RetryLoop retries) {
        try {
            return isConfigRefused ? Map.of() : new ClusterAdmin(retries).describeTopicConfig(topic.name());
        } catch (AuthorizationException exception) {
            isConfigRefused = true;
            return Map.of();
        }
    }
}
