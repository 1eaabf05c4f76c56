package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.gatewayclient.KeyValues;
import io.keylane.gatewayclient.LookupQuery;
import io.keylane.json.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Runs the example "features" from CSV files into a topic. */
class BackfillIT extends FraudClusterFixture {
    record Payment(long id, String card, String merchant, long amount, boolean declined, long time) {}

    private static final int HISTORY_COUNT = 9000;
    private static final int FILE_COUNT = 6;
    private static final int PAYMENT_COUNT = 12_000;
    private static final Map<String, Long> WINDOWS =
            Map.of("5m", 300_000L, "1h", 3_600_000L, "1d", 86_400_000L, "30d", 30 * 86_400_000L);

    private final Random random = new Random(1);

    /** A payment follows every 7 minutes. The last one only advances the watermark, once all partitions are idle. */
    private final List<Payment> payments = LongStream.range(0, PAYMENT_COUNT + 1)
            .mapToObj(id -> new Payment(
                    id,
                    "card-" + random.nextInt(id < 10_000 ? 20 : 10),
                    "merchant-" + random.nextInt(40),
                    random.nextInt(1000),
                    random.nextBoolean(),
                    420_000 * id))
            .toList();

    @Test
    void equalsOneOrderedStreamThroughKillsAndServesFeatures() throws Exception {
        List<String> fraudArguments = checker.getJobArguments(describeWorkload("smoke"));
        String address = fraudArguments.get(fraudArguments.indexOf("--bootstrap-servers") + 1);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
            admin.createTopics(List.of(new NewTopic("payments", 2, (short) 1), new NewTopic("scores", 2, (short) 1)))
                    .all()
                    .get();
        }
        // The first 50 records of each partition are also in the history.
        producePayments(address, payments.subList(HISTORY_COUNT - 100, payments.size()));
        Path historyDirectory = writeHistory();
        Keylane.runCommand(
                        "cluster",
                        "start",
                        getTarget(),
                        "--job",
                        "features",
                        "--base-port",
                        basePort,
                        "--",
                        historyDirectory,
                        address,
                        "payments",
                        "50,50",
                        "scores")
                .requireSuccess();

        for (int count : List.of(1, HISTORY_COUNT + 300)) {
            Keylane.waitUntil(
                    "more payments are committed", () -> Keylane.getCommittedCount(getTarget()) > 100 + count);
            cluster.killNode("worker-1");
            cluster.startNode("worker-1");
        }

        JsonFormat<JsonNode> format = JsonFormat.forClass(JsonNode.class);
        Keylane.waitUntil(
                "all rows are published",
                () -> ChainedOrderIT.readScores(address, format).size() >= PAYMENT_COUNT);
        List<JsonNode> rows = ChainedOrderIT.readScores(address, format);
        assertThat(rows.stream()
                        .map(row -> row.at("/payment/id").asInt())
                        .sorted()
                        .toList())
                .isEqualTo(IntStream.range(0, PAYMENT_COUNT).boxed().toList());
        rows.forEach(row -> checkWindows(
                row.at("/payment/card").asText(), row.at("/payment/time").asLong(), row));
        try (var gateway = GatewayProcess.startGateway(historyDirectory.resolveSibling("gateway.log"), getTarget())) {
            for (KeyValues card : gateway.createClient()
                    .lookUpKeys(LookupQuery.forKeys(
                            "card",
                            payments.stream().map(Payment::card).distinct().toList()))) {
                JsonNode features = card.findValue("features").orElseThrow();
                assertThat(card.findValue("features-nodes")).isEmpty();
                assertThat(features.path("time").asLong())
                        .isEqualTo(payments.get(PAYMENT_COUNT).time() - 1000);
                checkWindows(card.key().asText(), features.path("time").asLong(), features);
            }
        }
    }

    private void checkWindows(String card, long endMillis, JsonNode features) {
        List<Payment> history = payments.stream()
                .filter(payment -> payment.time() <= endMillis && payment.card().equals(card))
                .toList();
        WINDOWS.forEach((label, millis) -> {
            List<Payment> window = history.stream()
                    .filter(payment -> payment.time() > endMillis - millis)
                    .toList();
            JsonNode values = features.path("windows").required(label);
            assertThat(values.at("/amount/sum").asLong())
                    .isEqualTo(window.stream().mapToLong(Payment::amount).sum());
            assertThat(values.path("merchants").asLong())
                    .isEqualTo(window.stream().map(Payment::merchant).distinct().count());
        });
    }

    /** Two files share each third of the history. */
    private Path writeHistory() throws IOException {
        Path historyDirectory =
                Files.createDirectory(Path.of(getTarget().get(1).toString()).resolveSibling("history"));
        List<StringBuilder> files = Stream.generate(() -> new StringBuilder("id,card,merchant,amount,declined,time\n"))
                .limit(FILE_COUNT)
                .toList();
        for (Payment payment : payments.subList(0, HISTORY_COUNT)) {
            files.get((int) (payment.id() / 3000 * 2 + payment.id() % 2))
                    .append("%d,%s,%s,%d,%b,%d%n"
                            .formatted(
                                    payment.id(),
                                    payment.card(),
                                    payment.merchant(),
                                    payment.amount(),
                                    payment.declined(),
                                    payment.time()));
        }
        for (int index = 0; index < FILE_COUNT; index++) {
            Files.writeString(historyDirectory.resolve(index + ".csv"), files.get(index));
        }
        return historyDirectory;
    }

    private static void producePayments(String address, List<Payment> payments) {
        JsonFormat<Payment> format = JsonFormat.forClass(Payment.class);
        try (var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address, "max.in.flight.requests.per.connection", 1),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            for (Payment payment : payments) {
                var unused = producer.send(
                        new ProducerRecord<>("payments", (int) (payment.id() % 2), null, format.toBytes(payment)));
            }
        }
    }
}
