package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.cli.demo.Checker;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves the fraud job to a second Kafka cluster, whose mirror of the input has other offsets. */
class RegionalRecoveryIT extends FraudClusterFixture {
    @Test
    void continuesExactlyOnceOnMirror(@TempDir Path mirrorDirectory) throws Exception {
        // The complete input, of which the job's topic gets the first half.
        Checker.Workload generated = describeWorkload("smoke");
        checker.startCommand("produce", generated).waitForReport();
        Checker.Workload workload = createTopics("smoke");
        String topic = workload.topicPrefix() + "payments";
        String originalServers = checker.getJobArguments(workload).get(1);
        var payments = readRecords(originalServers, generated.topicPrefix() + "payments");
        payments.sort(Comparator.comparingLong(ConsumerRecord::offset));
        int halfCount = payments.size() / 2;
        writeRecords(originalServers, topic, payments.subList(0, halfCount));
        long abortedCount = abortRecords(originalServers, topic, payments.subList(0, 100));
        startCluster(workload, "--workers", "1", "--set", "job.key-groups=16").requireSuccess();
        Keylane.waitUntil(
                "the input is committed", () -> Keylane.getCommittedCount(getTarget()) == halfCount + abortedCount);
        String savepoint = takeScheduledSavepoints();
        stopCluster();

        Checker originalChecker = checker;
        try (var mirrorChecker = new Checker(Installation.getCurrent(), mirrorDirectory, Keylane.findFreePorts())) {
            checker = mirrorChecker;
            checker.startBroker();
            checker.startCommand("produce", workload, "--topics-only").waitForReport();
            String mirrorServers = checker.getJobArguments(workload).get(1);

            directory = directory.resolveSibling("cluster 2");
            cluster = new LocalCluster(Installation.getCurrent(), directory);
            basePort = Keylane.findFreePorts();

            writeRecords(mirrorServers, topic, payments);
            mirrorOutput(originalServers, mirrorServers, workload);
            startCluster(workload, "--workers", "1", "--restore", savepoint, "--translate-offsets")
                    .requireFailure("--repeat-output");
            Path offsetsFile = writeFirstOffset(savepoint, payments.subList(0, halfCount));
            startCluster(
                            workload,
                            "--workers",
                            "1",
                            "--restore",
                            savepoint,
                            "--translate-offsets",
                            "--source-offsets",
                            offsetsFile.toString(),
                            "--repeat-output")
                    .requireSuccess();

            assertThat(verifyOutput(workload)).isEqualTo(payments.size());
        } finally {
            checker = originalChecker;
        }
    }

    /** Returns the second of two savepoints, whose retention has deleted the first. The job has published nothing after it. */
    private String takeScheduledSavepoints() throws IOException {
        Path parent = directory.resolveSibling("savepoints");
        List<?> command = List.of("savepoint", "schedule", getTarget(), "--portable", "--keep", 1, parent);
        Keylane.runCommand(command).requireSuccess();
        cluster.createClient(null).stopJob(Keylane.TIMEOUT);
        assertThat(Keylane.runCommand(command).requireSuccess().output()).contains("Deleted");
        try (Stream<Path> savepoints = Files.list(parent)) {
            return savepoints.map(Path::toString).collect(Collectors.joining());
        }
    }

    /** Translates one partition's offset by hand, in a file with a byte order mark. */
    private Path writeFirstOffset(String savepoint, List<ConsumerRecord<byte[], byte[]>> processedRecords)
            throws IOException {
        var offset = (ObjectNode) Keylane.runCommand("savepoint", "offsets", savepoint)
                .parseJson()
                .path("source_offsets")
                .get(0);
        long mirrorOffset = processedRecords.stream()
                .filter(record -> record.partition() == offset.path("partition").asInt())
                .count();
        assertThat(offset.path("offset").asLong()).isGreaterThan(mirrorOffset);
        offset.put("offset", mirrorOffset);
        return Files.writeString(
                directory.resolveSibling("offsets.json"), "\uFEFF{\"source_offsets\":\r\n[" + offset + "]}\r\n");
    }

    /** Returns the number of offsets that the records and their markers take. */
    private static long abortRecords(String servers, String topic, List<ConsumerRecord<byte[], byte[]>> records)
            throws Exception {
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", servers, "transactional.id", topic),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            for (var record : records) {
                producer.send(new ProducerRecord<>(topic, record.partition(), record.key(), record.value()))
                        .get();
            }
            producer.abortTransaction();
        }
        return records.size()
                + records.stream().map(ConsumerRecord::partition).distinct().count();
    }

    private static void mirrorOutput(String originalServers, String mirrorServers, Checker.Workload workload)
            throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", mirrorServers))) {
            for (String topic : admin.listTopics().names().get()) {
                if (topic.startsWith(workload.topicPrefix())
                        && !topic.equals(workload.topicPrefix() + "payments")
                        && !topic.contains("progress")) {
                    writeRecords(mirrorServers, topic, readRecords(originalServers, topic));
                }
            }
        }
    }

    private static List<ConsumerRecord<byte[], byte[]>> readRecords(String servers, String topic) {
        try (var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", servers, "isolation.level", "read_committed"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList());
            consumer.seekToBeginning(consumer.assignment());
            List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
            consumer.endOffsets(consumer.assignment()).forEach((partition, endOffset) -> {
                while (consumer.position(partition) < endOffset) {
                    consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                }
            });
            return records;
        }
    }

    private static void writeRecords(String servers, String topic, List<ConsumerRecord<byte[], byte[]>> records)
            throws Exception {
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", servers, "max.in.flight.requests.per.connection", 1),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            for (var result : records.stream()
                    .map(record -> producer.send(new ProducerRecord<>(
                            topic,
                            record.partition(),
                            record.timestamp(),
                            record.key(),
                            record.value(),
                            record.headers())))
                    .toList()) {
                result.get();
            }
        }
    }
}
