package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.PartitionOffset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads interleaved committed and aborted transactions from random offsets, before and after their compaction. */
class CompactedTopicTest {
    private static final String TOPIC = "input";
    private static final Map<String, String> TOPIC_CONFIG = Map.of(
            "cleanup.policy", "compact",
            "compression.type", "lz4",
            "min.cleanable.dirty.ratio", "0",
            "segment.ms", "600000");
    private static final int TRANSACTION_COUNT = 60;
    private static final int START_OFFSET_COUNT = 20;

    private final Random random = new Random(1);
    private TestBroker broker;

    @Test
    @Timeout(120)
    void readsSameRecordsAsKafkaConsumer(@TempDir Path directory) throws Exception {
        try (TestBroker started = new TestBroker(directory, null)) {
            broker = started;
            broker.createTopic(TOPIC, TOPIC_CONFIG);
            long endOffset = produceTransactions();
            List<ConsumerRecord<byte[], byte[]>> records = consumeRecords(endOffset);
            assertThat(records).allMatch(record -> new String(record.value(), UTF_8).equals("committed"));
            assertReadsRecords(records, endOffset);
            assertThat(readMaxRemovalMillis(endOffset))
                    .as("markers and aborted records")
                    .isEqualTo(Long.MIN_VALUE);

            rollSegment();
            // The cleaner replaces the closed segment at once, with one record per key.
            List<ConsumerRecord<byte[], byte[]>> compactedRecords;
            do {
                compactedRecords = consumeRecords(endOffset);
            } while (compactedRecords.size() == records.size());
            assertReadsRecords(compactedRecords, endOffset);
            List<Long> keptOffsets =
                    compactedRecords.stream().map(ConsumerRecord::offset).toList();
            assertThat(records)
                    .filteredOn(record -> !keptOffsets.contains(record.offset()))
                    .map(ConsumerRecord::timestamp)
                    .last(InstanceOfAssertFactories.LONG)
                    .isLessThanOrEqualTo(readMaxRemovalMillis(endOffset));
            assertReportsRemovalThroughWrappers(endOffset);
        }
    }

    private void assertReportsRemovalThroughWrappers(long endOffset) throws InterruptedException {
        var source = KafkaSource.builder(
                        KafkaCluster.builder(broker.getAddress()).build(), TOPIC)
                .endAtOffsets(Map.of(0, endOffset))
                .build()
                .decodeRecords(record -> record);
        try (TestReader reader = new TestReader(source, source.discoverPartitions())) {
            reader.isBounded = true;
            reader.pollUntil(() -> !reader.endedPartitions.isEmpty());
            assertThat(reader.maxRemovalMillis).isPositive();
        }
    }

    private long readMaxRemovalMillis(long endOffset) throws InterruptedException {
        KafkaSource source = KafkaSource.builder(
                        KafkaCluster.builder(broker.getAddress()).build(), TOPIC)
                .build();
        try (TestReader reader = new TestReader(source, source.discoverPartitions())) {
            reader.pollUntil(() -> reader.nextOffset >= endOffset);
            return reader.maxRemovalMillis;
        }
    }

    /** Returns an offset that follows a committed record, which has a key of its own, and all other records. */
    private long produceTransactions() throws ExecutionException, InterruptedException {
        try (var first = broker.openProducer("first");
                var second = broker.openProducer("second")) {
            List<KafkaProducer<String, String>> producers = List.of(first, second);
            boolean[] commits = {true, false};
            producers.forEach(KafkaProducer::beginTransaction);
            for (int endedCount = 0; endedCount < TRANSACTION_COUNT; ) {
                int index = random.nextInt(producers.size());
                KafkaProducer<String, String> producer = producers.get(index);
                for (int remainingCount = 1 + random.nextInt(8); remainingCount > 0; remainingCount--) {
                    String value = commits[index] ? "committed" : "aborted";
                    assertThat(producer.send(new ProducerRecord<>(TOPIC, "key-" + random.nextInt(100), value)))
                            .isNotCancelled();
                }
                producer.flush();
                if (random.nextBoolean()) {
                    endTransaction(producer, commits[index]);
                    endedCount++;
                    commits[index] = random.nextBoolean();
                    producer.beginTransaction();
                }
            }
            endTransaction(first, commits[0]);
            endTransaction(second, commits[1]);
            return commitRecord(first, "last") + 1;
        }
    }

    private static void endTransaction(KafkaProducer<String, String> producer, boolean commits) {
        if (commits) {
            producer.commitTransaction();
        } else {
            producer.abortTransaction();
        }
    }

    private static long commitRecord(KafkaProducer<String, String> producer, String key)
            throws ExecutionException, InterruptedException {
        producer.beginTransaction();
        long offset = producer.send(new ProducerRecord<>(TOPIC, key, "committed"))
                .get()
                .offset();
        producer.commitTransaction();
        return offset;
    }

    /** The cleaner skips the active segment. A timestamp that exceeds its first by {@code segment.ms} starts a new one. */
    private void rollSegment() throws ExecutionException, InterruptedException {
        try (var producer = broker.openProducer("third")) {
            producer.beginTransaction();
            long timestamp = System.currentTimeMillis() + Duration.ofMinutes(30).toMillis();
            producer.send(new ProducerRecord<>(TOPIC, 0, timestamp, "roll", "aborted"))
                    .get();
            producer.abortTransaction();
        }
    }

    /** A fetch size of one byte makes each batch a response of its own. */
    private void assertReadsRecords(List<ConsumerRecord<byte[], byte[]>> records, long endOffset)
            throws InterruptedException {
        for (int index = 0; index < START_OFFSET_COUNT; index++) {
            long startOffset = index < 3 ? 0 : random.nextLong(endOffset);
            KafkaCluster cluster = KafkaCluster.builder(broker.getAddress())
                    .setProperty("consumer.fetch.min.bytes", "1")
                    .setProperty(
                            "consumer.max.partition.fetch.bytes",
                            List.of("1", "700", "1000000").get(index % 3))
                    .build();
            KafkaSource source = KafkaSource.builder(cluster, TOPIC).build();
            String topicId = source.discoverPartitions().get(0).identity();
            try (TestReader reader = new TestReader(source, List.of(new PartitionOffset(0, topicId, startOffset)))) {
                reader.pollUntil(() -> reader.nextOffset >= endOffset);
                assertThat(describeRecords(reader.records, 0))
                        .as("records from startOffset=%d", startOffset)
                        .isEqualTo(describeRecords(records, startOffset));
            }
        }
    }

    private List<ConsumerRecord<byte[], byte[]>> consumeRecords(long endOffset) {
        TopicPartition partition = new TopicPartition(TOPIC, 0);
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<byte[], byte[]>(
                new ClientProperties(broker.getAddress(), Map.of()).createConsumerConfig())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        return records;
    }

    private static List<String> describeRecords(List<ConsumerRecord<byte[], byte[]>> records, long startOffset) {
        return records.stream()
                .filter(record -> record.offset() >= startOffset)
                .map(record ->
                        "%d %d %s".formatted(record.offset(), record.timestamp(), new String(record.key(), UTF_8)))
                .toList();
    }
}
