package io.keylane.benchmarks.features;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Sends payments to {@link BackfillJob} on a fixed schedule, and upgrades it meanwhile. Arguments: SEED BOOTSTRAP_SERVERS
 * HISTORY_DIRECTORY, and then "prepare" or the command of the upgrade.
 */
final class BackfillLoad {
    static final int HISTORY_COUNT = 400_000;
    static final int PAYMENTS_PER_MILLISECOND = 10;
    static final int UPGRADE_SECOND = 30;
    static final int MEASURED_SECONDS = 80;

    /** The payments of these seconds only fire the last timers. */
    private static final int TRAILING_SECONDS = 2;

    private static final int CARD_COUNT = 50_000;
    private static final Duration RESULT_TIMEOUT = Duration.ofSeconds(MEASURED_SECONDS + 120);

    private BackfillLoad() {}

    public static void main(String[] arguments) throws IOException, ExecutionException, InterruptedException {
        String servers = arguments[1];
        if (arguments[3].equals("prepare")) {
            try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
                admin.createTopics(List.of(
                                new NewTopic("payments", BackfillJob.PARTITION_COUNT, (short) 1),
                                new NewTopic("results", 1, (short) 1)))
                        .all()
                        .get();
            }
            return;
        }
        long startMillis = System.currentTimeMillis() + 5000;
        List<Payment> payments = generatePayments(Long.parseLong(arguments[0]), startMillis);
        writeHistory(payments.subList(0, HISTORY_COUNT), Path.of(arguments[2]));
        var upgrade = new ProcessBuilder(List.of(arguments).subList(3, arguments.length))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        CompletableFuture<Void> sending =
                CompletableFuture.runAsync(() -> sendPayments(servers, payments, startMillis, upgrade));
        var report = new BackfillReport(payments, startMillis);
        receiveResults(servers, report);
        sending.get();
        report.verifyFeatures();
        report.printTable();
    }

    /** The history covers the 30 days before {@code startMillis}, and the time of each later payment is that of its send. */
    private static List<Payment> generatePayments(long seed, long startMillis) {
        int liveCount = (MEASURED_SECONDS + TRAILING_SECONDS) * 1000 * PAYMENTS_PER_MILLISECOND;
        long historyStepMillis = Duration.ofDays(30).toMillis() / HISTORY_COUNT;
        return new Workload(seed, HISTORY_COUNT + liveCount, CARD_COUNT, 0)
                .generatePayments()
                .map(payment -> {
                    long index = payment.id() - HISTORY_COUNT;
                    return payment.withTime(
                            startMillis + (index < 0 ? index * historyStepMillis : index / PAYMENTS_PER_MILLISECOND));
                })
                .toList();
    }

    private static void writeHistory(List<Payment> history, Path directory) throws IOException {
        Files.createDirectories(directory);
        int fileCount = BackfillJob.PARTITION_COUNT;
        for (int index = 0; index < fileCount; index++) {
            Files.write(
                    directory.resolve(index + ".jsonl"),
                    history
                            .subList(index * history.size() / fileCount, (index + 1) * history.size() / fileCount)
                            .stream()
                            .map(payment -> new String(Payment.JSON.toBytes(payment), StandardCharsets.UTF_8))
                            .toList());
        }
    }

    private static void sendPayments(String servers, List<Payment> payments, long startMillis, ProcessBuilder upgrade) {
        List<Process> processes = new ArrayList<>();
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", servers), new ByteArraySerializer(), new ByteArraySerializer())) {
            for (Payment payment : payments.subList(HISTORY_COUNT, payments.size())) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(payment.time() - System.currentTimeMillis()));
                int partition = Math.floorMod(payment.card().hashCode(), BackfillJob.PARTITION_COUNT);
                var unused =
                        producer.send(new ProducerRecord<>("payments", partition, null, Payment.JSON.toBytes(payment)));
                if (processes.isEmpty() && payment.time() >= startMillis + 1000 * UPGRADE_SECOND) {
                    processes.add(upgrade.start());
                }
            }
            if (processes.get(0).waitFor() != 0) {
                throw new IllegalStateException("The upgrade failed: " + upgrade.command());
            }
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static void receiveResults(String servers, BackfillReport report) {
        long deadlineNanos = System.nanoTime() + RESULT_TIMEOUT.toNanos();
        try (var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        servers,
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(List.of(new TopicPartition("results", 0)));
            while (!report.hasAllResults()) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException("Results are missing after timeout=" + RESULT_TIMEOUT);
                }
                var records = consumer.poll(Duration.ofMillis(100));
                long nowMillis = System.currentTimeMillis();
                records.forEach(record -> report.addResult(Result.JSON.fromBytes(record.value()), nowMillis));
            }
        }
    }
}
