package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.MergeProgress;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.testsupport.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers of a topic that has grown from 2 to 3 partitions, which moves keys between all of them. */
class AddedPartitionTest extends BrokerFixture {
    private static final int KEY_COUNT = 30;
    private static final int BACKLOG_RECORD_COUNT = 1000;
    private static final long START_MILLIS = 1_700_000_000_000L;

    @TempDir
    Path temporaryDirectory;

    private int roundCount;
    private MergingReader mergingReader;

    @BeforeEach
    void produceAroundAddition() throws Exception {
        topic += "-growing";
        broker.createTopic(new NewTopic(topic, 3, (short) 1).configs(Map.of("retention.ms", "-1")));
        source = KafkaSource.builder(cluster, topic).build();
        produceRound(2, 0);
        // The first producer switches within a millisecond. A second one of the same keys lags by five minutes.
        produceRound(2, 600_000);
        produceRound(3, 600_000 + KEY_COUNT);
        produceRound(2, 602_000);
        produceRound(3, 604_000);
        produceRound(2, 899_000);
        produceRound(3, 2_000_000);
    }

    @Test
    void keepsOrderOfKeysThatMoveBetweenPartitions() throws Exception {
        var alignment = new ManualAlignment(List.of(2, 3));
        try (TestReader reader = new TestReader(source, source.discoverPartitions(), alignment)) {
            reader.pollUntil(() -> reader.records.size() == roundCount * KEY_COUNT);

            assertKeyOrder(reader);
            assertThat(alignment.isFinished).isFalse();
        }
    }

    @Test
    void waitsForOpenTransactionAndFinishesAfterItsRecords() throws Exception {
        var alignment = new ManualAlignment(List.of(2, 3));
        List<PartitionOffset> starts = source.discoverPartitions();
        var identifiedTopic =
                new Fetcher.Topic(cluster.getProperties(), topic, starts.get(0).identity());
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, START_MILLIS, "other", "0"))
                    .get();
            produceRound(2, 2_001_000);
            produceRound(3, 2_002_000);
            try (var reader = new TestReader(
                    starts,
                    wakeUp -> new MergingReader(
                            identifiedTopic, starts, alignment, 0, MergingReader.DEFAULT_BUFFER_BYTES, wakeUp))) {
                reader.pollUntil(() -> reader.getResponseCount(2) >= 2);
                assertThat(alignment.isFinished).isFalse();
                producer.commitTransaction();
                reader.pollUntil(() -> alignment.isFinished);

                assertThat(reader.records).hasSize(roundCount * KEY_COUNT + 1);
                assertKeyOrder(reader);
            }
        }
    }

    @Test
    void continuesTimeAndEndOfMergeInLaterAttempts() throws Exception {
        var alignment = new ManualAlignment(List.of(2, 3));
        alignment.progress = new MergeProgress(329_900, List.of());
        try (var reader = new TestReader(source, source.discoverPartitions(), alignment)) {
            reader.pollUntil(() -> alignment.isFinished);
        }
        MergeProgress firstProgress = alignment.progress;
        assertThat(firstProgress.endOffsets().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isEqualTo((long) roundCount * KEY_COUNT);

        // A merge that took a new end would wait for this transaction.
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, "other", "0")).get();
            alignment.isFinished = false;
            try (var reader = new TestReader(source, source.discoverPartitions(), alignment)) {
                reader.pollUntil(() -> alignment.isFinished);

                assertThat(reader.records).hasSize(roundCount * KEY_COUNT);
                assertKeyOrder(reader);
                assertThat(alignment.progress).isEqualTo(firstProgress);
            }
        }
    }

    @Test
    void emitsNoRecordThatIsNewerThanUnreadPartition() throws Exception {
        var alignment = new ManualAlignment(List.of(3));
        try (var reader = new TestReader(source, source.discoverPartitions().subList(1, 2), alignment)) {
            long offset = broker.produceRecords(List.of(new ProducerRecord<>(topic, 1, "key", "before")));
            reader.readThrough("before");
            broker.setPartitionCount(topic, 4);
            broker.produceRecords(List.of(new ProducerRecord<>(topic, 3, "key", "added")));
            broker.produceRecords(List.of(new ProducerRecord<>(topic, 1, "key", "after")));
            long responseCount = reader.getResponseCount(1);
            while (reader.getResponseCount(1) < responseCount + 2) {
                Thread.sleep(10);
            }

            assertThat(reader.readAvailableRecords()).isEmpty();
            assertThat(reader.nextOffset).isEqualTo(offset + 1);
            assertThat(alignment.hasAddedPartitions).isTrue();
            assertThat(reader.hasUnreadInput(1)).isTrue();
        }
    }

    @Test
    void answersRequestWithAcknowledgedRecordsUnlessPartitionWasAdded() throws Exception {
        try (var reader =
                new TestReader(source, source.discoverPartitions().subList(1, 2), new ManualAlignment(List.of(3)))) {
            for (int index = 0; index < 5; index++) {
                long offset = broker.produceRecords(List.of(new ProducerRecord<>(topic, 1, "key", "value")));
                assertThat(TestReader.awaitAnswer(reader.requestEndOffset(1))).isEqualTo(offset + 1);
            }
            broker.setPartitionCount(topic, 4);
            broker.produceRecords(List.of(new ProducerRecord<>(topic, 3, "key", "added")));
            LongSupplier request = reader.requestEndOffset(1);
            long responseCount = reader.getResponseCount(1);
            while (reader.getResponseCount(1) < responseCount + 2) {
                Thread.sleep(10);
            }

            assertThat(request.getAsLong()).isEqualTo(Long.MAX_VALUE);
        }
    }

    @Test
    void suspectsAdditionUnlessKeysAtStartMatchPartitionCount() throws Exception {
        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.POSSIBLY_MOVED);

        topic += "-constant";
        broker.createTopic(new NewTopic(topic, 3, (short) 1));
        source = KafkaSource.builder(cluster, topic).build();
        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.ON_ADDITION);
        broker.produceRecords(IntStream.range(0, 200)
                .mapToObj(index -> new ProducerRecord<>(topic, "key-" + index, "0"))
                .toList());
        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.ON_ADDITION);
    }

    @KnownIssue("A producer may still have the former count, but Kafka shows the same as for a topic that never grew.")
    @Test
    void failsToSuspectAdditionToTopicWithoutRecords() {
        createEmptyTopic(2);
        broker.setPartitionCount(topic, 3);

        KeyMovement movement = source.discoverKeyMovement();

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(movement).isEqualTo(KeyMovement.POSSIBLY_MOVED));
    }

    @Test
    void suspectsAdditionIfOnlyAnotherPartitionBeginsWithMovedKeys() throws Exception {
        createEmptyTopic(3);
        List<String> keys =
                IntStream.range(0, 200).mapToObj(index -> "key-" + index).toList();
        List<ProducerRecord<String, String>> formerRecords = keys.stream()
                .map(key -> new ProducerRecord<>(topic, RecordPartitioner.hashKey(key.getBytes(UTF_8), 2), key, "0"))
                .toList();
        broker.produceRecords(formerRecords);
        broker.deleteRecords(
                new TopicPartition(topic, 0),
                formerRecords.stream().filter(record -> record.partition() == 0).count());
        broker.produceRecords(
                keys.stream().map(key -> new ProducerRecord<>(topic, key, "1")).toList());

        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.POSSIBLY_MOVED);
    }

    @Test
    void suspectsAdditionLongBeforeStartSetting() throws Exception {
        broker.produceRecords(IntStream.range(0, 4000)
                .mapToObj(index -> new ProducerRecord<>(topic, "key-" + index, "0"))
                .toList());

        assertThat(KafkaSource.builder(cluster, topic).startAtLatest().build().discoverKeyMovement())
                .isEqualTo(KeyMovement.POSSIBLY_MOVED);
    }

    @Test
    void countsMatchingKeysOfAllPartitions() throws Exception {
        createEmptyTopic(8);
        broker.produceRecords(IntStream.range(0, 40)
                .mapToObj(index -> new ProducerRecord<>(topic, "key-" + index, "0"))
                .toList());

        assertThat(source.discoverKeyMovement()).isEqualTo(KeyMovement.ON_ADDITION);
    }

    /**
     * The backlog is twice the size of the windows, and each batch exceeds its partition's share of {@code bufferBytes}. A value of 600,000
     * bytes also exceeds its window, so most of those are fetched again.
     */
    @ParameterizedTest
    @CsvSource({"8, 3200, 10000, 10000", "32, 64, 600000, 600000", "32, 198, 600000, 1000"})
    void evictsResponsesBeyondBufferSizeWithoutLosingOrRepeatingRecords(
            int partitionCount, int recordCount, int maxValueBytes, int minValueBytes) throws Exception {
        IntUnaryOperator getValueBytes = index -> index % 3 == 0 ? maxValueBytes : minValueBytes;
        long bufferBytes = 2 << 20;
        createEmptyTopic(partitionCount);
        Map<String, Object> config =
                Map.of("bootstrap.servers", broker.getAddress(), "batch.size", 1_000_000, "linger.ms", 10_000);
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            for (int index = 0; index < recordCount; index++) {
                String value = "v".repeat(getValueBytes.applyAsInt(index));
                var unused = producer.send(
                        new ProducerRecord<>(topic, index % partitionCount, START_MILLIS + index, "key", value));
            }
        }
        List<PartitionOffset> starts = source.discoverPartitions();
        var identifiedTopic =
                new Fetcher.Topic(cluster.getProperties(), topic, starts.get(0).identity());
        var alignment = new ManualAlignment(List.of(2, partitionCount));
        var merging = new AtomicReference<MergingReader>();
        try (var reader = new TestReader(starts, wakeUp -> {
            merging.set(new MergingReader(identifiedTopic, starts, alignment, 0, bufferBytes, wakeUp));
            return merging.get();
        })) {
            reader.pollUntil(() -> {
                assertThat(merging.get().getRetainedBytes()).isLessThanOrEqualTo(bufferBytes);
                return alignment.isFinished;
            });

            assertThat(reader.records.stream()
                            .map(record -> (int) (record.timestamp() - START_MILLIS))
                            .toList())
                    .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
            assertThat(reader.records.stream()
                            .mapToInt(record -> record.value().length)
                            .toArray())
                    .isEqualTo(
                            IntStream.range(0, recordCount).map(getValueBytes).toArray());
        }
    }

    @Test
    void fetchesLargeRecordAgainAfterRetentionHasRemovedMarkerBeforeIt() throws Exception {
        createEmptyTopic(32);
        try (var aborting = broker.openProducer(topic)) {
            aborting.beginTransaction();
            aborting.send(new ProducerRecord<>(topic, 1, "key", "aborted")).get();
            aborting.abortTransaction();
            // The next transaction begins only after the marker.
            aborting.beginTransaction();
            aborting.send(new ProducerRecord<>(topic, 0, START_MILLIS, "key", "first"))
                    .get();
            aborting.commitTransaction();
        }
        String largeValue = "v".repeat(600_000);
        long largeOffset;
        Map<String, Object> config = Map.of("bootstrap.servers", broker.getAddress(), "compression.type", "gzip");
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(topic, 0, START_MILLIS + 1, "key", "second"))
                    .get();
            largeOffset = producer.send(new ProducerRecord<>(topic, 1, START_MILLIS + 2, "key", largeValue))
                    .get()
                    .offset();
        }
        List<PartitionOffset> starts = source.discoverPartitions();
        var identifiedTopic =
                new Fetcher.Topic(cluster.getProperties(), topic, starts.get(0).identity());
        var alignment = new ManualAlignment(List.of(2, 32));
        try (var reader = new TestReader(
                starts, wakeUp -> new MergingReader(identifiedTopic, starts, alignment, 0, 256 << 10, wakeUp))) {
            reader.readThrough("second");
            broker.deleteRecords(new TopicPartition(topic, 1), largeOffset);

            assertThat(reader.readThrough(largeValue)).hasSize(3);
        }
    }

    @Test
    void endsMergingPollWhenOutputIsFull() throws Exception {
        createEmptyTopic(2);
        produceRound(2, 0);
        List<PartitionOffset> starts = source.discoverPartitions();
        var identifiedTopic =
                new Fetcher.Topic(cluster.getProperties(), topic, starts.get(0).identity());
        var alignment = new ManualAlignment(List.of(1, starts.size()));
        try (var reader = new TestReader(
                starts, wakeUp -> new MergingReader(identifiedTopic, starts, alignment, 0, 256 << 10, wakeUp))) {
            assertThat(reader.findLargestPollOfFullOutput(3)).isEqualTo(1);
        }
    }

    /** A window holds about 25 of the misdated records, and an index on the heap does not hold the small ones. */
    @Test
    void scansBeyondWindowsForEarlierRecordsOfKeys() throws Exception {
        createEmptyTopic(64);
        List<ProducerRecord<String, String>> records = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            records.add(new ProducerRecord<>(topic, 0, START_MILLIS + 30_000, "large-" + index, "v".repeat(10_000)));
        }
        for (int index = 0; index < 140_000; index++) {
            records.add(new ProducerRecord<>(topic, 0, START_MILLIS + 30_000, "small-" + index, "0"));
        }
        for (int index = 0; index < KEY_COUNT; index++) {
            records.add(new ProducerRecord<>(topic, 0, START_MILLIS, "key-" + index, "1"));
            records.add(new ProducerRecord<>(topic, 40, START_MILLIS + 1000, "key-" + index, "2"));
        }
        broker.produceRecords(records);
        try (TestReader reader =
                new TestReader(source, source.discoverPartitions(), new ManualAlignment(List.of(32, 64)))) {
            reader.pollUntil(() -> reader.records.size() == records.size());

            assertKeyOrder(reader);
        }
    }

    /**
     * An open transaction prolongs the scan. Partition 1 has the earliest record, and the window of partition 0 has only misdated ones.
     * The large record is fetched again when it is next.
     */
    @ParameterizedTest
    @CsvSource({"retention.ms, 604800000", "retention.bytes, 1000000000"})
    void keepsOrderOfRecordsThatExpireDuringScan(String setting, String value) throws Exception {
        topic += "-expiring";
        broker.createTopic(new NewTopic(topic, 32, (short) 1).configs(Map.of(setting, value)));
        List<PartitionOffset> starts =
                KafkaSource.builder(cluster, topic).build().discoverPartitions();
        long oldMillis = System.currentTimeMillis() - TimeUnit.DAYS.toMillis(7) + TimeUnit.MINUTES.toMillis(30);
        List<ProducerRecord<String, String>> records = new ArrayList<>();
        records.add(new ProducerRecord<>(topic, 1, oldMillis - 1000, "quiet", "0"));
        for (int index = 0; index < 300; index++) {
            String padding = "v".repeat(index == 10 ? 600_000 : 10_000);
            records.add(new ProducerRecord<>(topic, 0, oldMillis + 30_000, "other-" + index, padding));
        }
        for (int index = 0; index < KEY_COUNT; index++) {
            records.add(new ProducerRecord<>(topic, 0, oldMillis, "key-" + index, "1"));
            records.add(new ProducerRecord<>(topic, 20, oldMillis + 1000, "key-" + index, "2"));
        }
        broker.produceRecords(records);
        long expiredOffset = 300 + KEY_COUNT;
        var identifiedTopic =
                new Fetcher.Topic(cluster.getProperties(), topic, starts.get(0).identity());
        var merging = new AtomicReference<MergingReader>();
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, "last", "0")).get();
            try (var reader = new TestReader(starts, wakeUp -> {
                merging.set(new MergingReader(
                        identifiedTopic, starts, new ManualAlignment(List.of(2, 32)), 0, 256 << 10, wakeUp));
                return merging.get();
            })) {
                reader.pollUntil(() -> merging.get().getSpooledOffset(0) == expiredOffset);
                broker.deleteRecords(new TopicPartition(topic, 0), expiredOffset);
                producer.commitTransaction();
                reader.pollUntil(() -> reader.records.size() == records.size() + 1);

                assertKeyOrder(reader);
                assertThat(reader.records)
                        .filteredOn(record -> record.partition() == 0)
                        .map(record -> record.offset())
                        .isEqualTo(
                                LongStream.rangeClosed(0, expiredOffset).boxed().toList());
                reader.pollUntil(() -> merging.get().getSpooledOffset(0) == 0);
            }
        }
    }

    @Test
    void readsRecordsThatBeginToExpireAfterScan() throws Exception {
        try (TestReader reader = openReaderAndExpireScannedBacklog(temporaryDirectory)) {
            reader.pollUntil(() -> reader.records.size() == BACKLOG_RECORD_COUNT + 1);

            assertThat(reader.nextOffset).isEqualTo(BACKLOG_RECORD_COUNT);
        }
    }

    @Test
    void readsSpooledRecordsInNextAttempt() throws Exception {
        List<PartitionOffset> checkpoint = createCheckpointOfExpiredBacklog();
        var identifiedTopic = new Fetcher.Topic(
                cluster.getProperties(), topic, checkpoint.get(0).identity());
        try (var reader = new TestReader(
                checkpoint,
                wakeUp -> new MergingReader(
                        identifiedTopic,
                        checkpoint,
                        new ManualAlignment(List.of(2, 32)),
                        0,
                        256 << 10,
                        temporaryDirectory,
                        wakeUp))) {
            reader.pollUntil(() -> reader.nextOffsets.getOrDefault(0, 0L) == BACKLOG_RECORD_COUNT);

            assertThat(reader.records)
                    .filteredOn(record -> record.partition() == 0)
                    .map(record -> record.offset())
                    .isEqualTo(LongStream.range(checkpoint.get(0).offset(), BACKLOG_RECORD_COUNT)
                            .boxed()
                            .toList());
        }
    }

    /** The second reader has another temporary directory. */
    @KnownIssue("The spool ends with its process.")
    @Test
    void failsToReadSpooledRecordsOnOtherWorker() throws Exception {
        List<PartitionOffset> checkpoint = createCheckpointOfExpiredBacklog();
        try (var reader = new TestReader(source, checkpoint, new ManualAlignment(List.of(2, 32)))) {
            assertThatExceptionOfType(AssertionError.class)
                    .isThrownBy(() -> assertThatCode(() -> reader.pollUntil(() -> !reader.records.isEmpty()))
                            .doesNotThrowAnyException())
                    .withMessageContaining("no longer has the next offsets");
        }
    }

    @Test
    void resumesSpoolingOnceDirectoryIsWritable() throws Exception {
        Path spoolDirectory = temporaryDirectory.resolve("spool");
        try (TestReader reader = openReaderOfExpiringBacklog(spoolDirectory)) {
            pollWithoutOutputUntil(reader, mergingReader::isSpoolFull);
            Files.createDirectory(spoolDirectory);

            pollWithoutOutputUntil(reader, () -> mergingReader.getSpooledOffset(0) == BACKLOG_RECORD_COUNT);
            broker.deleteRecords(new TopicPartition(topic, 0), BACKLOG_RECORD_COUNT);
            reader.pollUntil(() -> reader.records.size() == BACKLOG_RECORD_COUNT + 1);

            assertThat(reader.records)
                    .filteredOn(record -> record.partition() == 0)
                    .map(record -> record.offset())
                    .isEqualTo(LongStream.range(0, BACKLOG_RECORD_COUNT).boxed().toList());
        }
    }

    @KnownIssue("The spool has no other location. A missing directory fails each write, as a full one does.")
    @Test
    void failsToReadExpiredRecordsWithoutSpaceInTemporaryDirectory() throws Exception {
        try (TestReader reader = openReaderAndExpireScannedBacklog(temporaryDirectory.resolve("missing"))) {
            assertThatExceptionOfType(AssertionError.class)
                    .isThrownBy(() -> assertThatCode(
                                    () -> reader.pollUntil(() -> reader.records.size() == BACKLOG_RECORD_COUNT + 1))
                            .doesNotThrowAnyException())
                    .withMessageContaining("no longer has the next offsets");
        }
    }

    private List<PartitionOffset> createCheckpointOfExpiredBacklog() throws Exception {
        try (TestReader reader = openReaderAndExpireScannedBacklog(temporaryDirectory)) {
            List<PartitionOffset> checkpoint = new ArrayList<>(source.discoverPartitions());
            checkpoint.set(0, reader.getCheckpoint().get(0));
            return checkpoint;
        }
    }

    private TestReader openReaderAndExpireScannedBacklog(Path spoolDirectory) throws Exception {
        TestReader reader = openReaderOfExpiringBacklog(spoolDirectory);
        pollWithoutOutputUntil(
                reader, () -> mergingReader.getSpooledOffset(0) >= BACKLOG_RECORD_COUNT || mergingReader.isSpoolFull());
        broker.deleteRecords(new TopicPartition(topic, 0), BACKLOG_RECORD_COUNT);
        return reader;
    }

    private void pollWithoutOutputUntil(TestReader reader, BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            mergingReader.pollRecords(reader, 0);
            Thread.sleep(10);
        }
    }

    /** The quiet partition's record requests the only scan. The retention is lowered after it. */
    private TestReader openReaderOfExpiringBacklog(Path spoolDirectory) throws Exception {
        topic += "-expiring";
        broker.createTopic(new NewTopic(topic, 32, (short) 1).configs(Map.of("retention.ms", "-1")));
        source = KafkaSource.builder(cluster, topic).build();
        List<PartitionOffset> starts = source.discoverPartitions();
        long retentionMillis = TimeUnit.DAYS.toMillis(7);
        long oldMillis = System.currentTimeMillis() - retentionMillis + TimeUnit.MINUTES.toMillis(30);
        List<ProducerRecord<String, String>> records = new ArrayList<>();
        records.add(new ProducerRecord<>(topic, 1, oldMillis - 1000, "quiet", "0"));
        for (int index = 0; index < BACKLOG_RECORD_COUNT; index++) {
            records.add(new ProducerRecord<>(topic, 0, oldMillis + index, "other-" + index, "v".repeat(10_000)));
        }
        broker.produceRecords(records);
        var identifiedTopic =
                new Fetcher.Topic(cluster.getProperties(), topic, starts.get(0).identity());
        var reader = new TestReader(starts, wakeUp -> {
            mergingReader = new MergingReader(
                    identifiedTopic, starts, new ManualAlignment(List.of(2, 32)), 0, 256 << 10, spoolDirectory, wakeUp);
            return mergingReader;
        });
        reader.pollUntil(() -> reader.records.size() >= 10);
        broker.changeConfig(
                new ConfigResource(ConfigResource.Type.TOPIC, topic), "retention.ms", Long.toString(retentionMillis));
        return reader;
    }

    @Test
    void findsOnlyLastHourOfLongRetention() throws Exception {
        createEmptyTopic(1);
        broker.changeConfig(
                new ConfigResource(ConfigResource.Type.TOPIC, topic),
                "retention.ms",
                Long.toString(TimeUnit.DAYS.toMillis(7)));
        var monitor = new RetentionMonitor(new Fetcher.Topic(cluster.getProperties(), topic, ""), 1, () -> {});

        while (!isExpiring(monitor, 0, TimeUnit.DAYS.toMillis(7) - TimeUnit.MINUTES.toMillis(50))) {
            monitor.requestLookup();
            Thread.sleep(10);
        }

        assertThat(isExpiring(monitor, 0, TimeUnit.DAYS.toMillis(6))).isFalse();
    }

    /** The partition has the offsets 40 to 119. {@code ageMillis} and {@code offset} are those of the last expiring record. A segment has 1 GiB. */
    @ParameterizedTest
    @CsvSource({
        "retention.ms, 4000000, 3100000, 60, 60",
        "retention.bytes, 8000000000, 0, 59, 60",
        "retention.bytes, 2147483648, 0, 79, 80"
    })
    void findsRecordsInLastQuarterOfRetention(
            String setting, String value, long ageMillis, long offset, long safeOffset) throws Exception {
        createEmptyTopic(1);
        broker.changeConfig(new ConfigResource(ConfigResource.Type.TOPIC, topic), setting, value);
        broker.produceRecords(Collections.nCopies(120, new ProducerRecord<>(topic, "0")));
        broker.deleteRecords(new TopicPartition(topic, 0), 40);
        var answer = new CountDownLatch(1);
        var monitor = new RetentionMonitor(new Fetcher.Topic(cluster.getProperties(), topic, ""), 1, answer::countDown);
        monitor.requestLookup();
        answer.await();

        assertThat(isExpiring(monitor, offset, ageMillis)).isTrue();
        assertThat(isExpiring(monitor, safeOffset, 2_900_000)).isFalse();
    }

    @Test
    void dividesBufferAmongOpenReaders() {
        List<PartitionOffset> starts = source.discoverPartitions();
        var identifiedTopic =
                new Fetcher.Topic(cluster.getProperties(), topic, starts.get(0).identity());
        long processBytes = Runtime.getRuntime().maxMemory() / 16;
        try (var first = new MergingReader(
                        identifiedTopic, starts, new ManualAlignment(List.of(2, 3)), 0, processBytes, () -> {});
                var second = new TestReader(
                        starts,
                        wakeUp -> new MergingReader(
                                identifiedTopic,
                                starts,
                                new ManualAlignment(List.of(2, 3)),
                                0,
                                processBytes,
                                wakeUp))) {
            first.pollRecords(second, 1);

            assertThat(first.getBufferBytes()).isEqualTo(processBytes / 2);
        }
    }

    /** With an equal share for each partition, the backlog needs over 60 fetches, each of which waits for {@code fetch.max.wait.ms}. */
    @Test
    @Timeout(45)
    void fetchesBacklogOfOnePartitionAmongManyIdleOnes() throws Exception {
        createEmptyTopic(128);
        String value = "v".repeat(5000);
        broker.produceRecords(IntStream.range(0, 800)
                .mapToObj(index -> new ProducerRecord<>(topic, 7, "key", value))
                .toList());
        source = KafkaSource.builder(
                        createClusterBuilder(broker.getAddress())
                                .setProperty("fetch.max.wait.ms", "1000")
                                .build(),
                        topic)
                .build();
        try (TestReader reader =
                new TestReader(source, source.discoverPartitions(), new ManualAlignment(List.of(2, 128)))) {
            reader.pollUntil(() -> reader.records.size() == 800);

            assertThat(reader.records).map(record -> record.offset()).isSorted().doesNotHaveDuplicates();
        }
    }

    private static boolean isExpiring(RetentionMonitor monitor, long offset, long ageMillis) {
        return monitor.isExpiring(0, offset, System.currentTimeMillis() - ageMillis);
    }

    private void createEmptyTopic(int partitionCount) {
        topic += "-empty";
        broker.createTopic(new NewTopic(topic, partitionCount, (short) 1).configs(Map.of("retention.ms", "-1")));
        source = KafkaSource.builder(cluster, topic).build();
        // It waits for all leaders. A producer whose first batch is refused may send its second one first.
        assertThat(source.discoverPartitions()).hasSize(partitionCount);
    }

    private void produceRound(int partitionCount, long delayMillis) throws Exception {
        String value = Integer.toString(roundCount++);
        broker.produceRecords(IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "key-" + index)
                .map(key -> {
                    int partition = RecordPartitioner.hashKey(key.getBytes(UTF_8), partitionCount);
                    // Moved keys reach the old partitions before any reaches the added one.
                    return new ProducerRecord<>(topic, partition, START_MILLIS + delayMillis + partition, key, value);
                })
                .toList());
    }

    private static void assertKeyOrder(TestReader reader) {
        Map<String, List<String>> valuesByKey = reader.records.stream()
                .collect(Collectors.groupingBy(
                        record -> new String(record.key(), UTF_8),
                        Collectors.mapping(record -> new String(record.value(), UTF_8), Collectors.toList())));
        valuesByKey.forEach((key, values) -> assertThat(values).as(key).isSorted());
    }

    static final class ManualAlignment implements ReaderAlignment {
        final List<Integer> partitionCounts;
        volatile boolean hasAddedPartitions;
        boolean isFinished;
        int firstPermittedPartition;
        List<Long> offsetLimits = List.of();
        MergeProgress progress = MergeProgress.INITIAL;

        ManualAlignment(List<Integer> partitionCounts) {
            this.partitionCounts = partitionCounts;
        }

        @Override
        public List<Integer> getPartitionCounts() {
            return partitionCounts;
        }

        @Override
        public void reportAddedPartitions() {
            hasAddedPartitions = true;
        }

        @Override
        public long getOffsetLimit(int partition) {
            return offsetLimits.isEmpty() ? Long.MAX_VALUE : offsetLimits.get(partition);
        }

        @Override
        public boolean permitsUndeclaredEnd(int partition) {
            return partition >= firstPermittedPartition;
        }

        @Override
        public MergeProgress getMergeProgress() {
            return progress;
        }

        @Override
        public void reportMergeProgress(MergeProgress newProgress, boolean hasBacklog) {
            progress = newProgress;
        }

        @Override
        public void finishAlignment() {
            isFinished = true;
        }
    }
}
