package io.keylane.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.cli.demo.Checker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedPartitionIT extends FraudClusterFixture {
    private static final int MAX_PART_BYTES = 256 << 10;
    private static final int PURCHASE_COUNT = 20_000;

    @Test
    void readsAddedPartitionAndTruncatesItsOversizedInvalidRecords() throws Exception {
        Checker.Workload workload = createTopics("smoke");
        String address = findAddress(workload);
        String topic = workload.topicPrefix() + "payments";
        startCluster(workload).requireSuccess();
        byte[] atLimit = createBytes(MAX_PART_BYTES);
        byte[] largeKey = createBytes(MAX_PART_BYTES + 1);
        byte[] largeValue = createBytes(700_000);

        int partition = addPartition(address, topic);
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address), new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.send(new ProducerRecord<>(topic, partition, atLimit, atLimit))
                    .get();
            producer.send(new ProducerRecord<>(topic, partition, largeKey, largeValue))
                    .get();
            producer.send(new ProducerRecord<>(topic, partition, null, largeValue))
                    .get();
        }
        var rejected = readRecords(address, workload.topicPrefix() + "rejected-payments", 3);
        rejected.sort(
                (first, second) -> getHeader(first, "source-offset").compareTo(getHeader(second, "source-offset")));

        assertThat(rejected).map(record -> getHeader(record, "source-offset")).containsExactly("0", "1", "2");
        assertThat(rejected)
                .map(record -> getHeader(record, "original-size"))
                .containsExactly(null, "962145", "700000");
        assertThat(rejected)
                .map(ConsumerRecord::key)
                .containsExactly(atLimit, Arrays.copyOf(largeKey, MAX_PART_BYTES), null);
        byte[] truncatedValue = Arrays.copyOf(largeValue, MAX_PART_BYTES);
        assertThat(rejected).map(ConsumerRecord::value).containsExactly(atLimit, truncatedValue, truncatedValue);
        assertThat(getStatus().path("job_state").asText()).isEqualTo("RUNNING");
    }

    @Test
    void keepsOrderOfCardsThatAddedPartitionMovesDuringBacklog() throws Exception {
        Checker.Workload workload = createTopics("smoke");
        String address = findAddress(workload);
        String topic = workload.topicPrefix() + "payments";
        startCluster(workload).requireSuccess();
        stopCluster();
        producePurchases(address, topic, 0, 0, null);
        addPartition(address, topic);
        producePurchases(address, topic, PURCHASE_COUNT, 0, null);
        startCluster(workload).requireSuccess();

        assertCardOrder(address, workload, 2);
    }

    @Test
    void keepsOrderOfCardsThatMoveAfterRestoreAndImport(@TempDir Path outputDirectory) throws Exception {
        Checker.Workload workload = createTopics("smoke");
        String address = findAddress(workload);
        String topic = workload.topicPrefix() + "payments";
        startCluster(workload).requireSuccess();
        addPartition(address, topic);
        Keylane.waitUntil(
                "an attempt reads the added partition",
                () -> getStatus().path("attempt").asInt() > 1);
        Path savepoint = outputDirectory.resolve("savepoint");
        Keylane.runCommand("savepoint", "create", getTarget(), savepoint).requireSuccess();
        Keylane.runCommand("savepoint", "restore", getTarget(), "--replace", "--repeat-output", savepoint)
                .requireSuccess();
        Path export = Files.writeString(
                outputDirectory.resolve("state.jsonl"),
                Keylane.runCommand("state", "export", getTarget()).output());
        Keylane.runCommand("state", "import", getTarget(), "--replace", export).requireSuccess();
        stopCluster();
        producePurchases(address, topic, 0, 1, null);
        producePurchases(address, topic, PURCHASE_COUNT, 0, null);
        startCluster(workload).requireSuccess();

        assertCardOrder(address, workload, 2);
    }

    /** Timestamps decrease at each addition, so a merge would reverse the moved cards. */
    @Test
    void keepsOrderThroughPlannedAdditionsAfterSavepoint(@TempDir Path outputDirectory) throws Exception {
        Checker.Workload workload = createTopics("smoke");
        String address = findAddress(workload);
        String topic = workload.topicPrefix() + "payments";
        startCluster(workload).requireSuccess();
        Path savepoint = outputDirectory.resolve("savepoint");
        Keylane.runCommand("savepoint", "create", getTarget(), savepoint).requireSuccess();
        stopCluster();
        long nowMillis = System.currentTimeMillis();
        int partitionCount = producePurchases(address, topic, 0, 0, nowMillis);
        for (int round = 1; round < 3; round++) {
            Keylane.runCommand("add-partitions", "--bootstrap-servers", address, topic, partitionCount + 1)
                    .requireSuccess();
            partitionCount = producePurchases(address, topic, round * PURCHASE_COUNT, 0, nowMillis - round * 1000L);
        }
        Keylane.runCommand("savepoint", "restore", getTarget(), "--replace", savepoint)
                .requireSuccess();
        startCluster(workload).requireSuccess();

        assertCardOrder(address, workload, 3);
    }

    private static void assertCardOrder(String address, Checker.Workload workload, int roundCount) {
        Map<String, Integer> lastIndexByCard = new HashMap<>();
        for (var score : readRecords(address, workload.topicPrefix() + "scores", roundCount * PURCHASE_COUNT)) {
            int index =
                    Integer.parseInt(new String(score.value(), UTF_8).replaceFirst(".*\"purchase-(\\d+)\".*", "$1"));
            String card = new String(score.key(), UTF_8);
            assertThat(index).as(card).isGreaterThan(lastIndexByCard.getOrDefault(card, -1));
            lastIndexByCard.put(card, index);
        }
    }

    private static String findAddress(Checker.Workload workload) throws IOException {
        List<String> arguments = checker.getJobArguments(workload);
        return arguments.get(arguments.indexOf("--bootstrap-servers") + 1);
    }

    /** Returns the partition count of the producer, which has not learned of the last {@code unknownPartitionCount} partitions. */
    private static int producePurchases(
            String address, String topic, int firstIndex, int unknownPartitionCount, Long timestamp) {
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address), new ByteArraySerializer(), new ByteArraySerializer())) {
            int partitionCount = producer.partitionsFor(topic).size() - unknownPartitionCount;
            for (int index = firstIndex; index < firstIndex + PURCHASE_COUNT; index++) {
                String card = "card-" + index % 500;
                String purchase = """
                        {"event_id":"purchase-%d","type":"PURCHASE","card_id":"%s","merchant_id":"m","country":"US","amount":1,"event_time":%d}
                        """.formatted(index, card, index);
                byte[] key = card.getBytes(UTF_8);
                int partition = Utils.toPositive(Utils.murmur2(key)) % partitionCount;
                assertThat(producer.send(
                                new ProducerRecord<>(topic, partition, timestamp, key, purchase.getBytes(UTF_8))))
                        .isNotCancelled();
            }
            return partitionCount;
        }
    }

    private static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    /** Returns the index of the new partition. */
    private static int addPartition(String address, String topic) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
            int partitionCount = admin.describeTopics(List.of(topic))
                    .allTopicNames()
                    .get()
                    .get(topic)
                    .partitions()
                    .size();
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount + 1)))
                    .all()
                    .get();
            return partitionCount;
        }
    }

    private static List<ConsumerRecord<byte[], byte[]>> readRecords(String address, String topic, int recordCount) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers", address, "isolation.level", "read_committed", "auto.offset.reset", "earliest");
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList());
            Keylane.waitUntil("the rejected payments are visible", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return records.size() >= recordCount;
            });
        }
        return records;
    }

    private static String getHeader(ConsumerRecord<byte[], byte[]> record, String name) {
        Header header = record.headers().lastHeader(name);
        return header == null ? null : new String(header.value(), UTF_8);
    }
}
