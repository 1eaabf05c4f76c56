package io.keylane.kafka;

import io.keylane.api.connector.BoundedReader;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.GroupOffsets;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the committed records of one topic. Offsets are stored in checkpoints. A consumer group gets a copy. */
public final class KafkaSource implements Source<ConsumerRecord<byte[], byte[]>> {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSource.class);
    private static final long COMMIT_TIMEOUT_MILLIS = 5000;

    /** The default {@code metadata.max.age.ms} of Kafka's producers. */
    private static final long DEFAULT_METADATA_AGE_MILLIS = 300_000;

    /** The time in which a producer sends the records that it has already assigned to a partition. */
    private static final long SEND_TIMEOUT_MILLIS = 30_000;

    private final ClientProperties properties;
    private final String topic;
    private final OffsetQuery.Target start;
    private final Map<Integer, Long> startOffsets;
    private final @Nullable Map<Integer, Long> endOffsets;
    private final @Nullable String groupId;
    private final @Nullable List<Integer> formerPartitionCounts;
    private @Nullable GroupOffsets group;
    private volatile @Nullable ReaderAlignment alignment;

    /** Only these replace a merge, because a wrapper may not forward {@link #discoverBoundaries}. */
    private volatile List<PartitionBoundary> reportedBoundaries = List.of();

    private final Map<PartitionBoundary, StaleProducerDetector> detectorsByBoundary = new ConcurrentHashMap<>();
    private volatile String boundaryIdentity = "";
    private volatile int startPartitionCount;
    private volatile String boundaryFailure = "";
    private volatile boolean hasStartSearchFailed;
    private volatile boolean hasWarnedOfMissingEnds;

    private KafkaSource(Builder builder) {
        properties = builder.cluster.getProperties();
        topic = builder.topic;
        start = builder.start;
        startOffsets = builder.startOffsets;
        endOffsets = builder.endOffsets;
        groupId = builder.groupId;
        formerPartitionCounts = builder.formerPartitionCounts;
    }

    public static Builder builder(KafkaCluster cluster, String topic) {
        return new Builder(cluster, topic);
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        // No version may omit a partition without an end offset, even if a wrapper drops its range.
        return discoverStarts().stream()
                .map(start -> lacksEndOffset(start.partition()) ? withholdStartOffset(start) : start)
                .toList();
    }

    private PartitionOffset withholdStartOffset(PartitionOffset start) {
        if (!hasWarnedOfMissingEnds) {
            hasWarnedOfMissingEnds = true;
            LOGGER.warn(
                    "endOffsets={} lacks partition={} of topic '{}', so no new job can start",
                    endOffsets,
                    start.partition(),
                    topic);
        }
        return new PartitionOffset(
                start.partition(), start.identity(), PartitionOffset.UNDECLARED_END_OFFSET, 0, start.range());
    }

    private List<PartitionOffset> discoverStarts() {
        List<PartitionOffset> partitions =
                getClients().runRequests("read topic '%s'".formatted(topic), this::findStartOffsets);
        checkPartitionsExist("startOffsets", startOffsets, partitions.size());
        checkPartitionsExist("endOffsets", endOffsets, partitions.size());
        return partitions;
    }

    private void checkPartitionsExist(String name, @Nullable Map<Integer, Long> offsets, int partitionCount) {
        if (offsets != null && offsets.keySet().stream().anyMatch(partition -> partition >= partitionCount)) {
            throw new ConnectorException("%s=%s names a partition beyond partitionCount=%d of topic '%s'"
                    .formatted(name, offsets, partitionCount, topic));
        }
    }

    @Override
    public List<PartitionOffset> listPartitions() {
        return getClients().runRequests("read topic '%s'".formatted(topic), this::describePartitions);
    }

    @Override
    public List<PartitionBoundary> discoverBoundaries(String identity, int partitionCount) {
        if (!identity.equals(boundaryIdentity)
                || reportedBoundaries.isEmpty()
                || reportedBoundaries.get(reportedBoundaries.size() - 1).newPartitionCount() != partitionCount) {
            readBoundaries(identity, partitionCount);
        }
        List<PartitionBoundary> boundaries = reportedBoundaries;
        return IntStream.range(0, boundaries.size())
                .mapToObj(index -> findStaleOffsets(
                        boundaries.get(index),
                        index + 1 < boundaries.size() ? boundaries.get(index + 1) : null,
                        partitionCount))
                .toList();
    }

    private PartitionBoundary findStaleOffsets(
            PartitionBoundary boundary, @Nullable PartitionBoundary nextBoundary, int partitionCount) {
        StaleProducerDetector detector = detectorsByBoundary.computeIfAbsent(
                boundary, unused -> new StaleProducerDetector(boundary, getSwitchTimeoutMillis()));
        PartitionBoundary formerResult = detector.getBoundary();
        try {
            // The records of a count that this lookup does not know would seem to be misplaced.
            if (!detector.isFinished() && listPartitions().size() == partitionCount) {
                detector.sampleKeys(new KeySampler(getClients(), topic, partitionCount), nextBoundary);
            }
        } catch (ConnectorException exception) {
            // The next lookup repeats it.
            LOGGER.warn("Cannot check the producers' partition count: {}", exception.getMessage());
        }
        if (formerResult.equals(boundary) && !detector.getBoundary().equals(boundary)) {
            LOGGER.warn(
                    "A producer of topic '{}' has kept partitionCount={} after a planned addition. One task merges its unread records",
                    topic,
                    boundary.getFormerPartitionCount());
        }
        return detector.getBoundary();
    }

    private void readBoundaries(String identity, int partitionCount) {
        var identifiedTopic = new Fetcher.Topic(properties, topic, identity);
        startPartitionCount = startPartitionCount == 0 ? partitionCount : startPartitionCount;
        boolean hasGrown = partitionCount > startPartitionCount;
        try {
            reportedBoundaries = getClients()
                    .runRequests("read the boundaries of topic '%s'".formatted(topic), retries -> new BoundaryLog(
                                    retries, identifiedTopic)
                            .awaitBoundaries(partitionCount, hasGrown));
        } catch (ConnectorException exception) {
            boundaryFailure = String.valueOf(exception.getMessage());
            throw exception;
        }
        boundaryFailure = "";
        boundaryIdentity = identity;
    }

    @Override
    public KeyMovement discoverKeyMovement() {
        String evidence = findUnplannedAddition();
        if (evidence == null) {
            return KeyMovement.ON_ADDITION;
        }
        LOGGER.warn(
                "A new job would merge topic '{}' in one task, because partitions may have been added: {}."
                        + " If none were, declare that with setFormerPartitionCounts()",
                topic,
                evidence);
        return KeyMovement.POSSIBLY_MOVED;
    }

    @Override
    public void setAlignment(ReaderAlignment newAlignment) {
        alignment = newAlignment;
    }

    @Override
    public Optional<String> computeFingerprint(PartitionOffset offset) {
        String fingerprint = readPartition(offset.partition(), reader -> reader.computeFingerprint(offset.offset()));
        new Fetcher.Topic(properties, topic, offset.identity())
                .checkId(listPartitions().get(0).identity());
        return Optional.of(fingerprint);
    }

    @Override
    public long findOffset(int partition, String fingerprint) {
        return readPartition(partition, reader -> reader.findOffset(fingerprint));
    }

    @Override
    public long findRecord(int partition, String fingerprint) {
        return readPartition(partition, reader -> reader.findRecord(fingerprint));
    }

    private <T> T readPartition(int partition, Function<OffsetFingerprints, T> query) {
        try (var reader = new OffsetFingerprints(properties, new TopicPartition(topic, partition))) {
            return query.apply(reader);
        } catch (KafkaException exception) {
            throw new ConnectorException(
                    "Cannot read partition=%d of topic '%s': %s".formatted(partition, topic, exception.getMessage()),
                    exception);
        }
    }

    @Override
    public String describeOutage() {
        String outage = getClients().monitor.describeOutage();
        return outage.isEmpty() ? boundaryFailure : outage;
    }

    @Override
    public void commitOffsets(String jobName, List<PartitionOffset> offsets) {
        if (group == null) {
            group = new GroupOffsets(groupId == null ? "keylane-" + jobName : groupId);
        }
        try (BrokerClient client = getClients().consumers.openClient()) {
            group.commitOffsets(new RetryLoop(client, "commit offsets", COMMIT_TIMEOUT_MILLIS), topic, offsets);
        }
    }

    /** Returns a source of the values, as {@code format} reads them. It skips records without a value. */
    public <T> Source<T> decodeValues(Serializer<T> format) {
        return new DecodingSource<>(this, record -> record.value() == null ? null : format.fromBytes(record.value()));
    }

    /** Returns a source of the values, as a configured {@code serde} reads them. It skips records without a value, and null results. */
    public <T> Source<T> decodeValues(Serde<T> serde) {
        Deserializer<T> deserializer = serde.deserializer();
        return decodeRecords(record ->
                record.value() == null ? null : deserializer.deserialize(topic, record.headers(), record.value()));
    }

    /** Returns a source of the results of {@code decoder}. */
    public <T> Source<T> decodeRecords(KafkaDecoder<T> decoder) {
        return new DecodingSource<>(this, record -> DecodingSource.decodeCopy(decoder, record));
    }

    /** Returns why the input of a new job may include an addition without a boundary, or null. */
    private @Nullable String findUnplannedAddition() {
        List<PartitionOffset> starts =
                formerPartitionCounts != null || hasStartSearchFailed ? listPartitions() : discoverStarts();
        if (formerPartitionCounts != null) {
            if (formerPartitionCounts.stream().anyMatch(count -> count >= starts.size())) {
                throw new ConnectorException("formerPartitionCounts=%s must be below partitionCount=%d of topic '%s'"
                        .formatted(formerPartitionCounts, starts.size(), topic));
            }
            List<Integer> unplannedCounts = new ArrayList<>(formerPartitionCounts);
            unplannedCounts.removeAll(reportedBoundaries.stream()
                    .map(PartitionBoundary::getFormerPartitionCount)
                    .toList());
            return unplannedCounts.isEmpty()
                    ? null
                    : "the declared counts %s have no boundary".formatted(unplannedCounts);
        }
        if (hasStartSearchFailed) {
            return "the start offsets are unknown";
        }
        try {
            return new AdditionDetector(getClients(), topic, starts.size(), reportedBoundaries)
                    .findEvidence(starts.stream().map(PartitionOffset::offset).toList());
        } catch (ConnectorException exception) {
            // A quota or a damaged batch must not keep a worker from starting: an existing job needs no sample.
            return "the sample has failed (%s)".formatted(exception.getMessage());
        }
    }

    private SharedClients getClients() {
        return SharedClients.forProperties(properties);
    }

    private List<PartitionOffset> describePartitions(RetryLoop retries) {
        ClusterView.Topic description = new ClusterAdmin(retries).describeTopic(topic);
        return IntStream.range(0, description.partitions().size())
                .mapToObj(index -> new PartitionOffset(
                        index,
                        description.id().toString(),
                        lacksEndOffset(index) ? PartitionOffset.UNDECLARED_END_OFFSET : PartitionOffset.UNKNOWN_OFFSET,
                        0,
                        new OffsetRange(
                                PartitionOffset.UNKNOWN_OFFSET,
                                lacksEndOffset(index) ? OffsetRange.UNDECLARED_END : getEndOffset(index))))
                .toList();
    }

    private boolean lacksEndOffset(int partition) {
        return endOffsets != null && !endOffsets.containsKey(partition);
    }

    private long getEndOffset(int partition) {
        return endOffsets == null ? OffsetRange.NO_END : endOffsets.getOrDefault(partition, 0L);
    }

    private List<PartitionOffset> findStartOffsets(RetryLoop retries) {
        List<PartitionOffset> partitions = describePartitions(retries);
        List<Long> oldestOffsets =
                TopicOffsets.listOffsets(retries, topic, partitions.size(), OffsetQuery.Target.LOG_START);
        List<Long> offsets = start.equals(OffsetQuery.Target.LOG_START)
                ? oldestOffsets
                : searchStartPosition(retries, partitions.size());
        return IntStream.range(0, partitions.size())
                .mapToObj(index -> new PartitionOffset(
                        index,
                        partitions.get(index).identity(),
                        startOffsets.getOrDefault(index, offsets.get(index)),
                        0,
                        new OffsetRange(
                                startOffsets.getOrDefault(index, oldestOffsets.get(index)),
                                partitions.get(index).getEndOffset())))
                .toList();
    }

    private List<Long> searchStartPosition(RetryLoop retries, int partitionCount) {
        boolean isSearch = start.timestamp() >= 0;
        // A partition without a record from the timestamp on starts at the end that it had before the search.
        List<Long> offsets = TopicOffsets.listOffsets(
                retries, topic, partitionCount, isSearch ? OffsetQuery.Target.HIGH_WATERMARK : start);
        try {
            List<Long> matches = isSearch ? TopicOffsets.listOffsets(retries, topic, partitionCount, start) : offsets;
            hasStartSearchFailed = false;
            return IntStream.range(0, partitionCount)
                    .mapToObj(index -> (matches.get(index) >= 0 ? matches : offsets).get(index))
                    .toList();
        } catch (TimeoutException exception) {
            // The search may need tiered storage, without which an existing job can run.
            LOGGER.warn("The offsets of the start timestamp are unknown: {}", exception.getMessage());
            hasStartSearchFailed = true;
            return Collections.nCopies(partitionCount, PartitionOffset.UNKNOWN_OFFSET);
        }
    }

    @Override
    public SourceReader<ConsumerRecord<byte[], byte[]>> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
        List<PartitionOffset> starts = partitions.stream()
                .map(start -> start.limitEndOffset(getEndOffset(start.partition())))
                .toList();
        var reader = openUnboundedReader(starts, wakeUp);
        return endOffsets == null ? reader : new BoundedReader<>(reader, starts, wakeUp);
    }

    private SourceReader<ConsumerRecord<byte[], byte[]>> openUnboundedReader(
            List<PartitionOffset> partitions, Runnable wakeUp) {
        if (partitions.isEmpty()) {
            return new KafkaReader.Empty();
        }
        var identifiedTopic =
                new Fetcher.Topic(properties, topic, partitions.get(0).identity());
        partitions.forEach(offset -> identifiedTopic.checkId(offset.identity()));
        ReaderAlignment current = alignment;
        if (current == null) {
            throw new ConnectorException(
                    ("The source of topic '%s' has no alignment, so added partitions would reorder its keys. A source that wraps it"
                                    + " must forward discoverKeyMovement, discoverBoundaries and setAlignment")
                            .formatted(topic));
        }
        for (PartitionOffset start : partitions) {
            if (lacksEndOffset(start.partition()) && !current.permitsUndeclaredEnd(start.partition())) {
                throw new ConnectorException(
                        ("endOffsets=%s lacks partition=%d of topic '%s'; an offset of 0 omits it. To tolerate a partition that is added"
                                        + " while the job runs, the source that wraps this one must keep the range of each PartitionOffset")
                                .formatted(endOffsets, start.partition(), topic));
            }
        }
        if (current.getPartitionCounts().size() == 1) {
            return new KafkaReader(identifiedTopic, List.copyOf(partitions), current, wakeUp);
        }
        BoundaryLog.requireKnownBoundaries(identifiedTopic);
        return new MergingReader(
                identifiedTopic,
                List.copyOf(partitions),
                current,
                getSwitchTimeoutMillis(),
                MergingReader.DEFAULT_BUFFER_BYTES,
                wakeUp);
    }

    /** Returns the time after an addition in which producers may still write with the former partition count. */
    private long getSwitchTimeoutMillis() {
        long ageMillis = getClients().consumerConfig.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG);
        return Math.max(DEFAULT_METADATA_AGE_MILLIS, Math.min(ageMillis, Integer.MAX_VALUE)) + SEND_TIMEOUT_MILLIS;
    }

    /**
     * Collects the settings of a {@link KafkaSource}. The start position applies only to a new job. An existing job that adds the source
     * starts at the oldest records, or at the offsets of {@link #startAtOffsets}.
     */
    public static final class Builder {
        private final KafkaCluster cluster;
        private final String topic;
        private OffsetQuery.Target start = OffsetQuery.Target.LOG_START;
        private Map<Integer, Long> startOffsets = Map.of();
        private @Nullable Map<Integer, Long> endOffsets;
        private @Nullable String groupId;
        private @Nullable List<Integer> formerPartitionCounts;

        private Builder(KafkaCluster cluster, String topic) {
            this.cluster = cluster;
            this.topic = topic;
        }

        /** Starts at the oldest retained record. This is the default. */
        public Builder startAtEarliest() {
            start = OffsetQuery.Target.LOG_START;
            return this;
        }

        /** Starts after the records that are visible when the job is created. */
        public Builder startAtLatest() {
            start = OffsetQuery.Target.LAST_STABLE;
            return this;
        }

        /** Starts each partition at its first record whose timestamp is at least {@code timestamp}, or else at its end. */
        public Builder startAtTimestamp(Instant timestamp) {
            if (timestamp.isBefore(Instant.EPOCH)) {
                throw new IllegalArgumentException(
                        "timestamp=%s must not be before %s".formatted(timestamp, Instant.EPOCH));
            }
            // A search of committed records finds none behind an open transaction.
            start = new OffsetQuery.Target(timestamp.toEpochMilli(), IsolationLevel.READ_UNCOMMITTED);
            return this;
        }

        /** Starts the partitions in {@code offsetsByPartition} at those offsets, and the others at the start position. */
        public Builder startAtOffsets(Map<Integer, Long> offsetsByPartition) {
            startOffsets = copyOffsets(offsetsByPartition);
            return this;
        }

        /** Makes the source bounded: each partition ends before its offset. {@code offsetsByPartition} must name all that the topic has when this version of the job first starts. */
        public Builder endAtOffsets(Map<Integer, Long> offsetsByPartition) {
            endOffsets = copyOffsets(offsetsByPartition);
            return this;
        }

        private static Map<Integer, Long> copyOffsets(Map<Integer, Long> offsetsByPartition) {
            offsetsByPartition.forEach((partition, offset) -> {
                if (partition < 0 || offset < 0) {
                    throw new IllegalArgumentException(
                            "partition=%d and offset=%d must not be negative".formatted(partition, offset));
                }
            });
            return new TreeMap<>(offsetsByPartition);
        }

        /** Names the consumer group that shows the job's offsets. The default is {@code keylane-} and the job's name. */
        public Builder setConsumerGroup(String newGroupId) {
            if (newGroupId.isBlank()) {
                throw new IllegalArgumentException("groupId must not be empty");
            }
            groupId = newGroupId;
            return this;
        }

        /**
         * Declares the lower partition counts with which any input of a new job was or will be written; no argument declares that there
         * are none. The job begins with a merge unless each ended in a planned addition. Without this call, it merges unless a sample of keys matches a default partitioner.
         */
        public Builder setFormerPartitionCounts(int... counts) {
            if (Arrays.stream(counts).anyMatch(count -> count < 1)) {
                throw new IllegalArgumentException(
                        "formerPartitionCounts=%s must be positive".formatted(Arrays.toString(counts)));
            }
            formerPartitionCounts = Arrays.stream(counts).boxed().toList();
            return this;
        }

        public KafkaSource build() {
            return new KafkaSource(this);
        }
    }
}
