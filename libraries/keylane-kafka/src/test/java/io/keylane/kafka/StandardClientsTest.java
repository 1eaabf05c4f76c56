package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.StreamWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the connector with {@link KafkaProducer} and {@link KafkaConsumer} on the same random records. */
class StandardClientsTest extends BrokerFixture {
    private static final int PARTITION_COUNT = 3;
    private static final int RECORD_COUNT = 3000;

    @ParameterizedTest
    @CsvSource({
        "none, CreateTime",
        "gzip, CreateTime",
        "snappy, CreateTime",
        "lz4, CreateTime",
        "lz4, LogAppendTime",
        "zstd, CreateTime"
    })
    void readsSameRecordsAsKafkaConsumer(String compression, String timestampType) throws Exception {
        String name = createPartitionedTopic("input-" + compression + timestampType, timestampType);
        produceRecords(generateRecords(name), compression);
        long startOffset = 7;
        List<String> expected = consumeRecords(name).stream()
                .filter(record -> record.offset() >= startOffset)
                .map(StandardClientsTest::describeInput)
                .toList();
        source = KafkaSource.builder(cluster, name).build();
        List<PartitionOffset> withinFirstBatches = source.discoverPartitions().stream()
                .map(start -> new PartitionOffset(start.partition(), start.identity(), startOffset))
                .toList();
        try (TestReader reader = new TestReader(source, withinFirstBatches)) {
            reader.pollUntil(() -> reader.records.size() >= expected.size());
            assertThat(sortByPartition(reader.records).stream().map(StandardClientsTest::describeInput))
                    .containsExactlyElementsOf(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void writesSameRecordsAsKafkaProducer(String compression) {
        String expectedTopic = createPartitionedTopic("expected-" + compression, "CreateTime");
        String actualTopic = createPartitionedTopic("actual-" + compression, "CreateTime");
        List<ProducerRecord<byte[], byte[]>> records = generateRecords(expectedTopic);
        produceRecords(records, compression);
        publishRecords(actualTopic, records, Map.of("compression.type", compression, "batch.size", "30000"));
        assertThat(consumeRecords(actualTopic).stream().map(StandardClientsTest::describeContent))
                .containsExactlyElementsOf(consumeRecords(expectedTopic).stream()
                        .map(StandardClientsTest::describeContent)
                        .toList());
    }

    @Test
    void usesConfiguredPartitioner() {
        String name = createPartitionedTopic("round-robin", "CreateTime");
        List<ProducerRecord<byte[], byte[]>> records = IntStream.range(0, RECORD_COUNT)
                .mapToObj(index -> new ProducerRecord<>(name, new byte[1], new byte[1]))
                .toList();
        publishRecords(name, records, Map.of("partitioner.class", RoundRobinPartitioner.class.getName()));
        assertThat(consumeRecords(name))
                .filteredOn(record -> record.partition() == 0)
                .hasSize(RECORD_COUNT / PARTITION_COUNT);
    }

    private static String createPartitionedTopic(String name, String timestampType) {
        broker.createTopic(new NewTopic(name, PARTITION_COUNT, (short) 1)
                .configs(Map.of("message.timestamp.type", timestampType)));
        return name;
    }

    /** Some values are null, empty or larger than the cursor's window. */
    private static List<ProducerRecord<byte[], byte[]>> generateRecords(String name) {
        Random random = new Random(1);
        List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (int index = 0; index < RECORD_COUNT; index++) {
            int kind = random.nextInt(100);
            byte[] value = kind == 0 ? null : generateBytes(random, kind == 1 ? 70_000 : 3 * (kind - 2));
            long timestamp = System.currentTimeMillis() - random.nextInt(100_000);
            var record = new ProducerRecord<>(name, null, timestamp, generateBytes(random, 12), value);
            for (int headerCount = random.nextInt(3); headerCount > 0; headerCount--) {
                record.headers().add("é" + headerCount, generateBytes(random, 200));
            }
            records.add(record);
        }
        return records;
    }

    private static byte[] generateBytes(Random random, int maxLength) {
        byte[] bytes = new byte[random.nextInt(maxLength + 1)];
        random.nextBytes(bytes);
        return bytes;
    }

    private void publishRecords(
            String name, List<ProducerRecord<byte[], byte[]>> records, Map<String, String> properties) {
        KafkaSink<ProducerRecord<byte[], byte[]>> sink = KafkaSink.create(
                createClusterBuilder(broker.getAddress())
                        .setProperties(properties)
                        .build(),
                name,
                (record, writer) -> {
                    record.headers().forEach(header -> writer.addHeader(header.key(), header.value()));
                    writer.writeValue(record.value());
                    writer.writeKey(record.key());
                });
        sink.open();
        try (StreamWriter writer = sink.getDestination().openStream(name, 0)) {
            TestOutput.publishRecords(sink, writer, records.subList(0, RECORD_COUNT / 2));
            TestOutput.publishRecords(sink, writer, records.subList(RECORD_COUNT / 2, RECORD_COUNT));
        }
    }

    private static void produceRecords(List<ProducerRecord<byte[], byte[]>> records, String compression) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers", broker.getAddress(),
                "compression.type", compression,
                "batch.size", 200_000,
                "linger.ms", 1000,
                "max.in.flight.requests.per.connection", 1);
        try (var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
            records.forEach(record -> assertThat(producer.send(record)).isNotCancelled());
        }
    }

    private List<ConsumerRecord<byte[], byte[]>> consumeRecords(String name) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        try (var consumer =
                new KafkaConsumer<byte[], byte[]>(cluster.getProperties().createConsumerConfig())) {
            consumer.assign(IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(partition -> new TopicPartition(name, partition))
                    .toList());
            consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
            while (records.size() < RECORD_COUNT) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        return sortByPartition(records);
    }

    private static List<ConsumerRecord<byte[], byte[]>> sortByPartition(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.stream()
                .sorted(Comparator.comparingInt(ConsumerRecord::partition))
                .toList();
    }

    private static String describeContent(ConsumerRecord<byte[], byte[]> record) {
        return "%d %d %d %d %s"
                .formatted(
                        record.partition(),
                        Arrays.hashCode(record.key()),
                        record.serializedValueSize(),
                        Arrays.hashCode(record.value()),
                        Arrays.stream(record.headers().toArray())
                                .map(header -> header.key() + Arrays.hashCode(header.value()))
                                .toList());
    }

    private static String describeInput(ConsumerRecord<byte[], byte[]> record) {
        return "%s %s %d %d %s %s"
                .formatted(
                        describeContent(record),
                        record.topic(),
                        record.offset(),
                        record.timestamp(),
                        record.timestampType(),
                        record.leaderEpoch());
    }
}
